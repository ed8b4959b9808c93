package cutline.image;

import cutline.base.ClusterTime;
import cutline.oplog.ExcludedNames;

/**
 * @param epoch the log's open epoch; chunks committed in another do not count
 * @param notBefore no snapshot may be earlier; it is within the epoch, and this process has gossiped it
 * @param bytesPerSecond the limit on reading, or 0 for none
 * @param atNotBefore whether to copy the group as it was at {@code notBefore} itself, as far as the member or the log still shows it. The log
 *     must have left nothing out since
 */
public record ImageRequest(
        String backup,
        long epoch,
        ClusterTime notBefore,
        long bytesPerSecond,
        ExcludedNames excluded,
        boolean atNotBefore) {
    public ImageRequest(String backup, long epoch, ClusterTime notBefore, long bytesPerSecond) {
        this(backup, epoch, notBefore, bytesPerSecond, ExcludedNames.NONE, false);
    }

    public ImageRequest excluding(ExcludedNames names) {
        return new ImageRequest(backup, epoch, notBefore, bytesPerSecond, names, atNotBefore);
    }

    public ImageRequest atNotBefore(boolean wanted) {
        return new ImageRequest(backup, epoch, notBefore, bytesPerSecond, excluded, wanted);
    }
}
