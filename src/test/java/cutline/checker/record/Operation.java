package cutline.checker.record;

/** A backup or restore: the command that asked for it, and the last answer about it. They may be one. */
public record Operation(Command request, Command outcome, boolean cancelSent) {
    public String id() {
        return outcome.text("id").isEmpty() ? request.text("id") : outcome.text("id");
    }

    public boolean isDone() {
        return outcome.says("done");
    }

    /** False if it was refused, or if the command could not reach the cluster. */
    public boolean began() {
        return !id().isEmpty() && !outcome.says("refused");
    }

    /** Whether a restore that is not done says that the cluster is as it was. */
    public boolean changedNothing() {
        return !began() || outcome.text("reason").contains("No live data was changed");
    }

    @Override
    public String toString() {
        return request.equals(outcome) ? request.toString() : request + ", then " + outcome;
    }
}
