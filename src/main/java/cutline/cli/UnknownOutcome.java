package cutline.cli;

import cutline.base.Failure;

/** The command has lost sight of an operation that may be running, so it must not report that it failed. */
final class UnknownOutcome extends Failure {
    private final String id;

    UnknownOutcome(String id, String why) {
        super("the outcome of " + id + " is not known. It may be running, or have ended; ask, if need be with another"
                + " login or router: cutline wait " + id + "\n  The cause: " + why);
        this.id = id;
    }

    String id() {
        return id;
    }
}
