package cutline.image;

import cutline.bson.Ids;
import cutline.bson.RawDocument;
import java.util.Arrays;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.RawBsonDocument;

/**
 * Walks a range of the {@code _id} index. It uses index bounds, as a {@code $gt} filter stays within one type.
 */
final class IdWalk implements Walk {
    private static final BsonInt32 ONE = new BsonInt32(1);

    /** Two larger bounds would not fit in one command. */
    private static final int MOST_BOUNDS_BYTES = 12 << 20;

    private RemainingIdRange left;
    private RemainingIdRange toSave;
    private boolean opened;
    private boolean seekingLast;
    private boolean startsAtCopied;

    IdWalk(RemainingIdRange range) {
        this.left = range;
        this.toSave = range;
    }

    /** The fields of a {@code find} in index order. */
    static BsonDocument byId() {
        return new BsonDocument("hint", new BsonDocument("_id", ONE));
    }

    /** At least what is left: a bound that is too long to save stays where it was. */
    RemainingIdRange left() {
        return toSave;
    }

    @Override
    public BsonDocument query() {
        BsonDocument query = byId();
        // A range with no end is ended at the last document, which is read by itself. Otherwise it could chase inserts
        // for ever, and min without max stops short of an _id that is MaxKey.
        seekingLast = left.to() == null && (opened || left.from() != null);
        opened = true;
        if (seekingLast) {
            return query.append("sort", new BsonDocument("_id", new BsonInt32(-1)))
                    .append("limit", ONE);
        }
        if (left.from() != null) {
            query.append("min", new RawBsonDocument(left.from()));
        }
        // Only the collection's last id can be a long end, so little lies past it.
        if (left.to() != null && (left.from() == null || left.from().length + left.to().length <= MOST_BOUNDS_BYTES)) {
            query.append("max", new RawBsonDocument(left.to()));
        }
        return query;
    }

    @Override
    public List<RawDocument> advance(List<RawDocument> batch, BsonDocument reply, boolean cursorHasMore) {
        if (seekingLast) {
            narrow(batch.isEmpty() ? left.asCopied() : left.within(left.from(), Ids.only(batch.getFirst())));
            return batch;
        }
        boolean repeats = startsAtCopied && !batch.isEmpty() && Arrays.equals(Ids.only(batch.getFirst()), left.from());
        if (!cursorHasMore) {
            narrow(left.asCopied());
        } else if (!batch.isEmpty()) {
            narrow(left.within(Ids.only(batch.getLast()), left.to()));
            startsAtCopied = true;
        }
        return repeats ? batch.subList(1, batch.size()) : batch;
    }

    /** Whether the latest batch was the collection's last document, which comes out of its turn. */
    boolean hasSkippedToLast() {
        return seekingLast;
    }

    @Override
    public boolean isDone() {
        return left.copied();
    }

    private void narrow(RemainingIdRange rest) {
        left = rest;
        toSave = rest.copied()
                ? rest
                : rest.within(
                        RemainingIdRange.canSave(rest.from()) ? rest.from() : toSave.from(),
                        RemainingIdRange.canSave(rest.to()) ? rest.to() : toSave.to());
    }
}
