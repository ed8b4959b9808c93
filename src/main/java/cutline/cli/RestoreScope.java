package cutline.cli;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.Lossless;
import cutline.base.Refused;
import cutline.cli.input.WrongUsage;
import cutline.fold.Definitions;
import cutline.inspect.Lookup;
import cutline.inspect.Lookup.Found;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.restore.Restores;
import cutline.restore.documents.DocumentKey;
import cutline.restore.documents.DocumentsRoute;
import cutline.restore.plan.NamePatterns;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.UndoPoint;
import cutline.store.StoreAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose part of the cluster to restore. */
final class RestoreScope {
    private static final String ID = "_id";
    private static final int LONGEST_DATABASE_BYTES = 63;
    private static final String ONE_COLLECTION =
            "--id needs exactly one --only DB.COLL, and no --as or --except; 'cutline get' prints a document";

    @Option(
            names = "--only",
            paramLabel = "PATTERN",
            description =
                    "Only this DB or DB.COLL, in which * matches anything. All writes pause if clients are writing to it."
                            + " May be repeated.")
    List<String> only = new ArrayList<>();

    @Option(names = "--except", paramLabel = "PATTERN", description = "Leave this as it is, and live. May be repeated.")
    List<String> except = new ArrayList<>();

    @Option(names = "--as", paramLabel = "DB[.COLL]", description = "Under this new name, leaving the original alone.")
    @Nullable
    String as;

    @Option(
            names = "--id",
            paramLabel = "JSON",
            description = "Only the document with this _id, or with this {_id: ID, SHARD_KEY: VALUE}. May be repeated.")
    List<String> ids = new ArrayList<>();

    /** Finds what is wrong with the options themselves, which needs no cluster. */
    void validate() {
        List<String> entries = only.stream()
                .map(entry -> new TypedName("--only", entry).tidy())
                .distinct()
                .toList();
        except.forEach(entry -> new TypedName("--except", entry).tidy());
        if (!ids.isEmpty()
                && (entries.size() != 1 || !only.getFirst().contains(".") || as != null || !except.isEmpty())) {
            throw new WrongUsage(ONE_COLLECTION);
        }
        if (as != null) {
            String target = newName(as);
            // What DB.* stands for is known only later.
            if (!only.stream().allMatch(entry -> entry.strip().endsWith(".*")) || entries.size() != 1) {
                requireSameForm(entries, target);
            }
        }
    }

    Scope scope(Restores restores, @Nullable StoreAddress from, ClusterTime time) {
        return new NameOptions(only, except).scope(restores, from, time, this::newNameOf);
    }

    /** Refuses a choice that {@code --as} or {@code --id} cannot take. */
    private @Nullable String newNameOf(NamePatterns chosen) {
        if (!chosen.patterns().isEmpty() && (as != null || !ids.isEmpty())) {
            throw new WrongUsage(
                    (as == null ? "--id" : "--as") + " needs exactly one --only, and that cannot be a pattern");
        }
        if (!ids.isEmpty()
                && (chosen.names().size() != 1
                        || Scope.namesDatabase(chosen.names().getFirst()))) {
            throw new WrongUsage(ONE_COLLECTION);
        }
        if (as == null) {
            return null;
        }
        requireSameForm(chosen.names(), newName(as));
        return newName(as);
    }

    /** Each as a {@link DocumentKey}'s fields. Every one must have had a document, unless it undoes a restore. */
    List<BsonDocument> ids(Archive source, ClusterTime time, Scope scope, Optional<UndoPoint> undo) {
        if (ids.isEmpty()) {
            return List.of();
        }
        ClusterAt past = ClusterAt.of(source.view().aboutDocumentsOf(scope.only()), time);
        Name name = Name.parse(scope.only().getFirst());
        Lookup lookup = new Lookup(
                past.withErased(),
                past.collection(name.db(), name.collection())
                        .orElseThrow(() -> new Refused(name + " was not a collection at " + time.describe())));
        ErasedDocuments erased = past.erasedFrom(lookup.collection());
        List<BsonDocument> restored = undo.filter(point -> point.scope().equals(scope))
                .map(UndoPoint::ids)
                .orElse(List.of());
        return ids.stream()
                .flatMap(typed -> keys(lookup, new DocumentOption(name.toString(), typed), restored).stream())
                .map(key -> DocumentsRoute.requireNotErased(key, erased))
                .distinct()
                .toList();
    }

    /** {@code restored} is what the restore that began at this very time has changed, if one did. */
    private static List<BsonDocument> keys(Lookup lookup, DocumentOption document, List<BsonDocument> restored) {
        List<BsonValue> readings = document.id().readings();
        List<BsonDocument> undone = restored.stream()
                .filter(key -> readings.stream().anyMatch(reading -> names(reading, new DocumentKey(key).id())))
                .toList();
        if (!undone.isEmpty()) {
            return undone;
        }
        List<BsonValue> found = lookup.find(readings).stream().map(Found::id).toList();
        document.requireOneMeaning(found);
        BsonDocument key = found.isEmpty() ? withShardKey(readings.getFirst()) : new BsonDocument(ID, found.getFirst());
        if (key == null || !DocumentsRoute.existed(lookup.cluster(), lookup.collection(), new DocumentKey(key))) {
            throw document.missing(
                    "at " + lookup.cluster().time().describe(),
                    lookup.find(document.id().nearMisses()).stream()
                            .map(Found::id)
                            .toList());
        }
        return List.of(key);
    }

    private static boolean names(BsonValue reading, BsonValue id) {
        BsonDocument key = withShardKey(reading);
        return Definitions.sameValue(reading, id)
                || (key != null && Definitions.sameValue(new DocumentKey(key).id(), id));
    }

    /** Where no document has it as its id, {@code {_id: 7, tenant: "a"}} chooses among those with the id 7. */
    private static @Nullable BsonDocument withShardKey(BsonValue reading) {
        return reading instanceof BsonDocument key && key.containsKey(ID) && key.size() > 1 ? key : null;
    }

    private static void requireSameForm(List<String> entries, String target) {
        if (entries.size() != 1) {
            throw new WrongUsage("--as needs exactly one --only");
        }
        if (Scope.namesDatabase(target) != Scope.namesDatabase(entries.getFirst())) {
            throw new WrongUsage(
                    Scope.namesDatabase(target)
                            ? "--as needs a database and a collection, like " + Scope.db(entries.getFirst()) + "."
                                    + target
                            : "--only names a database, so --as must name one too");
        }
    }

    /** The server first sees this name in the restore's last step, so its rules for new names are applied here. */
    private static String newName(String typed) {
        String target = new TypedName("--as", typed).tidy();
        if (Lossless.bytes(Scope.db(target)).length > LONGEST_DATABASE_BYTES) {
            throw new WrongUsage("--as names a database of more than " + LONGEST_DATABASE_BYTES + " bytes");
        }
        if (Scope.namesDatabase(target)) {
            return target;
        }
        Name name = Name.parse(target);
        if (name.collection().isEmpty() || name.collection().startsWith(".")) {
            throw new WrongUsage(
                    "--as cannot be " + target + ", as a collection's name cannot be empty or start with a dot");
        }
        if (!name.ordinary() || name.holdsBuckets() || !Namespaces.isUserCollection(name.db(), name.collection())) {
            throw new WrongUsage("--as cannot be " + target + ", a name that MongoDB or Cutline keeps for itself");
        }
        return target;
    }
}
