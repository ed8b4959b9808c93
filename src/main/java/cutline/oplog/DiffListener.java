package cutline.oplog;

import cutline.bson.RawDocument;
import cutline.run.Version;

/**
 * Hears of each diff that a decoder emits, with what a version lacks for asking the server about its document. All versions of the
 * diff's entry have been emitted by then.
 */
@FunctionalInterface
public interface DiffListener {
    DiffListener NONE = (_, _, _) -> {};

    /** @param target holds the document's {@code _id} */
    void accept(Version diff, String namespace, RawDocument target);
}
