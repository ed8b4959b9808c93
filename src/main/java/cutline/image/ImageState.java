package cutline.image;

import cutline.archive.Base;
import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.oplog.ExcludedNames;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of an image chain.
 *
 * @param epoch the log epoch in which the copy began
 * @param from the time of the catalog
 * @param firstLink the link that committed the catalog; earlier ones belong to another epoch and do not count
 * @param base set once the image is whole
 * @param witness the newest oplog entry of the member that was read; null from an older release
 * @param exclusions the version of the excluded names that it follows; null for none
 * @param earlier an {@link EarlierImage} that leaves collections out, for the times before {@code base}
 */
public record ImageState(
        long epoch,
        ClusterTime from,
        long firstLink,
        @Nullable Base base,
        @Nullable LogPosition witness,
        @Nullable Long exclusions,
        @Nullable Base earlier) {
    static final ImageState EMPTY = new ImageState(-1, ClusterTime.MIN, 0, null);

    public ImageState(long epoch, ClusterTime from, long firstLink, @Nullable Base base) {
        this(epoch, from, firstLink, base, null, null, null);
    }

    ImageState finished(Base whole, @Nullable Base partial) {
        return new ImageState(epoch, from, firstLink, whole, witness, exclusions, partial);
    }

    ImageState seenAt(LogPosition entry, ExcludedNames excluded) {
        return new ImageState(
                epoch, from, firstLink, base, entry, excluded.version() == 0 ? null : excluded.version(), earlier);
    }

    boolean follows(ExcludedNames excluded) {
        return Objects.requireNonNullElse(exclusions, 0L) == excluded.version();
    }
}
