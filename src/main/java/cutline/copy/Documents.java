package cutline.copy;

import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.chain.StoredForm;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Moves the store's small objects as they are, so that fields which this release does not know go along. */
final class Documents {
    private static final StoredForm<Any> FORM = StoredForm.of(Any.class);

    /** Decoding it checks the frame, whatever is inside. */
    public record Any(@Nullable Boolean none) {}

    record Document(String key, byte[] bytes) {
        void writeTo(ObjectStore copy) {
            if (!copy.create(key, bytes)) {
                throw diverged(key);
            }
        }
    }

    private Documents() {}

    static Document read(ObjectStore store, String key) {
        return store.reread(() -> {
            byte[] bytes = store.require(key);
            FORM.decode(key, bytes);
            return new Document(key, bytes);
        });
    }

    static Optional<Document> readIfSound(ObjectStore store, String key) {
        try {
            return Optional.of(read(store, key));
        } catch (Damaged | MissingObject unreadable) {
            return Optional.empty();
        }
    }

    static Refused diverged(String key) {
        return new Refused(
                "the copy's " + key + " is not from this store's history. The copy is another store's, or has"
                        + " been written to, or this store has been wiped or put back. Copy to a new prefix");
    }
}
