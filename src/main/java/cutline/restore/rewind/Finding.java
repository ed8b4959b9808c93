package cutline.restore.rewind;

import cutline.bson.Ids;
import cutline.run.Key;

/**
 * What one shard must hold under a key that has changed.
 *
 * @param body the document if it is {@code wanted}, and otherwise only its id
 */
record Finding(Key key, boolean wanted, byte[] body, Remedy remedy) {
    /** What puts right that which the shard held at the horizon. */
    enum Remedy {
        NONE,
        /** It held another document with the very same id. */
        REPLACE,
        /** Deleting the id, and inserting the document if it is wanted. This works whatever the shard holds. */
        RENEW
    }

    Finding renewed() {
        return new Finding(key, wanted, body, Remedy.RENEW);
    }

    Finding cleared() {
        return new Finding(key, false, Ids.only(body), Remedy.RENEW);
    }
}
