package cutline.past;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import cutline.base.Budget;
import cutline.base.Failure;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.Arrays;
import org.bson.BsonDocument;

/** Sorts a capped collection's documents, on disk if need be, into the order in which they were inserted. */
public final class InsertionOrder implements Cursor<Folded> {
    private static final long MEMORY_BYTES = Budget.shareOfProcess(36);
    private static final int POSITION_BYTES = 2 * Long.BYTES;

    private final Cursor<Version> sorted;
    private Position last = Position.NONE;

    private InsertionOrder(Cursor<Version> sorted) {
        this.sorted = sorted;
    }

    /** A clustered collection can be made capped, and stays in {@code _id} order. */
    public static boolean isKeptBy(BsonDocument options) {
        return CatalogEntry.isCapped(options) && !options.containsKey("clusteredIndex");
    }

    /** Reads and closes {@code documents}. */
    public static InsertionOrder of(Cursor<Folded> documents) {
        try (documents;
                Sorter sorter = new Sorter(MEMORY_BYTES)) {
            documents.forEachRemaining(document -> sorter.add(pack(document)));
            return new InsertionOrder(sorter.sorted());
        }
    }

    @Override
    public boolean hasNext() {
        return sorted.hasNext();
    }

    @Override
    public Folded next() {
        Folded document = unpack(sorted.next());
        if (document.position().tiesWith(last)) {
            throw new Failure(
                    "the store does not say in which order two documents of a capped collection were inserted");
        }
        last = document.position();
        return document;
    }

    @Override
    public void close() {
        sorted.close();
    }

    /** The sorter goes by key, so the position is put in front of that. */
    private static Version pack(Folded document) {
        Position position = document.position();
        byte[] key = Bytes.concat(
                Longs.toByteArray(position.place()),
                Longs.toByteArray(position.ordinal()),
                document.key().bytes());
        return new Version(new Key(key), position.time(), position.ordinal(), Version.Kind.IMAGE, document.bytes());
    }

    private static Folded unpack(Version packed) {
        byte[] key = packed.key().bytes();
        return new Folded(
                new Key(Arrays.copyOfRange(key, POSITION_BYTES, key.length)),
                packed.body(),
                new Position(packed.time().value(), packed.ordinal()));
    }
}
