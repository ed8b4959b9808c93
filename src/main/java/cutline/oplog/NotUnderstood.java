package cutline.oplog;

import cutline.base.ClusterTime;
import cutline.base.Failure;

/** An oplog entry whose effect is unknown. The log cannot pass it, so the group needs a new image. */
public final class NotUnderstood extends Failure {

    NotUnderstood(ClusterTime time, String problem) {
        super("the oplog entry at " + time.describe() + " is not understood: " + problem);
    }
}
