package cutline.store;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a bucket does with the objects that are deleted from a store.
 *
 * @param lock how long Object Lock keeps each new version by default; null if it does not
 * @param lockBinds true in compliance mode, which nobody can lift
 * @param oldVersionsKept how long a lifecycle rule leaves a deleted version; null if no rule removes them
 * @param expiresCurrent whether a lifecycle rule removes objects that are in use
 * @param archives whether a lifecycle rule moves objects or their versions to where they must be thawed before a read
 * @param denied the permissions for want of which some of this is unknown
 */
public record BucketProtection(
        Versioning versioning,
        @Nullable Duration lock,
        boolean lockBinds,
        @Nullable Duration oldVersionsKept,
        boolean expiresCurrent,
        boolean archives,
        List<String> denied) {
    /** Lifecycle rules run once a day. */
    private static final Duration LIFECYCLE_DELAY = Duration.ofDays(1);

    public enum Versioning {
        /** The server has no such thing, as with the directory server. */
        UNSUPPORTED,
        UNKNOWN,
        OFF,
        SUSPENDED,
        ON
    }

    /** The longest that an object's bytes stay after Cutline deletes it. Empty if that is for ever, or unknown. */
    public Optional<Duration> keepsDeletedFor() {
        if (versioning == Versioning.UNSUPPORTED || versioning == Versioning.OFF) {
            return Optional.of(Duration.ZERO);
        }
        return Optional.ofNullable(oldVersionsKept)
                .filter(_ -> denied.isEmpty())
                .map(kept -> lock == null ? kept : Comparators.max(kept, lock))
                .map(LIFECYCLE_DELAY::plus);
    }
}
