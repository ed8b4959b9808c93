package cutline.restore.audit;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.OplogSince;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * The latest oplog entry of one kind for one collection. The server sums them up, so a stretch may hold any number.
 *
 * @param op the oplog's own letter
 */
public record OplogActivity(UUID collection, String op, ClusterTime last) {
    private static final List<String> OPS = Stream.concat(
                    ClientWrites.OF_DOCUMENTS.stream(), Stream.of(ClientWrites.COMMAND))
            .toList();

    /** Transactions and batches of inserts hold their writes in one entry. */
    private static final BsonDocument EACH_WRITE = BsonDocument.parse("""
            {$project: {write: {$cond: [
                {$and: [{$eq: ['$op', 'c']}, {$isArray: '$o.applyOps'}]},
                {$setUnion: {$map: {input: '$o.applyOps',
                    in: {ts: '$ts', ui: '$$this.ui', op: '$$this.op', fromMigrate: '$$this.fromMigrate'}}}},
                [{ts: '$ts', ui: '$ui', op: '$op'}]]}}}""");

    private static final BsonDocument LATEST =
            BsonDocument.parse("{$group: {_id: {ui: '$ui', op: '$op'}, ts: {$max: '$ts'}}}");

    /** What happened to {@code collections}, migrations aside. Empty if the oplog no longer reaches back to {@code after}. */
    public static Optional<List<OplogActivity>> between(
            Endpoint primary, ClusterTime after, ClusterTime through, Set<UUID> collections) {
        BsonDocument write = ClientWrites.to(collections, OPS);
        List<BsonDocument> stages = List.of(
                EACH_WRITE,
                Fields.of("$unwind", "$write"),
                Fields.of("$replaceWith", "$write"),
                Fields.of("$match", write),
                LATEST);
        OplogSince.Found found = new OplogSince(_ -> List.of(), primary, after)
                .aggregate(through, ClientWrites.entriesWith(write), stages);
        return found.whole()
                ? Optional.of(found.entries().stream().map(OplogActivity::parse).toList())
                : Optional.empty();
    }

    public static boolean isLogged(Endpoint primary, Set<ClusterTime> times) {
        return times.stream().allMatch(time -> OplogSince.hasEntryAt(primary, time));
    }

    public boolean isCommand() {
        return op.equals(ClientWrites.COMMAND);
    }

    public String describe() {
        String what = switch (op) {
            case "i" -> "an insert";
            case "u" -> "an update";
            case "d" -> "a delete";
            default -> "a command";
        };
        return what + " at " + last;
    }

    private static OplogActivity parse(BsonDocument group) {
        BsonDocument write = group.getDocument("_id");
        return new OplogActivity(write.getBinary("ui").asUuid(), Fields.text(write, "op"), OplogSince.timeOf(group));
    }
}
