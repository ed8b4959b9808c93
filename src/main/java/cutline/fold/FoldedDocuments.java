package cutline.fold;

import static java.util.Objects.requireNonNull;

import cutline.base.ClusterTime;
import cutline.bson.BsonOutput;
import cutline.bson.Ids;
import cutline.bson.SortKey;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.MergedVersions;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Fold} under way. It shows one document at a time, in key order, in arrays that it uses again for the next.
 * Closing it closes its versions.
 */
public final class FoldedDocuments implements AutoCloseable {
    private static final int USUAL_ID_BYTES = 64;
    private static final int EMPTY_DOCUMENT_BYTES = 5;

    private final Fold fold;
    private final MergedVersions versions;
    private final Corrections corrections;
    private final long from;
    private final long time;
    private final PostImage document = new PostImage();
    private BsonOutput id = new BsonOutput(USUAL_ID_BYTES);

    private boolean inCatalog;
    private boolean collectionCounts;
    private long collectionStart;

    /** The two halves of the document's {@link Position}. */
    private long place;

    private long ordinal;
    private boolean sawInsert;
    /** A change that had nothing to apply to, and that no whole version or delete has followed. */
    private @Nullable Kind unfounded;

    private long unfoundedAt;
    /** The time of the diff from which the document is {@linkplain PostImage#isAmbiguous in doubt}, if it is. */
    private long ambiguousAt;

    FoldedDocuments(Fold fold, MergedVersions versions, Corrections corrections) {
        this.fold = fold;
        this.versions = versions;
        this.corrections = corrections;
        this.from = fold.from().value();
        this.time = fold.time().value();
    }

    /** Moves to the next document that exists at the fold's time. */
    public boolean next() {
        while (nextKey()) {
            while (applyNext()) {}
            if (document.exists()) {
                return true;
            }
        }
        return false;
    }

    /** The array in which the document lies. It must not be changed. */
    public byte[] bytes() {
        return document.bytes();
    }

    public int offset() {
        return document.offset();
    }

    public int length() {
        return document.length();
    }

    public Key key() {
        return versions.key();
    }

    public Folded copy() {
        byte[] copy = requireNonNull(document.copy());
        document.clear();
        return new Folded(versions.key(), copy, new Position(place, ordinal));
    }

    /**
     * As {@link #next}, but it fails on a document whose {@code _id} does not give its key. Left to pass, that would be taken
     * for an orphan, or be given a new id by the server.
     */
    public boolean nextChecked() {
        boolean found = next();
        if (found && !inCatalog) {
            requireIdOfKey();
        }
        return found;
    }

    private void requireIdOfKey() {
        id.clear();
        if (length() <= Integer.BYTES || !SortKey.writeId(bytes(), offset(), id)) {
            throw fold.unfoldable(versions.key(), "the store has lost its _id, or the place of that field");
        }
        if (!versions.hasId(id.array(), id.size())) {
            throw fold.unfoldable(versions.key(), "its _id is not the one that it is stored under");
        }
        if (id.size() > Key.MOST_KEPT_BYTES) {
            id = new BsonOutput(USUAL_ID_BYTES);
        }
    }

    @Override
    public void close() {
        versions.close();
    }

    /** Instead of the documents: every state that can be known, by key and then oldest first. An image may repeat one. */
    public Cursor<Fold.State> states() {
        return Cursor.until(this::nextState, this::close);
    }

    private Fold.@Nullable State nextState() {
        do {
            while (applyNext()) {
                if (unfounded == null && !document.isAmbiguous() && !isInBase()) {
                    if (document.exists() && length() == EMPTY_DOCUMENT_BYTES) {
                        requireIdOfKey(); // An image that could not be mended.
                    }
                    Version cause = versions.version();
                    return new Fold.State(cause, document.copy());
                }
            }
        } while (nextKey());
        return null;
    }

    private boolean nextKey() {
        document.clear();
        place = Position.NONE.place();
        ordinal = Position.NONE.ordinal();
        sawInsert = false;
        unfounded = null;
        if (!versions.nextKey()) {
            return false;
        }
        if (versions.startsCollection()) {
            inCatalog = versions.key().collection().equals(Key.CATALOG);
            Optional<ClusterTime> start = corrections.startOf(versions.key().collection());
            collectionCounts = start.isPresent();
            collectionStart = start.orElse(ClusterTime.MIN).value();
        }
        return true;
    }

    /** Applies the key's next version that counts. False after its last, by when the document must be known. */
    private boolean applyNext() {
        while (collectionCounts && versions.nextVersion()) {
            // An insert that the base accounts for is let through, as it may say where the document stands.
            if (Long.compareUnsigned(versions.time(), time) <= 0
                    && Long.compareUnsigned(versions.time(), collectionStart) >= 0
                    && (versions.kind() == Kind.INSERT || !isInBase())) {
                apply(versions.kind());
                return true;
            }
        }
        // A collection that was made on a standalone member is in no oplog, and its later DDL must not stop the others.
        if (unfounded != null && unfounded != Kind.DDL) {
            throw fold.unfounded(versions.key(), new ClusterTime(unfoundedAt));
        }
        if (document.exists() && document.isAmbiguous()) {
            throw fold.ambiguous(versions.key(), new ClusterTime(ambiguousAt));
        }
        return false;
    }

    /** An insert without a body only gives the position of the image after it, which may be a fill's. */
    private boolean isInBase() {
        return (versions.kind() != Kind.IMAGE && Long.compareUnsigned(versions.time(), from) <= 0)
                || (versions.kind() == Kind.INSERT && versions.bodyLength() == 0);
    }

    private void apply(Kind kind) {
        switch (kind) {
            case IMAGE -> {
                // A compacted image has its insert's time, and the insert just before it has the ordinal too.
                if (!sawInsert && place != versions.ordinal()) {
                    place = versions.ordinal();
                    ordinal = Position.NO_ORDINAL;
                }
                if (versions.bodyLength() <= Integer.BYTES || Ids.isFirst(versions.body(), versions.bodyOffset())) {
                    advance(kind);
                } else {
                    byte[] mended = corrections.mended(versions.version());
                    advance(kind, mended, 0, mended.length);
                }
            }
            case INSERT -> {
                place = versions.time();
                ordinal = versions.ordinal();
                if (!isInBase()) {
                    sawInsert = true;
                    advance(kind);
                }
            }
            case REPLACE -> advance(kind);
            case DELETE -> {
                sawInsert = false;
                advance(kind);
            }
            case DIFF, DDL -> {
                if (document.exists()) {
                    advance(kind);
                } else {
                    unfounded = kind;
                    unfoundedAt = versions.time();
                }
            }
        }
    }

    private void advance(Kind kind) {
        advance(kind, versions.body(), versions.bodyOffset(), versions.bodyLength());
        versions.holdBody();
    }

    private void advance(Kind kind, byte[] body, int offset, int length) {
        if (!document.isAmbiguous()) {
            ambiguousAt = versions.time();
        }
        try {
            document.apply(kind, versions.ordinal(), body, offset, length);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw fold.notUnderstood(versions.key(), new ClusterTime(versions.time()), e);
        }
        unfounded = null;
    }
}
