package cutline.image;

import cutline.base.ClusterTime;
import cutline.run.RunRef;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one link of an image chain commits.
 *
 * @param time no read that this chunk rests on was later, even one that found nothing
 * @param ranges what is left of the ranges that it plans, advances or ends. Runs in storage order have none: they say
 *     only that their documents are copied.
 * @param keys for each of {@code runs} that was read in storage order, a run of its keys alone; otherwise null, as it always is
 *     from release 0.1.0. They serve only a successor, and no manifest names them.
 */
public record Chunk(
        List<RunRef> runs,
        ClusterTime time,
        List<RemainingIdRange> ranges,
        @Nullable List<RunRef> keys) {
    public Chunk(List<RunRef> runs, ClusterTime time, List<RemainingIdRange> ranges) {
        this(runs, time, ranges, null);
    }

    List<String> objects() {
        return Stream.concat(runs.stream(), keys == null ? Stream.empty() : keys.stream())
                .map(RunRef::object)
                .toList();
    }
}
