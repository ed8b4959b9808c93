package cutline.restore.staging;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.InsertionOrder;
import cutline.past.PendingEvictions;
import cutline.restore.staging.FillProgress.Open;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** One part's documents in batches for inserting, and the position and fingerprint that they lead to. */
final class Batches implements Cursor<List<byte[]>> {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int BATCH_DOCUMENTS = 5000;

    private final Cursor<Folded> cursor;
    private final PeekingIterator<Folded> documents;
    private final boolean inOrder;
    private Open position;
    private Open toSave;

    private Batches(Cursor<Folded> cursor, boolean inOrder, Open from) {
        this.cursor = cursor;
        this.documents = Iterators.peekingIterator(cursor);
        this.inOrder = inOrder;
        this.position = from;
        this.toSave = from;
    }

    static Batches of(ClusterAt past, CollectionAt collection, Part part, Open from) {
        Set<Key> evicted = PendingEvictions.of(past, collection, part);
        Predicate<Folded> stays = document -> !evicted.contains(document.key());
        if (collection.keepsInsertionOrder()) {
            return new Batches(
                    InsertionOrder.of(past.documents(collection, part).filter(stays)), true, from);
        }
        KeyRange all = KeyRange.of(part.uuid());
        KeyRange left = from.lastKey() == null ? all : all.after(new Key(from.lastKey()));
        return new Batches(past.documents(collection, part, left).filter(stays), false, from);
    }

    @Override
    public boolean hasNext() {
        return documents.hasNext();
    }

    @Override
    public List<byte[]> next() {
        List<byte[]> batch = new ArrayList<>();
        Fingerprint fingerprint = position.fingerprint();
        long limit = fingerprint.bytes() + BATCH_BYTES;
        Folded last;
        do {
            last = documents.next();
            batch.add(last.bytes());
            fingerprint = fingerprint.with(RawDocument.of(last.bytes()), inOrder);
        } while (batch.size() < BATCH_DOCUMENTS
                && fingerprint.bytes() < limit // Looking ahead would hold a second large document.
                && documents.hasNext()
                && fingerprint.bytes() + documents.peek().bytes().length <= limit);
        position = new Open(position.collection(), position.part(), last.key().bytes(), fingerprint, false);
        toSave = last.key().isLong() ? toSave : position;
        return batch;
    }

    /** Just after the last batch whose last key is short enough to save. */
    Open position() {
        return toSave;
    }

    /** The start of the next part, once this one has been read. */
    Open nextPart() {
        return new Open(position.collection(), position.part() + 1, null, position.fingerprint(), false);
    }

    @Override
    public void close() {
        cursor.close();
    }
}
