package cutline.restore.rewind;

import cutline.run.Key;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * What the logs say became of one key on one shard.
 *
 * @param body the document if it is {@link Left#DOCUMENT}; otherwise its id, or nothing if the log did not give that
 */
record Change(Key key, Left left, byte[] body) {
    /** What the shard was left with. */
    enum Left {
        NOTHING,
        DOCUMENT,
        /** A document whose last change was logged as a difference. It is rewritten rather than worked out. */
        EDITED,
        /** Only another shard has changed the key. */
        UNTOUCHED
    }

    Finding wanting(byte[] document) {
        return new Finding(key, true, document, left != Left.DOCUMENT || !Arrays.equals(body, document));
    }

    /** An orphan is left to the server, which is either about to delete it or to take over its range. */
    Finding wantingNothing(byte[] id, Predicate<byte[]> owned) {
        return new Finding(key, false, id, left == Left.EDITED || (left == Left.DOCUMENT && owned.test(body)));
    }
}
