package cutline.log;

import cutline.base.Failure;

/** The log cannot go on from where it stopped, so its epoch ends. */
final class Gap extends Failure {
    private final boolean mayBeFilled;

    Gap(String reason) {
        this(reason, false);
    }

    /** @param mayBeFilled whether a member that is away might still have the entries */
    Gap(String reason, boolean mayBeFilled) {
        super(reason);
        this.mayBeFilled = mayBeFilled;
    }

    boolean mayBeFilled() {
        return mayBeFilled;
    }
}
