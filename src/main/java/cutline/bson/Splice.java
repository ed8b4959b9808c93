package cutline.bson;

import java.util.Arrays;

/**
 * A new document, described as stretches of an old one and new bytes between them. The stretches keep their order, so it
 * can be written over the old one, and then costs only what changes or moves. An instance is used again and again.
 */
@SuppressWarnings("ReferenceEquality") // What matters of an array is which one it is.
final class Splice {
    private static final int USUAL_BYTES = 256;
    private static final int USUAL_STRETCHES = 16;
    private static final int MOST_KEPT_BYTES = 64 << 10;

    private BsonOutput added = new BsonOutput(USUAL_BYTES);
    /** For each stretch: where it starts in the old document and in the new, and its length. */
    private int[] sources = new int[USUAL_STRETCHES];

    private int[] targets = new int[USUAL_STRETCHES];
    private int[] lengths = new int[USUAL_STRETCHES];
    private int stretches;
    private int keptBytes;

    void clear() {
        if (added.size() > MOST_KEPT_BYTES) {
            added = new BsonOutput(USUAL_BYTES);
        }
        added.clear();
        stretches = 0;
        keptBytes = 0;
    }

    int size() {
        return keptBytes + added.size();
    }

    /** Takes these bytes of the old document's array. They lie after all that were taken before. */
    void keep(int from, int to) {
        int last = stretches - 1;
        if (last >= 0 && sources[last] + lengths[last] == from && targets[last] + lengths[last] == size()) {
            lengths[last] += to - from;
        } else if (to > from) {
            if (stretches == sources.length) {
                sources = Arrays.copyOf(sources, 2 * stretches);
                targets = Arrays.copyOf(targets, 2 * stretches);
                lengths = Arrays.copyOf(lengths, 2 * stretches);
            }
            sources[stretches] = from;
            targets[stretches] = size();
            lengths[stretches++] = to - from;
        }
        keptBytes += to - from;
    }

    void add(int oneByte) {
        added.put(oneByte);
    }

    void add(byte[] source, int from, int to) {
        added.put(source, from, to);
    }

    void addDigits(int number) {
        added.putDigits(number);
    }

    /** Returns a mark for {@link #setInt32}. */
    int addInt32(int value) {
        added.putLittleEndian(value, Integer.BYTES);
        return added.size() - Integer.BYTES;
    }

    void setInt32(int mark, int value) {
        for (int i = 0; i < Integer.BYTES; i++) {
            added.array()[mark + i] = (byte) (value >>> (i * Byte.SIZE));
        }
    }

    /** Whether the old bytes from {@code from} to {@code to} stay whole, and come to {@code target}. */
    boolean startsWith(int from, int to, int target) {
        return stretches > 0 && sources[0] == from && targets[0] == target && lengths[0] >= to - from;
    }

    /** Writes the new document to the start of {@code target}, which may be {@code old}. */
    void writeTo(byte[] old, byte[] target) {
        for (int i = 0; i < stretches; i++) {
            if (old != target || targets[i] < sources[i]) {
                System.arraycopy(old, sources[i], target, targets[i], lengths[i]);
            }
        }
        for (int i = stretches - 1; i >= 0 && old == target; i--) {
            if (targets[i] > sources[i]) {
                System.arraycopy(old, sources[i], target, targets[i], lengths[i]);
            }
        }
        int written = 0;
        int taken = 0;
        for (int i = 0; i < stretches; i++) {
            System.arraycopy(added.array(), taken, target, written, targets[i] - written);
            taken += targets[i] - written;
            written = targets[i] + lengths[i];
        }
        System.arraycopy(added.array(), taken, target, written, added.size() - taken);
    }
}
