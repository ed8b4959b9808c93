package cutline.copy;

import cutline.base.Damaged;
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

    record Document(String key, byte[] bytes) {}

    private Documents() {}

    static Document read(ObjectStore store, String key) {
        return store.reread(() -> {
            byte[] bytes = store.require(key);
            check(key, bytes);
            return new Document(key, bytes);
        });
    }

    /** Throws {@link Damaged} if any byte has changed. */
    static void check(String key, byte[] bytes) {
        FORM.decode(key, bytes);
    }

    static Optional<Document> readIfSound(ObjectStore store, String key) {
        try {
            return Optional.of(read(store, key));
        } catch (Damaged | MissingObject unreadable) {
            return Optional.empty();
        }
    }
}
