package cutline.restore.files;

import cutline.base.ClusterTime;

/**
 * Says that a group's tripwire may have been armed. It is written before the arm, outlives the restore and never goes
 * back, so that an agent can tell why its member keeps exiting.
 *
 * @param tripwireAt when that restore's tripwire was inserted
 */
public record ArmNotice(String operation, ClusterTime tripwireAt) {}
