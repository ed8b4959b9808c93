package cutline.log;

import cutline.base.Failure;

/** The log cannot go on from where it stopped, so its epoch ends. */
final class Gap extends Failure {
    Gap(String reason) {
        super(reason);
    }
}
