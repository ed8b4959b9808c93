package cutline.checker.record;

import java.util.List;
import java.util.Set;

/**
 * What happened in a cluster that was made from this one's disks.
 *
 * @param agents the process ids of its agents
 * @param forbidden the commands that would have changed the store, or taken its history for the clone's
 */
public record CloneVisit(Set<Long> agents, List<Command> forbidden) {}
