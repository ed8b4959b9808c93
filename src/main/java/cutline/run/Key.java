package cutline.run;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;

/** Names one document of one group: its collection's UUID, then the sort key of its {@code _id}. */
public record Key(byte[] bytes) implements Comparable<Key> {
    /** The made-up collection whose documents describe the real ones. Their ids are collection UUIDs. */
    public static final UUID CATALOG = new UUID(0, 0);

    /** An {@code _id} can be as large as a document. Indexes, manifests and saved progress keep no more of a key than this. */
    public static final int MOST_KEPT_BYTES = 1024;

    static final int UUID_BYTES = 16;

    public static Key of(UUID collection, byte[] idSortKey) {
        return new Key(ByteBuffer.allocate(UUID_BYTES + idSortKey.length)
                .putLong(collection.getMostSignificantBits())
                .putLong(collection.getLeastSignificantBits())
                .put(idSortKey)
                .array());
    }

    public static Key ofCatalogEntry(UUID collection) {
        return of(CATALOG, of(collection, new byte[0]).bytes());
    }

    /** Sorts before every document of {@code collection}. */
    public static Key first(UUID collection) {
        return of(collection, new byte[0]);
    }

    /** The same id in another collection. */
    public Key in(UUID other) {
        return other.equals(collection()) ? this : of(other, id());
    }

    /** The smallest key after this one. */
    public Key next() {
        return new Key(Arrays.copyOf(bytes, bytes.length + 1));
    }

    /** Whether it is of the catalog or of the log's notes. A server's UUID never starts with 64 zeros. */
    boolean isMadeUp() {
        return Longs.fromByteArray(bytes) == 0;
    }

    public boolean isLong() {
        return bytes.length > MOST_KEPT_BYTES;
    }

    /** This key, or if it is long, the nearest short one before it. */
    public Key floor() {
        return isLong() ? new Key(Arrays.copyOf(bytes, MOST_KEPT_BYTES)) : this;
    }

    /** This key, or if it is long, the nearest short one after it. No id starts with 0xFF, so the collection stays. */
    public Key ceiling() {
        if (!isLong()) {
            return this;
        }
        int length = MOST_KEPT_BYTES;
        while (bytes[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] above = Arrays.copyOf(bytes, length);
        above[length - 1]++;
        return new Key(above);
    }

    public boolean sameCollection(Key other) {
        return Arrays.equals(bytes, 0, UUID_BYTES, other.bytes, 0, UUID_BYTES);
    }

    public UUID collection() {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new UUID(buffer.getLong(), buffer.getLong());
    }

    /** For a {@linkplain #ofCatalogEntry catalog entry}, the collection that it describes. */
    public UUID catalogued() {
        return new Key(id()).collection();
    }

    /** The sort key of the {@code _id}. */
    public byte[] id() {
        return Arrays.copyOfRange(bytes, UUID_BYTES, bytes.length);
    }

    public boolean hasId(byte[] idSortKey) {
        return Arrays.equals(bytes, UUID_BYTES, bytes.length, idSortKey, 0, idSortKey.length);
    }

    @Override
    public int compareTo(Key other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
