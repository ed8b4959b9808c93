package cutline.diff;

import cutline.bson.Ids;
import cutline.run.Key;

/**
 * What one shard must hold under a key that has changed.
 *
 * @param body the document if it is {@code wanted}, and otherwise only its id
 */
public record Repair(Key key, boolean wanted, byte[] body, Action action) {
    /** What puts right that which the shard held at the horizon. */
    public enum Action {
        NONE,
        /** It held another document with the very same id. */
        REPLACE,
        /** Deleting the id, and inserting the document if it is wanted. This works whatever the shard holds. */
        RENEW
    }

    public Repair renewed() {
        return new Repair(key, wanted, body, Action.RENEW);
    }

    public Repair cleared() {
        return new Repair(key, false, Ids.only(body), Action.RENEW);
    }
}
