package cutline.hardware;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One member's machine. What has not been measured is null.
 *
 * @param cores that its agent may use
 * @param coreSpeed of each while all are busy, where 1 is that of the machines in docs/performance.md
 * @param diskBytesPerSecond reads and writes together, as cloud volumes count them
 */
public record Hardware(
        int cores,
        @Nullable Double coreSpeed,
        @Nullable Long diskBytesPerSecond,
        @Nullable StoreRates store) {
    /** For a member of which nothing is known. */
    public static final Hardware USUAL = unmeasured(8);

    public static Hardware unmeasured(int cores) {
        return new Hardware(cores, null, null, null);
    }

    /** How many of the usual cores it is worth. */
    public double usualCores() {
        return cores * speed();
    }

    public double speed() {
        return Objects.requireNonNullElse(coreSpeed, 1.0);
    }

    /** With {@code other}'s figures where it has none of its own. */
    public Hardware orElse(Hardware other) {
        return new Hardware(
                cores,
                coreSpeed == null ? other.coreSpeed : coreSpeed,
                diskBytesPerSecond == null ? other.diskBytesPerSecond : diskBytesPerSecond,
                store == null ? other.store : store);
    }
}
