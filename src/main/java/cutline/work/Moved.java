package cutline.work;

import java.util.function.ToLongFunction;

/**
 * The bytes that some work has moved.
 *
 * @param store fetched from the store or sent to it
 * @param packed of the blocks that it compressed or decompressed, as they are stored
 * @param unpacked of the same blocks, in the clear
 * @param files written to table files
 * @param peers pulled from the other members of its group
 */
public record Moved(long store, long packed, long unpacked, long files, long peers) {
    public static final Moved NONE = by(_ -> 0);

    public enum Kind {
        STORE,
        PACKED,
        UNPACKED,
        FILES,
        PEERS
    }

    static Moved by(ToLongFunction<Kind> bytes) {
        return new Moved(
                bytes.applyAsLong(Kind.STORE),
                bytes.applyAsLong(Kind.PACKED),
                bytes.applyAsLong(Kind.UNPACKED),
                bytes.applyAsLong(Kind.FILES),
                bytes.applyAsLong(Kind.PEERS));
    }

    public Moved plus(Moved more) {
        return new Moved(
                store + more.store,
                packed + more.packed,
                unpacked + more.unpacked,
                files + more.files,
                peers + more.peers);
    }
}
