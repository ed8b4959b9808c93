package cutline.job;

import cutline.base.Failure;

/** Attempt after attempt has failed, though each error looked passing. The message names the last. */
public final class NoProgress extends Failure {
    public NoProgress(String message) {
        super(message);
    }
}
