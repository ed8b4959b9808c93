package cutline.archive;

import cutline.base.ClusterTime;

/**
 * An image of one group. Folded with the logged changes after {@code from}, it gives the state at any time from
 * {@code time} to the end of its epoch.
 *
 * @param from the time of its catalog; no document was read earlier
 * @param time no document was read later
 * @param manifest the key of its {@link Manifest}
 */
public record Base(
        String group,
        long epoch,
        ClusterTime from,
        ClusterTime time,
        String manifest,
        long rawBytes,
        long storedBytes) {}
