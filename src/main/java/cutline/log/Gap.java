package cutline.log;

import cutline.base.Failure;

/** The log cannot go on from where it stopped, so its epoch ends. */
final class Gap extends Failure {
    private final boolean mayBeFilled;
    private final boolean isRemoval;

    Gap(String reason) {
        this(reason, false);
    }

    /** @param mayBeFilled whether a member that is away might still have the entries */
    Gap(String reason, boolean mayBeFilled) {
        this(reason, mayBeFilled, false);
    }

    private Gap(String reason, boolean mayBeFilled, boolean isRemoval) {
        super(reason);
        this.mayBeFilled = mayBeFilled;
        this.isRemoval = isRemoval;
    }

    static Gap ofRemoval() {
        return new Gap("the shard was removed from the cluster", false, true);
    }

    boolean isRemoval() {
        return isRemoval;
    }

    boolean mayBeFilled() {
        return mayBeFilled;
    }
}
