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

    @Override
    public String toString() {
        return request.equals(outcome) ? request.toString() : request + ", then " + outcome;
    }
}
