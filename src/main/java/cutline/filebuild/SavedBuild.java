package cutline.filebuild;

import cutline.base.ClusterTime;
import cutline.filebuild.sort.ExternalSort;
import cutline.wiredtiger.SavedTable;
import cutline.wiredtiger.TableSum;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress from which a build goes on. Whatever the folder's files hold beyond it is cut off or deleted.
 *
 * @param request a hash of what was asked for
 * @param plan null until the store has been opened. The batches are of whole bundles of it
 * @param finishedBatches each has a {@link Finished} in a file of its own, so that saving stays cheap
 */
public record SavedBuild(
        String request,
        @Nullable BuildPlan plan,
        int finishedBatches,
        @Nullable Batch underWay) {
    static final String FILE = "progress.bson";

    /** @param digests one for each collection */
    public record Finished(List<BuiltCollection> collections, List<String> digests) {
        static String file(int batch) {
            return "batch-" + batch + ".bson";
        }
    }

    /**
     * @param numbers its collections' places in the request
     * @param finished the numbers of the stretches that the tables hold
     * @param begun the collections that have files
     */
    public record Batch(List<Integer> numbers, List<Integer> finished, List<Collection> begun) {}

    /** @param orderedFrom as in {@link SourceCollection#orderedFrom} */
    public record Collection(int number, List<Table> tables, Marks.Saved marks, List<ClusterTime> orderedFrom) {}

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
