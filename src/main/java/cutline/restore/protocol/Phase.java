package cutline.restore.protocol;

import cutline.work.WorkKind;

/** How far a restore has come. It only moves down this list, but for {@link #BLOCKING}, which can go back one step. */
public enum Phase {
    /** Work beside the live data, while clients carry on. */
    PREPARING,
    /** Writes are blocked, if the route blocks them, and the plan is being frozen. */
    BLOCKING,
    /** Live data is changing. From here on the restore cannot be cancelled. */
    CHANGING,
    /** Staging collections are taking their real names. */
    SWITCHING,
    /** The outcome is decided, and what is left is to unblock and tidy. */
    DECIDED,
    /** What is left is to report the outcome. */
    ENDED,
    /** An agent has looked once more for anything that a replaced holder left behind. */
    SWEPT;

    public boolean changesLiveData() {
        return this == CHANGING || this == SWITCHING;
    }

    WorkKind work() {
        return switch (this) {
            case PREPARING -> WorkKind.STAGING;
            case BLOCKING -> WorkKind.BLOCKING;
            case CHANGING -> WorkKind.CHANGING;
            case SWITCHING -> WorkKind.SWITCHING;
            case DECIDED, ENDED, SWEPT -> WorkKind.TIDYING;
        };
    }

    public boolean isDecided() {
        return compareTo(DECIDED) >= 0;
    }
}
