package cutline.archive;

import cutline.base.ClusterTime;
import java.util.List;

/**
 * Everything to fold for one group's state at {@code time}. The log's runs may also hold versions at or before
 * {@code from} or after {@code time}; the fold must ignore those.
 *
 * @param earlierLog what is left of the log that was compacted into the base; it is not folded
 */
public record Sources(RunSet base, ClusterTime from, RunSet log, ClusterTime time, RunSet earlierLog) {
    public RunSet runs() {
        return base.plus(log);
    }

    /** What is left once the log before the base has expired. */
    public Sources withoutEarlierLog() {
        return new Sources(base, from, log, time, RunSet.of(List.of()));
    }
}
