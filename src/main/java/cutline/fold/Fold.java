package cutline.fold;

import cutline.base.ClusterTime;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.MergedVersions;
import cutline.run.Version;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the sorted versions of a base and its log into the documents at one time. A document is its latest whole
 * version or delete, plus the changes after that. Changes may come before any whole version, because a base is copied
 * while writes go on; a document that is still in that state at the end is an error.
 *
 * @param from the base's start; the base already accounts for what was logged up to then
 * @param time the time to fold to, inclusive
 * @param names says in an error which collection it is about
 */
public record Fold(ClusterTime from, ClusterTime time, Function<UUID, String> names) {
    public Fold(ClusterTime from, ClusterTime time) {
        this(from, time, uuid -> "collection " + uuid);
    }

    /** A document just after {@code cause}; null if that deleted it. */
    public record State(Version cause, byte @Nullable [] document) {}

    /** The documents that exist at {@code time}, with no copy made of any. */
    public FoldedDocuments read(MergedVersions versions, Corrections corrections) {
        return new FoldedDocuments(this, versions, corrections);
    }

    /** Copies of the documents that exist at {@code time}, in key order. Closing the result closes {@code sorted}. */
    public Cursor<Folded> documents(Cursor<Version> sorted) {
        FoldedDocuments documents = read(MergedVersions.of(List.of(sorted)), Corrections.NONE);
        return Cursor.until(() -> documents.next() ? documents.copy() : null, documents::close);
    }

    /** See {@link FoldedDocuments#states}. */
    public Cursor<State> states(Cursor<Version> sorted) {
        return read(MergedVersions.of(List.of(sorted)), Corrections.NONE).states();
    }

    public Unfoldable unfounded(Key key, ClusterTime changed) {
        return unfoldable(
                key,
                "it changed at " + changed.describe()
                        + ", but the store holds no whole version of it to apply that to");
    }

    /** See {@link CatalogEntry#isLost}. */
    public Unfoldable lost(UUID collection) {
        return new Unfoldable(
                Key.first(collection),
                time,
                null,
                names.apply(collection) + " cannot be restored to " + time.describe()
                        + ": an object was damaged before that backup was kept");
    }

    public Unfoldable ambiguous(Key key, ClusterTime changed) {
        return unfoldable(
                key,
                changed,
                "it repeats a field or misnumbers an array, so the oplog does not say what its update at "
                        + changed.describe() + " left. Earlier times are not affected");
    }

    public Unfoldable notUnderstood(Key key, ClusterTime changed, RuntimeException cause) {
        return unfoldable(key, "its change at " + changed.describe() + " is not understood (" + cause + ")");
    }

    /** The message shows no part of the key, which is a document's {@code _id}. */
    public Unfoldable unfoldable(Key key, String problem) {
        return unfoldable(key, null, problem);
    }

    private Unfoldable unfoldable(Key key, @Nullable ClusterTime ambiguousUpdate, String problem) {
        return new Unfoldable(
                key,
                time,
                ambiguousUpdate,
                "a document of " + names.apply(key.collection()) + " cannot be restored to " + time.describe() + ": "
                        + problem + "; run 'cutline verify', and take a full backup");
    }
}
