package cutline.fold;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.run.Key;

/** Stored objects that are sound, and do not add up to the document or catalog entry at {@code key}. */
public final class Unfoldable extends Failure {
    private final Key key;
    private final ClusterTime time;

    public Unfoldable(Key key, ClusterTime time, String message) {
        super(message);
        this.key = key;
        this.time = time;
    }

    public Key key() {
        return key;
    }

    /** The time that was being folded to. */
    public ClusterTime time() {
        return time;
    }
}
