package cutline.run;

import cutline.base.ClusterTime;

/**
 * Names a stored run, and says enough of it to plan a read without opening it.
 *
 * @param object the run's key in the store
 * @param indexOffset where the index and key filter start; they extend to {@code storedBytes}
 * @param rawBytes the sum of the bodies' lengths
 */
public record RunRef(
        String object,
        long storedBytes,
        long indexOffset,
        long versions,
        long rawBytes,
        Key firstKey,
        Key lastKey,
        ClusterTime oldest,
        ClusterTime newest) {}
