package cutline.diff;

import cutline.bson.Ids;
import cutline.diff.Repair.Action;
import cutline.run.Key;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * What the logs say became of one key on one shard.
 *
 * @param body the document if it is {@link Left#DOCUMENT}; otherwise its id, or nothing if the log did not give that
 * @param beginsWithInsert whether the first of the shard's own versions is an insert
 */
record KeyChange(Key key, Left left, byte[] body, boolean beginsWithInsert) {
    /** What the shard was left with. */
    enum Left {
        NOTHING,
        DOCUMENT,
        /** A document whose last change was logged as a difference. It is rewritten rather than worked out. */
        EDITED,
        /** Only another shard has changed the key. */
        UNTOUCHED
    }

    KeyChange leaving(Left other, byte[] id) {
        return new KeyChange(key, other, id, beginsWithInsert);
    }

    Repair wanting(byte[] document) {
        return new Repair(key, true, document, actionFor(document));
    }

    /** An orphan is left to the server, which is either about to delete it or to take over its range. */
    Repair wantingNothing(byte[] id, Predicate<byte[]> owned) {
        boolean wrong = left == Left.EDITED || (left == Left.DOCUMENT && owned.test(body));
        return new Repair(key, false, id, wrong ? Action.RENEW : Action.NONE);
    }

    /** Ids of different types can have one key, as 1 and 1.0 do. */
    private Action actionFor(byte[] document) {
        if (left == Left.DOCUMENT && Arrays.equals(body, document)) {
            return Action.NONE;
        }
        boolean held = left == Left.DOCUMENT || left == Left.EDITED;
        return held && Ids.isFirst(document) && (body.length == 0 || Arrays.equals(Ids.only(body), Ids.only(document)))
                ? Action.REPLACE
                : Action.RENEW;
    }
}
