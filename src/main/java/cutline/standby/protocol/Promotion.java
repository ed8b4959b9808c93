package cutline.standby.protocol;

import cutline.base.ClusterTime;

/**
 * A request to make the standby exactly {@code time}, and to open it.
 *
 * @param users whether the source's users and roles come too
 */
public record Promotion(String id, ClusterTime time, boolean users) {}
