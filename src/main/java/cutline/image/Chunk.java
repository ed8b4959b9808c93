package cutline.image;

import cutline.base.ClusterTime;
import cutline.run.RunRef;
import java.util.List;

/**
 * What one link of an image chain commits.
 *
 * @param time no read that this chunk rests on was later, even one that found nothing
 * @param ranges what is left of the ranges that it plans, advances or ends. Runs in storage order have none: they say
 *     only that their documents are copied.
 */
public record Chunk(List<RunRef> runs, ClusterTime time, List<RemainingIdRange> ranges) {
    List<String> objects() {
        return runs.stream().map(RunRef::object).toList();
    }
}
