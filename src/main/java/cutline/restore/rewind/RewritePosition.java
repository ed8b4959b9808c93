package cutline.restore.rewind;

import cutline.base.Records;
import cutline.control.Sealing;
import cutline.restore.rewind.Rewriter.Pass;
import cutline.run.Key;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** A majority holds the work of {@code pass} through {@code lastKey}. */
public record RewritePosition(Pass pass, @Nullable Key lastKey) {
    /** As the lease has it. The operator's role reads that, and a key shows its id. With no key the pass starts again. */
    public record Saved(Pass pass, @Nullable BsonDocument sealedKey) {
        RewritePosition open(Sealing sealing) {
            return new RewritePosition(
                    pass, sealedKey == null ? null : Records.fromDocument(sealing.open(sealedKey), Key.class));
        }
    }

    Saved sealed(Sealing sealing) {
        return new Saved(pass, lastKey == null ? null : sealing.seal(Records.toDocument(lastKey)));
    }

    boolean covers(Pass other, Key key) {
        return pass == other ? lastKey != null && key.compareTo(lastKey) <= 0 : pass == Pass.PUT;
    }
}
