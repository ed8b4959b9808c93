package cutline.image;

import cutline.run.Key;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What is left of one of a collection's {@code _id} ranges. It means the same on every member. Each bound is the BSON
 * of {@code {_id: value}}, and only the server compares them, as it alone knows the collation.
 *
 * @param number tells a collection's ranges apart; a later record of a range replaces an earlier one
 * @param from included
 * @param to not included
 */
public record RemainingIdRange(
        UUID collection, int number, byte @Nullable [] from, byte @Nullable [] to, boolean copied) {
    /** A longer bound would be repeated in link after link. */
    static boolean canSave(byte @Nullable [] bound) {
        return bound == null || bound.length <= Key.MOST_KEPT_BYTES;
    }

    static RemainingIdRange whole(UUID collection) {
        return new RemainingIdRange(collection, 0, null, null, false);
    }

    /** Says that a collection which was not cut into ranges needs no more copying. */
    static RemainingIdRange allCopied(UUID collection) {
        return whole(collection).asCopied();
    }

    RemainingIdRange asCopied() {
        return new RemainingIdRange(collection, number, null, null, true);
    }

    RemainingIdRange within(byte @Nullable [] newFrom, byte @Nullable [] newTo) {
        return new RemainingIdRange(collection, number, newFrom, newTo, false);
    }
}
