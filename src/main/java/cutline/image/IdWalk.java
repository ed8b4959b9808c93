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

    private IdRange left;
    private boolean opened;
    private boolean seekingLast;
    private boolean startsAtCopied;

    IdWalk(IdRange range) {
        this.left = range;
    }

    /** The fields of a {@code find} in index order. */
    static BsonDocument byId() {
        return new BsonDocument("hint", new BsonDocument("_id", ONE));
    }

    IdRange left() {
        return left;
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
        if (left.to() != null) {
            query.append("max", new RawBsonDocument(left.to()));
        }
        return query;
    }

    @Override
    public List<RawDocument> advance(List<RawDocument> batch, BsonDocument reply, boolean cursorHasMore) {
        if (seekingLast) {
            left = batch.isEmpty() ? left.asCopied() : left.within(left.from(), Ids.only(batch.getFirst()));
            return batch;
        }
        boolean repeats = startsAtCopied && !batch.isEmpty() && Arrays.equals(Ids.only(batch.getFirst()), left.from());
        if (!cursorHasMore) {
            left = left.asCopied();
        } else if (!batch.isEmpty()) {
            left = left.within(Ids.only(batch.getLast()), left.to());
            startsAtCopied = true;
        }
        return repeats ? batch.subList(1, batch.size()) : batch;
    }

    @Override
    public boolean isDone() {
        return left.copied();
    }
}
