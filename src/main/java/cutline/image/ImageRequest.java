package cutline.image;

import cutline.base.ClusterTime;
import cutline.oplog.ExcludedNames;

/**
 * @param epoch the log's open epoch; chunks committed in another do not count
 * @param notBefore no snapshot may be earlier; it is within the epoch, and this process has gossiped it
 * @param bytesPerSecond the limit on reading, or 0 for none
 */
public record ImageRequest(
        String backup, long epoch, ClusterTime notBefore, long bytesPerSecond, ExcludedNames excluded) {
    public ImageRequest(String backup, long epoch, ClusterTime notBefore, long bytesPerSecond) {
        this(backup, epoch, notBefore, bytesPerSecond, ExcludedNames.NONE);
    }

    public ImageRequest excluding(ExcludedNames names) {
        return new ImageRequest(backup, epoch, notBefore, bytesPerSecond, names);
    }
}
