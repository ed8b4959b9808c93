package cutline.filebuild;

import cutline.base.ClusterTime;
import cutline.wiredtiger.Batch;
import cutline.wiredtiger.TableSum;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a builder found in a stretch, besides the batches and sorted runs that it made.
 *
 * @param build a hash of the request, the plan and the compressor. Results fit together only if it is the same
 * @param shares one for each of the stretch's, in any order
 */
public record StretchResult(String build, List<Share> shares) {
    /** Empty if some of its records are yet to be sorted, as their bytes are not told. */
    OptionalLong documentBytes() {
        List<Parts> records =
                shares.stream().map(share -> share.tables().getFirst().parts()).toList();
        return records.stream().anyMatch(parts -> parts.runs() != 0)
                ? OptionalLong.empty()
                : OptionalLong.of(records.stream()
                        .mapToLong(parts -> parts.batches().valueBytes())
                        .sum());
    }

    /** @param orderedFrom as in {@link SourceCollection#orderedFrom} */
    public record Share(int collection, List<Table> tables, Marks.Saved marks, List<ClusterTime> orderedFrom) {}

    /**
     * @param contents for an index, its entries without their record ids
     * @param parts shows whether all of them have arrived
     */
    public record Table(
            TableSum contents, Parts parts, @Nullable String givenUp) {
        Table givenUpFor(String reason) {
            return new Table(contents, parts, reason);
        }
    }

    /** The sums of some batches and sorted runs. */
    public record Parts(TableSum batches, long runs) {
        static final Parts NONE = new Parts(TableSum.EMPTY, 0);

        Parts plus(Batch batch) {
            return new Parts(batches.plus(batch.sum()), runs);
        }

        Parts plusRun(long sum) {
            return new Parts(batches, runs + sum);
        }
    }
}
