package cutline.oplog;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Longs;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.CatalogEdit;
import cutline.fold.CatalogEntry;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Turns the operations that take effect at one time into versions, numbered in order. A shape that it does not know
 * throws {@link IllegalArgumentException}.
 */
final class EntryChanges {
    private static final byte[] NO_BODY = {};
    private static final int DIFF_FORMAT = 2;
    private static final String UNDO_FENCE = "admin." + Namespaces.UNDO_FENCE;
    private static final String TICKETS = "admin." + Namespaces.TICKETS;
    private static final String TRIPWIRE = "admin." + Namespaces.TRIPWIRE_PREFIX;

    /** These change neither documents nor finished indexes. A dropped database's collections are logged one by one. */
    private static final Set<String> WITHOUT_EFFECT = Set.of(
            "startIndexBuild",
            "abortIndexBuild",
            "dropDatabase",
            "dbCheck",
            "createDatabaseMetadata",
            "dropDatabaseMetadata",
            "setMultikeyMetadata");

    private final ClusterTime time;
    private final ExcludedCollections excluded;
    private List<Version> versions = new ArrayList<>();
    private List<Version> clientWrites = new ArrayList<>();
    private List<Entry> clientEntries = new ArrayList<>();
    private List<Key> excludedWrites = new ArrayList<>();
    private List<EntryEffects.Update> updates = new ArrayList<>();
    private @Nullable String undo;
    private boolean writesMetadata;
    private long ordinal;
    private @Nullable Target lastTarget;

    private record Target(String namespace, boolean isBackedUp, boolean isMetadata, boolean isOfUser) {}

    EntryChanges(ClusterTime time, ExcludedCollections excluded) {
        this.excluded = excluded;
        this.time = time;
    }

    EntryEffects decode(Entry entry) {
        add(entry, false);
        EntryEffects effects =
                new EntryEffects(versions, clientWrites, clientEntries, excludedWrites, updates, undo, writesMetadata);
        versions = new ArrayList<>();
        clientWrites = new ArrayList<>();
        clientEntries = new ArrayList<>();
        excludedWrites = new ArrayList<>();
        updates = new ArrayList<>();
        undo = null;
        writesMetadata = false;
        return effects;
    }

    private void add(Entry entry, boolean inMigration) {
        boolean migrating = inMigration || entry.isFromMigration();
        switch (entry.op()) {
            case "n" -> {}
            case "c" -> addCommand(entry, migrating);
            case "i", "u", "d" -> {
                Target target = targetOf(entry.namespace());
                if (target.isBackedUp() && excluded.contains(entry.namespace(), entry::collection, time)) {
                    if (!migrating && !Namespaces.isWorking(entry.namespace())) {
                        excludedWrites.add(Key.of(entry.collection(), Longs.toByteArray(ordinal)));
                    }
                    addExclusion(entry);
                } else if (target.isBackedUp()) {
                    addWrite(entry);
                    writesMetadata |= target.isMetadata();
                    if (!migrating && target.isOfUser()) {
                        clientWrites.add(versions.getLast());
                        clientEntries.add(entry);
                    }
                } else if (entry.namespace().equals(UNDO_FENCE)) {
                    noteUndo(entry.object());
                } else if (entry.op().equals("u") && entry.namespace().equals(TICKETS)) {
                    undo = LoggedTransaction.RESTORE;
                } else if (entry.op().equals("u") && entry.namespace().startsWith(TRIPWIRE)) {
                    addFills(entry.object());
                }
            }
            default -> throw new IllegalArgumentException("unknown op '" + entry.op() + "' on " + entry.namespace());
        }
    }

    /** The writes of a batch mostly share their collection. */
    private Target targetOf(String namespace) {
        if (lastTarget == null || !lastTarget.namespace().equals(namespace)) {
            int dot = namespace.indexOf('.');
            boolean isBackedUp = Namespaces.isBackedUp(namespace);
            lastTarget = new Target(
                    namespace,
                    isBackedUp,
                    Namespaces.isMetadata(namespace),
                    isBackedUp
                            && Namespaces.isUserCollection(namespace.substring(0, dot), namespace.substring(dot + 1)));
        }
        return lastTarget;
    }

    /** {@code written} is a whole document, or an update whose diff has sections of fields. */
    private void noteUndo(RawDocument written) {
        Field mark = written.find(Namespaces.UNDO_FIELD);
        Field diff = written.find("_id") == null ? written.find("diff") : null;
        if (diff != null) {
            for (Field section : diff.document()) {
                if (section.name().equals("u") || section.name().equals("i")) {
                    mark = mark != null ? mark : section.document().find(Namespaces.UNDO_FIELD);
                }
            }
        }
        if (mark != null && mark.type() == BsonType.STRING) {
            undo = mark.string().replaceFirst("/.*", "");
        }
    }

    /** The arm of a restore by files lists the collections that it filled, whose documents are in no oplog entry. */
    private void addFills(RawDocument update) {
        Field diff = update.find("diff");
        Field inserted = diff == null ? null : diff.document().find("i");
        Field fills = inserted == null ? null : inserted.document().find(Namespaces.FILLS_FIELD);
        if (fills == null) {
            return;
        }
        for (Field each : fills.document()) {
            BsonDocument fill = each.document().decode();
            Preconditions.checkArgument(
                    fill.isBinary("collection") && CatalogEdit.isFill(fill.getFirstKey()), "an unknown fill");
            Key entry = Key.ofCatalogEntry(fill.getBinary("collection").asUuid());
            emit(entry, Kind.DDL, each.document().copy());
        }
    }

    private void addWrite(Entry entry) {
        RawDocument object = entry.object();
        Key key = Key.of(entry.collection(), SortKey.ofId(entry.op().equals("u") ? entry.target() : object));
        if (entry.op().equals("i")) {
            emit(key, Kind.INSERT, object.copy());
        } else if (entry.op().equals("d")) {
            emit(key, Kind.DELETE, NO_BODY);
        } else if (object.find("_id") != null) {
            emit(key, Kind.REPLACE, object.copy());
        } else {
            Preconditions.checkArgument(object.require("$v").longValue() == DIFF_FORMAT, "an unknown update format");
            byte[] diff = object.require("diff").document().copy();
            // An operation within a batch has no time of its own.
            boolean replayable = entry.time().equals(time) && !entry.hasSession();
            Version version = new Version(key, time, replayable ? Version.REPLAYABLE : ordinal++, Kind.DIFF, diff);
            versions.add(version);
            if (!entry.isOfTimeSeries()) {
                updates.add(new EntryEffects.Update(version, entry.namespace(), entry.target()));
            }
        }
    }

    private void addCommand(Entry entry, boolean migrating) {
        Field first = entry.object().first();
        String name = first.name();
        if (name.equals("applyOps")) {
            entry.checkBatchKind();
            for (Field operation : first.document()) {
                add(new Entry(operation.document()), migrating);
            }
        } else if (name.equals("renameCollection")) {
            addRename(entry, entry.object().decode());
        } else if (name.equals(FormChange.COMMAND)) {
            addRename(entry, new FormChange(databaseOf(entry), entry.object().decode()).asRename());
        } else if (!WITHOUT_EFFECT.contains(name)) {
            addCollectionCommand(entry, entry.object().decode());
        }
    }

    private void addCollectionCommand(Entry entry, BsonDocument command) {
        String name = command.getFirstKey();
        Preconditions.checkArgument(command.isString(name), "unknown command %s on %s", name, entry.namespace());
        String db = databaseOf(entry);
        String collection = command.getString(name).getValue();
        boolean ofView = !entry.namesCollection() && (name.equals("collMod") || command.containsKey("viewOn"));
        if (ofView || !Namespaces.isBackedUp(db, collection)) {
            return; // A change to a view is also logged as a write to system.views.
        }
        switch (name) {
            case "create" -> addCreate(db, collection, entry.collection(), command);
            case "drop" -> addDrop(entry.collection());
            default -> {
                Preconditions.checkArgument(
                        CatalogEdit.understands(command),
                        "unknown command %s on %s.%s",
                        command.keySet(),
                        db,
                        collection);
                addEdit(entry);
            }
        }
    }

    private static String databaseOf(Entry entry) {
        return entry.namespace().substring(0, entry.namespace().indexOf('.'));
    }

    private void addCreate(String db, String collection, UUID uuid, BsonDocument options) {
        options.remove("create");
        BsonValue idIndex = options.remove("idIndex");
        List<BsonDocument> indexes = idIndex == null ? List.of() : List.of(idIndex.asDocument());
        CatalogEntry created = new CatalogEntry(db, collection, uuid, options, indexes);
        emit(created.key(), Kind.INSERT, created.toBytes());
    }

    private void addRename(Entry entry, BsonDocument command) {
        String from = command.getString("renameCollection").getValue();
        String to = command.getString("to").getValue();
        if (!Namespaces.isBackedUp(to)) {
            if (Namespaces.isBackedUp(from)) {
                addDrop(entry.collection());
            }
            return;
        }
        Preconditions.checkArgument(Namespaces.isBackedUp(from), "%s, which is not backed up, became %s", from, to);
        BsonValue replaced = command.get("dropTarget", BsonBoolean.FALSE);
        if (!replaced.equals(BsonBoolean.FALSE)) {
            Preconditions.checkArgument(replaced.isBinary(), "the collection that %s replaced has no UUID", from);
            addDrop(replaced.asBinary().asUuid());
        }
        if (excluded.names().contains(from)
                || (Namespaces.isWorking(from) && excluded.names().contains(to))) {
            // An agent of an older release may have copied it since the last mark. A working collection may have none.
            addExclusion(entry);
        }
        emit(
                Key.ofCatalogEntry(entry.collection()),
                Kind.DDL,
                RawDocument.of(command).copy());
    }

    private void addExclusion(Entry entry) {
        versions.add(CatalogEdit.exclusion(entry.collection(), time, ordinal++));
    }

    private void addDrop(UUID collection) {
        emit(Key.ofCatalogEntry(collection), Kind.DELETE, NO_BODY);
    }

    private void addEdit(Entry entry) {
        emit(Key.ofCatalogEntry(entry.collection()), Kind.DDL, entry.object().copy());
    }

    private void emit(Key key, Kind kind, byte[] body) {
        versions.add(new Version(key, time, ordinal++, kind, body));
    }
}
