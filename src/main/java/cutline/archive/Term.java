package cutline.archive;

import cutline.base.ClusterTime;

/**
 * The entries of one primary's term that a log has read without a break: those after {@code after}, up to the next
 * term's. Disks that are put back elect a primary, so two logs that have one term at some time agree up to that time.
 *
 * @param hash of the first of them. Two histories can give a term the same number
 */
public record Term(ClusterTime after, long hash) {}
