package cutline.bson;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Sums up some documents, byte for byte. */
public record Fingerprint(long documents, long bytes, long hash) {
    public static final Fingerprint NOTHING = new Fingerprint(0, 0, 0);

    private static final HashFunction HASH = Hashing.farmHashFingerprint64();
    private static final long ODD_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /** Sums up whatever {@code scan} passes to its visitor. */
    public static Fingerprint of(Consumer<Consumer<byte[]>> scan, boolean ordered) {
        AtomicReference<Fingerprint> sum = new AtomicReference<>(NOTHING);
        scan.accept(document -> sum.setPlain(sum.getPlain().with(RawDocument.of(document), ordered)));
        return sum.getPlain();
    }

    /** Of both sets of documents together, if neither's order counts. */
    public Fingerprint plus(Fingerprint other) {
        return new Fingerprint(documents + other.documents, bytes + other.bytes, hash + other.hash);
    }

    /** With {@code ordered}, as for a capped collection, the result also depends on the documents' order. */
    public Fingerprint with(RawDocument document, boolean ordered) {
        long added = HASH.hashBytes(document.bytes(), document.offset(), document.length())
                .asLong();
        return new Fingerprint(
                documents + 1, bytes + document.length(), (ordered ? hash * ODD_MULTIPLIER : hash) + added);
    }
}
