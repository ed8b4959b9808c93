package cutline.archive;

import cutline.base.ClusterTime;
import cutline.run.RunRef;
import java.util.List;

/**
 * Everything to fold for one group's state at {@code time}. The log runs may also hold versions at or before
 * {@code from} or after {@code time}; the fold must ignore those.
 */
public record Sources(List<RunRef> baseRuns, ClusterTime from, List<RunRef> logRuns, ClusterTime time) {}
