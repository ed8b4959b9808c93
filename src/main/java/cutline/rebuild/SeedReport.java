package cutline.rebuild;

/**
 * What the agent beside one empty member says, every few seconds.
 *
 * @param text what it is doing, or why it has failed
 */
public record SeedReport(String host, Stage stage, String text, long bytesDone, long bytesTotal) {
    public enum Stage {
        WAITING,
        BUILDING,
        /** It has the collections' files, and needs nothing more from the others. */
        FINISHING,
        /** Its data folder is complete and on disk, beside the empty one. It reads the files again while it waits. */
        COMPLETE,
        /** It has also read every block back. */
        READY,
        FAILED,
        REFUSED;

        boolean hasGivenUp() {
            return this == FAILED || this == REFUSED;
        }

        boolean hasFolder() {
            return this == COMPLETE || this == READY;
        }
    }

    public SeedReport(String host, Stage stage, String text) {
        this(host, stage, text, 0, 0);
    }
}
