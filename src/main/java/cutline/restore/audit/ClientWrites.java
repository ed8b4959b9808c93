package cutline.restore.audit;

import cutline.bson.Fields;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonRegularExpression;
import org.bson.BsonValue;

/** The oplog filters for what clients wrote. A migration logs the same operations, but changes nothing that they see. */
final class ClientWrites {
    /** The oplog's letters for an insert, an update and a delete. */
    static final List<String> OF_DOCUMENTS = List.of("i", "u", "d");

    static final String COMMAND = "c";

    private static final BsonDocument NOT_TRUE = Fields.of("$ne", true);

    private static final BsonRegularExpression OF_AN_APPLICATION = new BsonRegularExpression(
            "^(?!(admin|config|local)\\.)[^.]+\\.(system\\.buckets\\.)?+(?!system\\.|cutline\\.)");

    private ClientWrites() {}

    /** Matches a client's write to a document of any collection that is neither the server's nor Cutline's own. */
    static BsonDocument toApplications() {
        return Fields.of("op", Fields.of("$in", OF_DOCUMENTS), "ns", OF_AN_APPLICATION, "fromMigrate", NOT_TRUE);
    }

    /** Matches a client's operation that is one of {@code ops}. */
    static BsonDocument to(Set<UUID> collections, List<String> ops) {
        return Fields.of("op", Fields.of("$in", ops), "ui", Fields.of("$in", collections), "fromMigrate", NOT_TRUE);
    }

    /** Matches an entry that is such a {@code write}, or holds one as transactions and batches of inserts do. */
    static BsonDocument entriesWith(BsonDocument write) {
        BsonDocument holding = Fields.of("fromMigrate", NOT_TRUE, "o.applyOps", Fields.of("$elemMatch", write));
        return Fields.of("$or", List.of(write, holding));
    }

    /** The operations that an entry holds, or else itself. */
    static Stream<BsonDocument> within(BsonDocument logged) {
        BsonArray alone = new BsonArray(List.of(logged));
        boolean isCommand = Fields.text(logged, "op").equals(COMMAND);
        return (isCommand ? logged.getDocument("o").getArray("applyOps", alone) : alone)
                .stream().map(BsonValue::asDocument);
    }
}
