package cutline.backup;

import cutline.archive.Hold;
import org.jspecify.annotations.Nullable;

/**
 * @param full copy every group from the database; otherwise only those that have no image in their log's open epoch
 * @param bytesPerSecond each group's limit on reading, or 0 for none
 */
public record BackupRequest(
        boolean full, long bytesPerSecond, @Nullable Hold hold) {
    public BackupRequest(boolean full, long bytesPerSecond) {
        this(full, bytesPerSecond, null);
    }
}
