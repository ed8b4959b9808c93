package cutline.run;

import cutline.base.ClusterTime;
import cutline.run.Version.Kind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A {@link Version} where it lies in a block. One view shows one version after another, so reading allocates nothing. */
final class VersionView {
    static final byte[] NOTHING = {};

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int PREFIX_BYTES = 4 * Long.BYTES;

    byte[] key = NOTHING;
    int keyLength;
    long time;
    long ordinal;
    Kind kind = Kind.IMAGE;
    byte[] body = NOTHING;
    int bodyOffset;
    int bodyLength;
    /** The start of the key, padded with zeros. It settles nearly every comparison. */
    private long collectionHigh;

    private long collectionLow;
    private long idHigh;
    private long idLow;
    /** False while {@link #key} is some version's own array, which must not be written to. */
    private boolean ownsKey = true;

    void show(Version version) {
        key = version.key().bytes();
        ownsKey = false;
        keyLength = key.length;
        time = version.time().value();
        ordinal = version.ordinal();
        kind = version.kind();
        body = version.body();
        bodyOffset = 0;
        bodyLength = body.length;
        readPrefix();
    }

    /** Keeps the first {@code shared} bytes of the key, and takes the rest from {@code source}. */
    void changeKey(int shared, byte[] source, int from, int length) {
        copyKey(shared, source, from, length);
        readPrefix();
    }

    void takeKeyOf(VersionView other) {
        if (other.ownsKey) {
            copyKey(0, other.key, 0, other.keyLength);
        } else {
            key = other.key;
            keyLength = other.keyLength;
            ownsKey = false;
        }
        collectionHigh = other.collectionHigh;
        collectionLow = other.collectionLow;
        idHigh = other.idHigh;
        idLow = other.idLow;
    }

    void takeAllButKeyOf(VersionView other) {
        time = other.time;
        ordinal = other.ordinal;
        kind = other.kind;
        body = other.body;
        bodyOffset = other.bodyOffset;
        bodyLength = other.bodyLength;
    }

    Key toKey() {
        return new Key(ownsKey ? Arrays.copyOf(key, keyLength) : key);
    }

    /** A body that is a whole array is not in a block, and so is not reused. */
    Version toVersion() {
        byte[] own = bodyLength == body.length ? body : Arrays.copyOfRange(body, bodyOffset, bodyOffset + bodyLength);
        return new Version(toKey(), new ClusterTime(time), ordinal, kind, own);
    }

    boolean hasCollectionOf(VersionView other) {
        return collectionHigh == other.collectionHigh && collectionLow == other.collectionLow;
    }

    int compareKeyTo(Key other) {
        return Arrays.compareUnsigned(key, 0, keyLength, other.bytes(), 0, other.bytes().length);
    }

    int compareKeyTo(VersionView other) {
        if (!hasCollectionOf(other)) {
            return collectionHigh != other.collectionHigh
                    ? Long.compareUnsigned(collectionHigh, other.collectionHigh)
                    : Long.compareUnsigned(collectionLow, other.collectionLow);
        }
        if (idHigh != other.idHigh) {
            return Long.compareUnsigned(idHigh, other.idHigh);
        }
        if (idLow != other.idLow) {
            return Long.compareUnsigned(idLow, other.idLow);
        }
        return keyLength <= PREFIX_BYTES || other.keyLength <= PREFIX_BYTES
                ? keyLength - other.keyLength
                : Arrays.compareUnsigned(key, PREFIX_BYTES, keyLength, other.key, PREFIX_BYTES, other.keyLength);
    }

    /** In the order of {@link Version#compareTo}. */
    boolean isBefore(VersionView other) {
        int order = compareKeyTo(other);
        if (order != 0) {
            return order < 0;
        }
        if (time != other.time) {
            return Long.compareUnsigned(time, other.time) < 0;
        }
        boolean image = kind == Kind.IMAGE;
        return image == (other.kind == Kind.IMAGE) ? ordinal < other.ordinal : !image;
    }

    /** Whether the two are the same version, given that they have the same key. */
    boolean repeats(VersionView other) {
        return time == other.time
                && ordinal == other.ordinal
                && kind == other.kind
                && Arrays.equals(
                        body,
                        bodyOffset,
                        bodyOffset + bodyLength,
                        other.body,
                        other.bodyOffset,
                        other.bodyOffset + other.bodyLength);
    }

    private void copyKey(int shared, byte[] source, int from, int length) {
        keyLength = shared + length;
        boolean wasteful = key.length > Block.TARGET_BYTES && keyLength < key.length / 2;
        if (!ownsKey || keyLength > key.length || wasteful) {
            byte[] room = new byte[keyLength + PREFIX_BYTES];
            System.arraycopy(key, 0, room, 0, shared);
            key = room;
            ownsKey = true;
        }
        System.arraycopy(source, from, key, shared, length);
    }

    private void readPrefix() {
        collectionHigh = word(0);
        collectionLow = word(Long.BYTES);
        idHigh = word(2 * Long.BYTES);
        idLow = word(3 * Long.BYTES);
    }

    private long word(int at) {
        int length = Math.min(keyLength - at, Long.BYTES);
        if (length > 0 && at + Long.BYTES <= key.length) {
            return (long) WORD.get(key, at) & (-1L << (Byte.SIZE * (Long.BYTES - length)));
        }
        long word = 0;
        for (int i = 0; i < length; i++) {
            word |= (key[at + i] & 0xFFL) << (Byte.SIZE * (Long.BYTES - 1 - i));
        }
        return word;
    }
}
