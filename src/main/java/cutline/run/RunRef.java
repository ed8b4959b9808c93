package cutline.run;

import cutline.base.ClusterTime;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Names a stored run, and says enough of it to plan a read without opening it.
 *
 * @param object the run's key in the store
 * @param indexOffset where the index and key filter start; they extend to {@code storedBytes}
 * @param rawBytes the sum of the bodies' lengths
 * @param firstKey with {@code lastKey}, bounds its keys; a long one is shortened
 * @param largestBlock the uncompressed length of its largest block
 * @param regular true if its writer found no {@link cutline.bson.Irregularity} in any document or diff, and otherwise null. The
 *     run itself does not hold this, and an older release drops it, so two references are equal without it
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
        ClusterTime newest,
        @Nullable Boolean regular) {
    /** Release 0.1.0 stored keys whole, so they are shortened on reading too. */
    public RunRef {
        firstKey = firstKey.floor();
        lastKey = lastKey.ceiling();
    }

    public RunRef(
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
        this(
                object,
                storedBytes,
                indexOffset,
                versions,
                rawBytes,
                largestBlock,
                firstKey,
                lastKey,
                oldest,
                newest,
                null);
    }

    /** If no run of a document may, then no update of it is ambiguous. */
    public boolean mayHoldIrregularity() {
        return !Boolean.TRUE.equals(regular);
    }

    /**
     * Stands for runs that are unknown, because {@code record}, which named them, cannot be read. They may hold any key,
     * and every read of it fails with that name.
     */
    public static RunRef lostWith(String record, ClusterTime oldest, ClusterTime newest) {
        Key afterAll = Key.of(new UUID(-1, -1), new byte[] {-1});
        return new RunRef(record, 1, 0, 1, 1, 1, Key.first(Key.CATALOG), afterAll, oldest, newest);
    }

    /** As {@link #lostWith}, but it stands for the runs of that one record and no others, so they may yet be found. */
    public static RunRef unreadIn(String record, ClusterTime oldest, ClusterTime newest) {
        RunRef lost = lostWith(record, oldest, newest);
        return new RunRef(record, 1, 0, 0, 1, 1, lost.firstKey, lost.lastKey, oldest, newest);
    }

    /** A real run has at least one version. */
    public boolean isUnread() {
        return versions == 0;
    }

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
                name,
                length,
                indexOffset,
                versions,
                rawBytes,
                largestBlock,
                firstKey,
                lastKey,
                oldest,
                newest,
                regular);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RunRef run && identity().equals(run.identity());
    }

    @Override
    public int hashCode() {
        return object.hashCode();
    }

    private List<Object> identity() {
        return List.of(
                object, storedBytes, indexOffset, versions, rawBytes, largestBlock, firstKey, lastKey, oldest, newest);
    }
}
