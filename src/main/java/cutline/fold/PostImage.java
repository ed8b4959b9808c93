package cutline.fold;

import static java.util.Objects.requireNonNull;

import cutline.bson.BsonOutput;
import cutline.bson.Diff;
import cutline.bson.EditedDocument;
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
 * first diff. Later diffs are applied to that copy in place. Each of those walks the document, so after a few it goes over to
 * an {@link EditedDocument}, until someone asks for the bytes.
 */
@SuppressWarnings("ReferenceEquality") // What matters of an array is which one it is.
public final class PostImage {
    private static final byte[] NOTHING = {};
    private static final int MOST_KEPT_BYTES = 256 << 10;
    /** Opening a document costs about this many walks, and a small one more, for its objects. */
    private static final int WALKS_BEFORE_EDITING = 6;

    private static final int WALKED_BYTES_BEFORE_EDITING = 32 << 10;
    /** A document whose diffs are all declined is opened in vain only once in this many. */
    private static final int WALKS_AFTER_DECLINING = 32;
    /** A walk costs little beside a diff of this share of the document. */
    private static final int LARGE_DIFF_ONE_IN = 4;

    private final Diff diff = new Diff();
    private byte[] patched = NOTHING;
    private byte @Nullable [] bytes;
    private int offset;
    private int length;
    private boolean ambiguous;
    /** If there is one, it is the document, and {@link #bytes} is out of date. */
    private @Nullable EditedDocument edited;
    /** The diffs that have walked the document since it was last whole or read. */
    private int walks;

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
        finishEdits();
        return requireNonNull(bytes);
    }

    int offset() {
        finishEdits();
        return offset;
    }

    int length() {
        finishEdits();
        return length;
    }

    /** In an array that nothing will change. One that is a whole array and not the patched one is so already. */
    public byte @Nullable [] copy() {
        finishEdits();
        return bytes == null || (bytes != patched && length == bytes.length)
                ? bytes
                : Arrays.copyOfRange(bytes, offset, offset + length);
    }

    void clear() {
        bytes = null;
        edited = null;
        walks = 0;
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
        requireDocument(body, bodyOffset, bodyLength);
        if (edited == null && isWorthEditing(bodyLength)) {
            edited = new EditedDocument(requireNonNull(bytes), offset, length);
        }
        if (edited == null) {
            walk(body, bodyOffset, replayable);
        } else if (!edited.apply(body, bodyOffset)) {
            finishEdits();
            walk(body, bodyOffset, replayable);
            walks = -WALKS_AFTER_DECLINING;
        } else if (edited.isFull()) {
            finishEdits();
            walks = WALKS_BEFORE_EDITING;
        }
    }

    private boolean isWorthEditing(int diffLength) {
        return walks >= WALKS_BEFORE_EDITING
                && (long) walks * length >= WALKED_BYTES_BEFORE_EDITING
                && diffLength < length / LARGE_DIFF_ONE_IN
                && Ids.isFirst(requireNonNull(bytes), offset);
    }

    private void finishEdits() {
        walks = 0;
        if (edited != null) {
            BsonOutput out = new BsonOutput(patched);
            edited.writeTo(out);
            edited = null;
            patched = out.array();
            show(patched, 0, out.size());
        }
    }

    private void walk(byte[] body, int bodyOffset, boolean replayable) {
        byte[] before = requireNonNull(bytes);
        requireDocument(before, offset, length);
        int after = diff.prepare(before, offset, body, bodyOffset, replayable);
        ambiguous |= diff.isAmbiguous();
        if (Ids.isFirst(before, offset) && diff.keepsFirstField()) {
            if (patched.length < after) {
                patched = new byte[after > MOST_KEPT_BYTES && before != patched ? after : after + after / 8];
            }
            diff.writeTo(patched);
            show(patched, 0, after);
            walks++;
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
