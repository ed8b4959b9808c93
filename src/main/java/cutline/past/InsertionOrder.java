package cutline.past;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import cutline.base.ClusterTime;
import cutline.fold.Folded;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.Arrays;

/** Sorts a capped collection's documents, on disk if need be, into the order in which they were inserted. */
public final class InsertionOrder {
    private static final long MEMORY_BYTES = 8 << 20;

    private InsertionOrder() {}

    /** Reads and closes {@code documents}. */
    public static Cursor<Folded> of(Cursor<Folded> documents) {
        try (documents;
                Sorter sorter = new Sorter(MEMORY_BYTES)) {
            documents.forEachRemaining(document -> sorter.add(new Version(
                    new Key(Bytes.concat(
                            Longs.toByteArray(document.position()),
                            document.key().bytes())),
                    ClusterTime.MIN,
                    document.position(),
                    Version.Kind.IMAGE,
                    document.bytes())));
            return sorter.sorted().map(version -> {
                byte[] key = version.key().bytes();
                return new Folded(
                        new Key(Arrays.copyOfRange(key, Long.BYTES, key.length)), version.body(), version.ordinal());
            });
        }
    }
}
