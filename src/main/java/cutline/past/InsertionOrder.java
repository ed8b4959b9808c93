package cutline.past;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.Arrays;

/** Sorts a capped collection's documents, on disk if need be, into the order in which they were inserted. */
public final class InsertionOrder {
    private static final long MEMORY_BYTES = 8 << 20;
    private static final int POSITION_BYTES = 2 * Long.BYTES;

    private InsertionOrder() {}

    /** Reads and closes {@code documents}. */
    public static Cursor<Folded> of(Cursor<Folded> documents) {
        try (documents;
                Sorter sorter = new Sorter(MEMORY_BYTES)) {
            documents.forEachRemaining(document -> sorter.add(pack(document)));
            return sorter.sorted().map(InsertionOrder::unpack);
        }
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
