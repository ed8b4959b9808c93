package cutline.archive;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What an operator asked of one backup.
 *
 * @param label stands for its id
 * @param keep for how long after its time it stays, whatever the retention. Zero for no longer than any other
 */
public record Hold(@Nullable String label, Duration keep) {
    /** An earlier release would strip it from the ledger, and let the backup expire. */
    public static final int LEAST_WRITER = 2;
}
