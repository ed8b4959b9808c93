package cutline.archive;

import cutline.base.ClusterTime;
import org.jspecify.annotations.Nullable;

/**
 * An image of one group. Folded with the logged changes after {@code from}, it gives the state at any time from
 * {@code time} to the end of its epoch.
 *
 * @param from the time of its catalog; no document was read earlier. A patched base has that of the one whose runs it shares
 * @param time no document was read later
 * @param manifest the key of its {@link Manifest}
 * @param line for a compacted base, the {@code from} of the copy that it descends from; null from an older release
 */
public record Base(
        String group,
        long epoch,
        ClusterTime from,
        ClusterTime time,
        String manifest,
        long rawBytes,
        long storedBytes,
        @Nullable ClusterTime line) {
    /** Stands for the image of a group that began {@code epoch} with nothing that its reader asks for. It is never stored. */
    public static Base empty(String group, Epoch epoch) {
        return new Base(group, epoch.number(), epoch.start(), epoch.start(), "", 0, 0);
    }

    /** A copy from the database, which starts a line, or a kept backup's base, which stands alone. */
    public Base(
            String group,
            long epoch,
            ClusterTime from,
            ClusterTime time,
            String manifest,
            long rawBytes,
            long storedBytes) {
        this(group, epoch, from, time, manifest, rawBytes, storedBytes, null);
    }
}
