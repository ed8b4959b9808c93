package cutline.image;

import cutline.base.ClusterTime;
import cutline.oplog.ExcludedNames;

/**
 * @param epoch the log's open epoch; chunks committed in another do not count
 * @param notBefore no snapshot may be earlier; it is within the epoch, and this process has gossiped it
 * @param bytesPerSecond the limit on reading, or 0 for as much as clients leave
 * @param times which the image must serve
 */
public record ImageRequest(
        String backup, long epoch, ClusterTime notBefore, long bytesPerSecond, ExcludedNames excluded, Times times) {
    public enum Times {
        PRESENT,
        /** The group is copied as it was at {@code notBefore}, as far as the member or the log still shows it. The log must have left nothing out since. */
        AT_NOT_BEFORE,
        /** It is copied as it is, and an image for {@code notBefore} is worked out from that and the log. */
        BOTH
    }

    public ImageRequest(String backup, long epoch, ClusterTime notBefore, long bytesPerSecond) {
        this(backup, epoch, notBefore, bytesPerSecond, ExcludedNames.NONE, Times.PRESENT);
    }

    public ImageRequest excluding(ExcludedNames names) {
        return new ImageRequest(backup, epoch, notBefore, bytesPerSecond, names, times);
    }

    public boolean atNotBefore() {
        return times == Times.AT_NOT_BEFORE;
    }

    /** An operator's limit is the rate that they want, and the member's snapshots of an earlier time do not last. */
    public boolean givesWayToClients() {
        return bytesPerSecond == 0 && !atNotBefore();
    }

    public ImageRequest serving(Times wanted) {
        return new ImageRequest(backup, epoch, notBefore, bytesPerSecond, excluded, wanted);
    }
}
