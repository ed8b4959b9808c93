package cutline.restore.target;

import cutline.bson.Fields;
import cutline.oplog.Namespaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonRegularExpression;

/** Looks in a group's oplog for writes that should not be there. */
final class OplogWrites {
    private static final List<String> INDEX_COMMANDS =
            List.of("createIndexes", "startIndexBuild", "commitIndexBuild", "dropIndexes");

    private OplogWrites() {}

    /** Describes the first write to the documents or indexes of {@code collections}, migrations aside. */
    static Optional<String> first(OplogSince oplog, Set<UUID> collections) {
        BsonDocument write = Fields.of(
                "op", new BsonRegularExpression("^[iud]$"),
                "ui", Fields.of("$in", collections),
                "fromMigrate", Fields.of("$ne", true));
        List<BsonDocument> ofIndexes = INDEX_COMMANDS.stream()
                .map(command -> Fields.of("o." + command, Fields.of("$exists", true)))
                .toList();
        BsonDocument indexChange =
                Fields.of("ui", Fields.of("$in", collections), "op", "c", "$or", ofIndexes, "$nor", builtLast());
        BsonDocument filter = Fields.of(
                "fromMigrate", Fields.of("$ne", true),
                "$or", List.of(write, indexChange, Fields.of("o.applyOps", Fields.of("$elemMatch", write))));
        BsonDocument names = Fields.of("ts", 1, "ns", 1, "o.applyOps.ns", 1);
        return oplog.find(filter, names, 1).stream()
                .findFirst()
                .map(entry -> "a write to " + namespace(entry) + " at " + OplogSince.timeOf(entry));
    }

    /** The commands that {@link #first} passes over, because the restore sends their like: it is for the caller to judge them. */
    static List<BsonDocument> optionChanges(OplogSince oplog, Set<UUID> collections) {
        List<BsonDocument> kinds = new ArrayList<>(builtLast());
        kinds.add(Fields.of("o.collMod", Fields.of("$exists", true)));
        BsonDocument filter = Fields.of(
                "op", "c", "ui", Fields.of("$in", collections), "fromMigrate", Fields.of("$ne", true), "$or", kinds);
        return oplog.find(filter, Fields.of("ts", 1, "ui", 1, "o", 1), 0);
    }

    /** The one kind of index that the restore itself builds during the switch; see {@link Expiry#isBuiltLast}. */
    private static List<BsonDocument> builtLast() {
        BsonRegularExpression buckets = new BsonRegularExpression("^" + Pattern.quote(Namespaces.BUCKETS_PREFIX));
        BsonDocument present = Fields.of("$exists", true);
        return List.of(
                Fields.of("o.createIndexes", buckets, "o." + Expiry.SECONDS, present),
                Fields.of("o.createIndexes", buckets, "o.spec." + Expiry.SECONDS, present),
                Fields.of("o.startIndexBuild", buckets, "o.indexes." + Expiry.SECONDS, present),
                Fields.of("o.commitIndexBuild", buckets, "o.indexes." + Expiry.SECONDS, present));
    }

    private static String namespace(BsonDocument entry) {
        BsonDocument body = entry.getDocument("o", new BsonDocument());
        return Fields.text(
                body.isArray("applyOps") ? body.getArray("applyOps").get(0).asDocument() : entry, "ns");
    }
}
