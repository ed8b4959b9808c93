package cutline.filebuild;

import cutline.base.ClusterTime;
import cutline.filebuild.sort.ExternalSort;
import cutline.index.BucketEra;
import cutline.wiredtiger.SavedTable;
import cutline.wiredtiger.TableSum;
import java.util.List;
import org.bson.BsonBinary;
import org.jspecify.annotations.Nullable;

/**
 * The progress from which a build goes on. Whatever the folder's files hold beyond it is cut off or deleted.
 *
 * @param request a hash of what was asked for
 * @param finishedBatches each has a {@link Finished} in a file of its own, so that saving stays cheap
 */
public record SavedBuild(
        String request, int finishedBatches, @Nullable Batch current) {
    static final String FILE = "progress.bson";

    /** @param digests one for each collection */
    public record Finished(List<BuiltCollection> collections, List<String> digests) {
        static String file(int batch) {
            return "batch-" + batch + ".bson";
        }
    }

    /**
     * @param numbers its collections' places in the request
     * @param shardsRead in order of name
     * @param from the key at which to go on in the next shard
     * @param begun the collections that have files
     * @param orderedFrom the start of the base that each capped collection is read from. Its positions hold only on that base
     */
    public record Batch(
            List<Integer> numbers,
            int shardsRead,
            byte[] from,
            long bytesDone,
            List<Collection> begun,
            @Nullable List<ClusterTime> orderedFrom) {}

    /** @param tables the records, then each index */
    public record Collection(
            int number,
            long nextRecordId,
            List<BsonBinary> witnesses,
            @Nullable List<String> arraysInLarge,
            List<Table> tables,
            @Nullable List<LargeWitness> largeWitnesses,
            @Nullable Boolean hasMixedBuckets,
            @Nullable List<BucketEra> eras) {}

    /**
     * Exactly one of {@code open}, {@code built} and {@code givenUp} is set.
     *
     * @param contents what the digest takes from it
     * @param sort null unless it is open and its entries come in no order
     */
    public record Table(
            String file,
            TableSum contents,
            @Nullable SavedTable open,
            ExternalSort.@Nullable Saved sort,
            BuiltCollection.@Nullable BuiltTable built,
            @Nullable String givenUp) {}
}
