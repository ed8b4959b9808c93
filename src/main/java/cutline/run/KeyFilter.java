package cutline.run;

import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import java.util.OptionalLong;

/** A Bloom filter over a run's keys and collections. One absent key in 1,400 passes it, as a lookup asks 150 of them and reads a block for each yes. */
record KeyFilter(byte[] bits) {
    static final KeyFilter PASSES_ALL = new KeyFilter(new byte[] {-1});

    private static final int BITS_PER_KEY = 16;
    private static final int PROBES = 7;
    private static final int MIN_BYTES = 16;

    static long hash(Key key) {
        return Hashing.murmur3_128().hashBytes(key.bytes()).asLong();
    }

    static KeyFilter of(ImmutableLongArray hashes) {
        KeyFilter filter = new KeyFilter(new byte[MIN_BYTES + hashes.length() * BITS_PER_KEY / Byte.SIZE]);
        hashes.forEach(filter::add);
        return filter;
    }

    /** Empty for a range that is in several collections. */
    static OptionalLong hashOfCollection(KeyRange range) {
        return range.onlyCollection().stream()
                .mapToLong(collection -> hash(Key.first(collection)))
                .findAny();
    }

    boolean mayContain(Key key) {
        return mayContain(hash(key));
    }

    boolean mayContain(OptionalLong hash) {
        return hash.isEmpty() || mayContain(hash.getAsLong());
    }

    private boolean mayContain(long hash) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bit(hash, probe);
            if ((bits[bit >>> 3] & 1 << (bit & 7)) == 0) {
                return false;
            }
        }
        return true;
    }

    private void add(long hash) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bit(hash, probe);
            bits[bit >>> 3] |= (byte) (1 << (bit & 7));
        }
    }

    private int bit(long hash, int probe) {
        long mixed = Integer.toUnsignedLong((int) hash + probe * (int) (hash >>> 32));
        return (int) ((mixed * bits.length * Byte.SIZE) >>> 32);
    }
}
