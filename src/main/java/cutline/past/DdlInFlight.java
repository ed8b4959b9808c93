package cutline.past;

import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.oplog.Namespaces;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * The drops, renames and creations that one primary shard was in the middle of. They change the groups one after another. Each is
 * shown as not begun for as long as a client can write to what it removes, and from then on as finished.
 */
final class DdlInFlight {
    /** In this phase each shard in its own time blocks writes, drops the target and renames the source. */
    private static final String SHARDS_RENAME = "blockCRUDAndRename";

    /** Every shard has done that, and still blocks writes. */
    private static final String CONFIG_RENAMES = "renameMetadata";

    private final Set<UUID> incomplete = new HashSet<>();
    private final Map<String, String> renamedTo = new HashMap<>();
    private final Map<String, UUID> renamedInto = new HashMap<>();
    private final Map<String, String> dataShards = new HashMap<>();
    private final List<Unfinished> unfinished = new ArrayList<>();
    private final Set<String> halfDropped = new HashSet<>();
    private final Map<String, String> commands = new HashMap<>();

    /**
     * A command that is shown as not begun, though it may have dropped or renamed collections.
     *
     * @param names the database that it drops, or a rename's two namespaces
     */
    record Unfinished(Key coordinator, ClusterTime start, List<String> names) {
        boolean isDrop() {
            return names.size() == 1;
        }

        boolean drops(String db) {
            return names.contains(db);
        }

        boolean renames(String namespace) {
            return names.contains(Withdrawal.visible(namespace));
        }
    }

    DdlInFlight(String shard, GroupsAt groups) {
        GroupCatalog primary = groups.catalog(shard);
        for (Folded stored : primary.documents(Namespaces.DDL_COORDINATORS).toList()) {
            BsonDocument coordinator = RawDocument.of(stored.bytes()).decode();
            BsonDocument id = coordinator.getDocument("_id");
            String operation = id.getString("operationType").getValue(); // Such as dropCollection_V2.
            String namespace = id.getString("namespace").getValue();
            String phase = coordinator.getString("phase", new BsonString("")).getValue();
            String command = operation.replaceFirst("_V\\d+$", "");
            commands.put(namespace, command);
            if (coordinator.isString("to")) {
                commands.put(coordinator.getString("to").getValue(), command);
            }
            if (operation.startsWith("drop") && coordinator.isDocument("collInfo")) {
                incomplete.add(Routing.uuid(coordinator.getDocument("collInfo")));
            }
            if (operation.startsWith(ClusterAt.DROP_DATABASE)
                    && isStillListed(namespace, coordinator, groups.routing())) {
                groups.startOf(shard, stored)
                        .ifPresentOrElse(
                                start -> unfinished.add(new Unfinished(stored.key(), start, List.of(namespace))),
                                () -> halfDropped.add(namespace));
            } else if (operation.startsWith("renameCollection") && phase.equals(SHARDS_RENAME)) {
                String to = coordinator.getString("to").getValue();
                List<String> names = List.of(Withdrawal.visible(namespace), Withdrawal.visible(to));
                groups.startOf(shard, stored)
                        .ifPresentOrElse(
                                start -> unfinished.add(new Unfinished(stored.key(), start, names)),
                                () -> addRename(namespace, to, primary));
            } else if (operation.startsWith("renameCollection") && phase.equals(CONFIG_RENAMES)) {
                addRename(namespace, coordinator.getString("to").getValue(), primary);
            } else if (operation.startsWith("convertToCapped") && coordinator.isString("dataShard")) {
                dataShards.put(namespace, coordinator.getString("dataShard").getValue());
            } else if (operation.startsWith("createCollection") && !Fields.flag(coordinator, "unsplittable", false)) {
                addCreation(namespace, stored.position(), primary, groups.state(shard));
            }
        }
    }

    /** The command, of whatever kind, that had hold of a collection or of its database. */
    Optional<String> commandOn(String db, String collection) {
        String visible = db + "." + collection.replaceFirst("^" + Pattern.quote(Namespaces.BUCKETS_PREFIX), "");
        return Stream.of(db + "." + collection, visible, db)
                .flatMap(name -> Stream.ofNullable(commands.get(name)))
                .findFirst();
    }

    /** Whether a local collection that the config group does not list is the remains or the start of a sharded one. */
    boolean isIncomplete(UUID collection) {
        return incomplete.contains(collection);
    }

    /** Whether the collection is losing its name to another. */
    boolean isReplaced(String namespace, UUID collection) {
        return !renamedInto.getOrDefault(namespace, collection).equals(collection);
    }

    /** Whether the collection is getting, or has just got, a new name. */
    boolean isRenamed(UUID collection) {
        return renamedInto.containsValue(collection);
    }

    /** Where a moved collection is while it becomes capped, when the config group forgets it for a moment. */
    Optional<String> dataShard(String namespace) {
        return Optional.ofNullable(dataShards.get(namespace));
    }

    String finalNamespace(String namespace) {
        return renamedTo.getOrDefault(namespace, namespace);
    }

    List<Unfinished> unfinished() {
        return unfinished;
    }

    /** The databases inside a drop whose start the store lacks. They have only what was left. */
    Set<String> halfDropped() {
        return halfDropped;
    }

    /** Its name may have been taken again since the drop began. */
    private static boolean isStillListed(String db, BsonDocument coordinator, Routing routing) {
        BsonDocument database = routing.databases().get(db);
        if (database == null) {
            return false;
        }
        BsonDocument version = database.getDocument("version");
        return Routing.uuid(coordinator.getDocument("databaseVersion", version)).equals(Routing.uuid(version));
    }

    /** {@code shardCollection} first makes an unsharded collection if there is none. One that a client has written to stays. */
    private void addCreation(String namespace, Position begun, GroupCatalog primary, GroupAt state) {
        primary.entry(namespace)
                .or(() -> primary.entry(namespace.replaceFirst("\\.", "." + Namespaces.BUCKETS_PREFIX)))
                .filter(entry -> primary.isCreatedAfter(entry, begun) && isEmpty(state, entry))
                .ifPresent(entry -> incomplete.add(entry.uuid()));
    }

    private static boolean isEmpty(GroupAt state, CatalogEntry entry) {
        try (Cursor<Folded> documents = state.documents(KeyRange.of(entry.uuid()))) {
            return !documents.hasNext();
        }
    }

    /** The primary shard holds the source under one name or the other. Across databases, the UUID changes with it. */
    private void addRename(String from, String to, GroupCatalog primary) {
        renamedTo.put(from, to);
        primary.entry(from).or(() -> primary.entry(to)).ifPresent(source -> renamedInto.put(to, source.uuid()));
    }
}
