package cutline.inspect;

import com.google.common.hash.Hashing;
import com.mongodb.MongoNamespace;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.fold.Folded;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import cutline.run.Cursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.bson.BsonDocument;

/**
 * Compares a collection that the server will not read at a snapshot. Live reads and folds take turns, so a version that lasts
 * through all of one side's must be in one of the other's. It holds eight bytes for each document of each turn.
 *
 * @param reaching the cluster as the store has it, at the given time or later
 */
record UntimedComparison(Server router, MongoNamespace name, Function<ClusterTime, ClusterAt> reaching) {
    private static final int FOLDS = 2;

    record Result(long equal, long differing) {}

    Result run() {
        List<long[]> live = new ArrayList<>();
        List<long[]> folded = new ArrayList<>();
        live.add(read(now()));
        while (folded.size() < FOLDS) {
            ClusterAt stored = reaching.apply(now());
            folded.add(fold(stored));
            if (Arrays.equals(folded.getLast(), live.getLast())) {
                return new Result(live.getLast().length, 0);
            }
            live.add(read(stored.time()));
        }
        return judge(live, folded);
    }

    /** Each turn is the sorted hashes of its documents. */
    static Result judge(List<long[]> live, List<long[]> folded) {
        return new Result(
                Arrays.stream(folded.getLast())
                        .filter(hash -> isInAny(live, hash))
                        .count(),
                lastingOnlyIn(live, folded) + lastingOnlyIn(folded, live));
    }

    private static long lastingOnlyIn(List<long[]> side, List<long[]> other) {
        return Arrays.stream(side.getFirst())
                .filter(hash -> side.stream().allMatch(turn -> Arrays.binarySearch(turn, hash) >= 0))
                .filter(hash -> !isInAny(other, hash))
                .count();
    }

    private static boolean isInAny(List<long[]> turns, long hash) {
        return turns.stream().anyMatch(turn -> Arrays.binarySearch(turn, hash) >= 0);
    }

    private ClusterTime now() {
        BsonDocument find = Fields.of(
                "find", name.getCollectionName(), "limit", 1, "singleBatch", true, "projection", Fields.of("_id", 1));
        return ClusterTime.of(router.run(name.getDatabaseName(), find).getTimestamp("operationTime"));
    }

    private long[] read(ClusterTime after) {
        BsonDocument find = Fields.of(
                "find",
                name.getCollectionName(),
                "hint",
                Fields.of("_id", 1),
                "readConcern",
                Fields.of("level", "majority", "afterClusterTime", after.bson()));
        LongStream.Builder hashes = LongStream.builder();
        try (RawCursor cursor = router.open(name.getDatabaseName(), find)) {
            cursor.forEach(document -> hashes.add(hash(document)));
        }
        return hashes.build().sorted().toArray();
    }

    private long[] fold(ClusterAt stored) {
        LongStream.Builder hashes = LongStream.builder();
        stored.collection(name.getDatabaseName(), name.getCollectionName())
                .ifPresent(collection -> collection.parts().forEach(part -> {
                    try (Cursor<Folded> documents = stored.documents(collection, part)) {
                        documents.forEachRemaining(document -> hashes.add(hash(document.bytes())));
                    }
                }));
        return hashes.build().sorted().toArray();
    }

    private static long hash(byte[] document) {
        return Hashing.farmHashFingerprint64().hashBytes(document).asLong();
    }
}
