package cutline.archive;

import cutline.base.ClusterTime;

/**
 * Consecutive log slices, merged. {@code oldest} and {@code newest} bound the effective times in it.
 *
 * @param growth inserts less deletes
 */
public record Layer(
        int tier,
        ClusterTime oldest,
        ClusterTime newest,
        String manifest,
        long rawBytes,
        long storedBytes,
        long growth) {}
