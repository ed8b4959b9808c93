package cutline.image;

import cutline.archive.Base;
import cutline.base.ClusterTime;
import org.jspecify.annotations.Nullable;

/**
 * The state of an image chain.
 *
 * @param epoch the log epoch in which the copy began
 * @param from the time of the catalog
 * @param firstLink the link that committed the catalog; earlier ones belong to another epoch and do not count
 * @param base set once the image is whole
 */
public record ImageState(
        long epoch,
        ClusterTime from,
        long firstLink,
        @Nullable Base base) {
    static final ImageState EMPTY = new ImageState(-1, ClusterTime.MIN, 0, null);
}
