package cutline.standby.protocol;

import cutline.base.Failure;

/** The standby cannot follow any further unless the operator does or allows something. It pauses with this reason. */
public final class Obstacle extends Failure {
    public Obstacle(String reason) {
        super(reason);
    }
}
