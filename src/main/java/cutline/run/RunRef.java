package cutline.run;

import cutline.base.ClusterTime;
import java.util.Collection;
import java.util.List;

/**
 * Names a stored run, and says enough of it to plan a read without opening it.
 *
 * @param object the run's key in the store
 * @param indexOffset where the index and key filter start; they extend to {@code storedBytes}
 * @param rawBytes the sum of the bodies' lengths
 * @param largestBlock the uncompressed length of its largest block
 */
public record RunRef(
        String object,
        long storedBytes,
        long indexOffset,
        long versions,
        long rawBytes,
        int largestBlock,
        Key firstKey,
        Key lastKey,
        ClusterTime oldest,
        ClusterTime newest) {
    public static long storedBytes(Collection<RunRef> runs) {
        return runs.stream().mapToLong(RunRef::storedBytes).sum();
    }

    public static long rawBytes(Collection<RunRef> runs) {
        return runs.stream().mapToLong(RunRef::rawBytes).sum();
    }

    /** The most of {@code runs} whose key ranges cover one key. */
    public static int overlap(List<RunRef> runs) {
        return Lane.arrange(runs).size();
    }

    RunRef storedAs(String name, long length) {
        return new RunRef(
                name, length, indexOffset, versions, rawBytes, largestBlock, firstKey, lastKey, oldest, newest);
    }
}
