package cutline.checker.record;

/** A document's {@code history}, between two runs of {@code list}. */
public record Biography(Key key, Command listBefore, Command history, Command listAfter) {
    @Override
    public String toString() {
        return "history of " + key + " at " + history.started();
    }
}
