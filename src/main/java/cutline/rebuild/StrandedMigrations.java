package cutline.rebuild;

import cutline.base.Units;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.standby.promotion.OrphanRanges;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.bson.BsonDocument;

/**
 * Ends the migrations that the lost shard was the donor of. The config group says who has each range.
 *
 * @param stillLost as for {@link StrandedTransactions}
 */
record StrandedMigrations(HealthyGroups groups, String lost, Runnable stillLost) {
    /** Returns what there is to tell. */
    List<String> end() {
        List<String> ended = groups.fromEach(this::endOn);
        return ended.isEmpty()
                ? List.of()
                : List.of("It ended the migration of " + Units.some(ended) + " from " + lost + ".");
    }

    /** Whether a healthy donor could still hand the lost shard a range. */
    boolean mayYetArrive() {
        BsonDocument undecided = Fields.of("recipientShardId", lost, "decision", Fields.of("$exists", false));
        return !groups.find("migrationCoordinators", undecided).isEmpty();
    }

    private List<String> endOn(String shard, Endpoint primary) {
        Set<String> ended = new TreeSet<>();
        for (BsonDocument blocked : primary.find(
                Server.CONFIG, "migrationRecipients", Fields.of("donorShardIdForLoggingPurposesOnly", lost))) {
            stillLost.run();
            primary.configure(
                    Server.ADMIN,
                    Fields.of(
                            "_recvChunkReleaseCritSec",
                            blocked.getString("nss"),
                            "sessionId",
                            blocked.getString("migrationSessionId")));
            ended.add(Fields.text(blocked, "nss"));
        }

        // The recipient deletes what it was sent, unless the range has become its own.
        for (BsonDocument task :
                primary.find(Server.CONFIG, OrphanRanges.TASKS, Fields.of("pending", true, "donorShardId", lost))) {
            stillLost.run();
            BsonDocument which = Fields.of("_id", task.getBinary("_id"), "pending", true);
            BsonDocument start = Fields.of("q", which, "u", Fields.of("$unset", Fields.of("pending", 1)));
            primary.configure(
                    Server.CONFIG,
                    ownerOf(task).equals(Optional.of(shard))
                            ? Fields.of(
                                    "delete", OrphanRanges.TASKS, "deletes", List.of(Fields.of("q", which, "limit", 1)))
                            : Fields.of("update", OrphanRanges.TASKS, "updates", List.of(start)));
            ended.add(Fields.text(task, "nss"));
        }
        return List.copyOf(ended);
    }

    private Optional<String> ownerOf(BsonDocument task) {
        groups.config().awaitMajority();
        BsonDocument filter = Fields.of(
                "uuid",
                task.getBinary("collectionUuid"),
                "min",
                Fields.of("$lte", task.getDocument("range").getDocument("min")));
        BsonDocument find = Fields.of("find", "chunks", "filter", filter, "sort", Fields.of("min", -1), "limit", 1);
        return groups.config().all(Server.CONFIG, find).stream()
                .map(chunk -> Fields.text(chunk, "shard"))
                .findAny();
    }
}
