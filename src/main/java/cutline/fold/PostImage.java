package cutline.fold;

import static java.util.Objects.requireNonNull;

import cutline.bson.Diff;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the server stored for a logged change, which is not always what it logged. It builds an update's oplog entry first.
 * Only then does it move {@code _id} to the front, or put back the old one if the update left it out.
 *
 * <p>An instance follows one document after another. It leaves a whole version where it lies, and copies it only for the
 * first diff. Later diffs are applied to that copy in place.
 */
@SuppressWarnings("ReferenceEquality") // What matters of an array is which one it is.
public final class PostImage {
    private static final byte[] NOTHING = {};
    private static final int MOST_KEPT_BYTES = 256 << 10;

    private final Diff diff = new Diff();
    private byte[] patched = NOTHING;
    private byte @Nullable [] bytes;
    private int offset;
    private int length;
    private boolean ambiguous;

    PostImage() {}

    /** Null after a delete. Only a diff or a DDL command needs the document {@code before} it. */
    public static byte @Nullable [] of(byte @Nullable [] before, Version change) {
        return after(before, change).copy();
    }

    /** The same, for a caller that must know whether the result {@linkplain #isAmbiguous is in doubt}. */
    public static PostImage after(byte @Nullable [] before, Version change) {
        PostImage image = new PostImage();
        image.show(before);
        image.apply(change.kind(), change.ordinal(), change.body(), 0, change.body().length);
        return image;
    }

    boolean exists() {
        return bytes != null;
    }

    /** Whether a diff since the last whole version was {@linkplain Diff#isAmbiguous ambiguous}. */
    public boolean isAmbiguous() {
        return ambiguous;
    }

    byte[] bytes() {
        return requireNonNull(bytes);
    }

    int offset() {
        return offset;
    }

    int length() {
        return length;
    }

    /** In an array that nothing will change. One that is a whole array and not the patched one is so already. */
    public byte @Nullable [] copy() {
        return bytes == null || (bytes != patched && length == bytes.length)
                ? bytes
                : Arrays.copyOfRange(bytes, offset, offset + length);
    }

    void clear() {
        bytes = null;
        if (patched.length > MOST_KEPT_BYTES) {
            patched = NOTHING;
        }
    }

    /** The body of a whole version has to stay as it is until the next change. */
    void apply(Kind kind, long ordinal, byte[] body, int bodyOffset, int bodyLength) {
        ambiguous &= kind == Kind.DIFF;
        switch (kind) {
            case IMAGE, INSERT -> show(body, bodyOffset, bodyLength);
            case REPLACE -> replace(body, bodyOffset, bodyLength);
            case DIFF -> patch(body, bodyOffset, bodyLength, ordinal == Version.REPLAYABLE);
            case DELETE -> clear();
            case DDL ->
                show(CatalogEdit.apply(
                        requireNonNull(copy()), Arrays.copyOfRange(body, bodyOffset, bodyOffset + bodyLength)));
        }
    }

    private void replace(byte[] body, int bodyOffset, int bodyLength) {
        requireDocument(body, bodyOffset, bodyLength);
        if (Ids.isFirst(body, bodyOffset)) {
            show(body, bodyOffset, bodyLength);
        } else {
            show(Ids.putFirst(Arrays.copyOfRange(body, bodyOffset, bodyOffset + bodyLength), copy()));
        }
    }

    private void patch(byte[] body, int bodyOffset, int bodyLength, boolean replayable) {
        byte[] before = bytes();
        requireDocument(before, offset, length);
        requireDocument(body, bodyOffset, bodyLength);
        int after = diff.prepare(before, offset, body, bodyOffset, replayable);
        ambiguous |= diff.isAmbiguous();
        if (Ids.isFirst(before, offset) && diff.keepsFirstField()) {
            if (patched.length < after) {
                patched = new byte[after > MOST_KEPT_BYTES && before != patched ? after : after + after / 8];
            }
            diff.writeTo(patched);
            show(patched, 0, after);
        } else {
            byte[] logged = new byte[after];
            diff.writeTo(logged);
            show(Ids.isFirst(logged) ? logged : Ids.putFirst(logged, copy()));
        }
    }

    private void show(byte @Nullable [] document) {
        show(document, 0, document == null ? 0 : document.length);
    }

    private void show(byte @Nullable [] array, int from, int count) {
        if (array != patched) {
            clear();
        }
        bytes = array;
        offset = from;
        length = count;
    }

    private static void requireDocument(byte[] array, int from, int count) {
        if (count <= Integer.BYTES || RawDocument.int32(array, from) != count) {
            throw new IllegalArgumentException("a document has the wrong length");
        }
    }
}
