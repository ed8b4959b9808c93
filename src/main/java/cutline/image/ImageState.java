package cutline.image;

import cutline.archive.Base;
import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import org.jspecify.annotations.Nullable;

/**
 * The state of an image chain.
 *
 * @param epoch the log epoch in which the copy began
 * @param from the time of the catalog
 * @param firstLink the link that committed the catalog; earlier ones belong to another epoch and do not count
 * @param base set once the image is whole
 * @param witness the newest oplog entry of the member that was read; null from an older release
 */
public record ImageState(
        long epoch,
        ClusterTime from,
        long firstLink,
        @Nullable Base base,
        @Nullable LogPosition witness) {
    static final ImageState EMPTY = new ImageState(-1, ClusterTime.MIN, 0, null);

    public ImageState(long epoch, ClusterTime from, long firstLink, @Nullable Base base) {
        this(epoch, from, firstLink, base, null);
    }

    ImageState seenAt(LogPosition entry) {
        return new ImageState(epoch, from, firstLink, base, entry);
    }
}
