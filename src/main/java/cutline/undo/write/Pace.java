package cutline.undo.write;

/** How hard an undo presses on each shard. A client that writes a document of an open batch waits for its commit. */
public enum Pace {
    GENTLE(100, 2),
    FULL(500, 8);

    private final int documents;
    private final int lanes;

    Pace(int documents, int lanes) {
        this.documents = documents;
        this.lanes = lanes;
    }

    /** In one transaction. */
    public int documents() {
        return documents;
    }

    /** How many transactions one worker runs at once. */
    public int lanes() {
        return lanes;
    }
}
