package cutline.drill;

import cutline.base.ClusterTime;
import cutline.control.UnwrittenIndex;
import cutline.local.BuildCost;
import cutline.past.Name;
import java.time.Duration;
import java.util.List;

/**
 * What one drill found.
 *
 * @param bytes the sum of the documents' sizes. It and {@code documents} are 0 if the drill ended before it could count them
 * @param restoring the part of {@code took} until the server had all documents and indexes, or zero if it never had
 * @param loaded the collections that did not come by files
 * @param unwritten the indexes that the server had to build because of some document
 * @param deferred those that a restore had yet to build at that time
 * @param problems each a difference, or what ended the drill
 */
public record DrillResult(
        String shard,
        ClusterTime time,
        int collections,
        int views,
        long documents,
        long bytes,
        Duration took,
        Duration restoring,
        BuildCost build,
        List<Name> loaded,
        List<UnwrittenIndex> unwritten,
        List<DeferredIndex> deferred,
        List<String> problems) {

    /** @param built false if the server refuses it for these documents, as it would after a real restore */
    public record DeferredIndex(Name collection, String index, boolean built) {}

    public boolean isEqual() {
        return problems.isEmpty();
    }
}
