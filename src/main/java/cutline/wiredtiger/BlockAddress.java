package cutline.wiredtiger;

import org.jspecify.annotations.Nullable;

/** Where a block lies in its file, and the checksum that it must have. */
record BlockAddress(long offset, int size, int checksum) {
    static final int MAX_BYTES = 3 * PackedInts.MAX_BYTES;

    /** Null for the address of no block. */
    static @Nullable BlockAddress read(PackedInts in) {
        long unit = in.next();
        long units = in.next();
        long checksum = in.next();
        if (unit < 0 || unit >= Long.MAX_VALUE / Blocks.UNIT || units < 0 || units > Blocks.MAX_BYTES / Blocks.UNIT) {
            throw new Malformed("an address is out of range");
        }
        return units == 0
                ? null
                : new BlockAddress((unit + 1) * Blocks.UNIT, (int) units * Blocks.UNIT, (int) checksum);
    }

    static BlockAddress require(PackedInts in) {
        BlockAddress address = read(in);
        if (address == null) {
            throw new Malformed("an address is empty");
        }
        return address;
    }

    static int putNone(byte[] bytes, int at) {
        return put(bytes, at, 0, 0, 0);
    }

    /** Returns the offset after it. */
    int put(byte[] bytes, int at) {
        return put(bytes, at, offset / Blocks.UNIT - 1, size / Blocks.UNIT, Integer.toUnsignedLong(checksum));
    }

    BlockAddress movedBy(long bytes) {
        return new BlockAddress(offset + bytes, size, checksum);
    }

    private static int put(byte[] bytes, int at, long unit, long units, long checksum) {
        return PackedInts.put(bytes, PackedInts.put(bytes, PackedInts.put(bytes, at, unit), units), checksum);
    }
}
