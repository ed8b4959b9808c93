package cutline.filebuild;

import org.jspecify.annotations.Nullable;

/**
 * How far a build has come.
 *
 * @param bytesDone of {@code bytesTotal}, which is an estimate, and 0 until the store has been opened
 * @param steps grows whenever any work is done, merging and reading back included; if it stands still, so does the build
 * @param saves how often this process has saved work, which no crash can then undo
 * @param waitingFor the store's error, while a call to it keeps failing
 * @param documentShare of the stored bytes so far, that have come to documents. The rest were changes, or superseded
 * @param mergedShare of the entries that its latest batch has to merge
 */
public record BuildProgress(
        long bytesDone,
        long bytesTotal,
        long steps,
        long saves,
        @Nullable String waitingFor,
        double documentShare,
        double mergedShare) {
    public static final BuildProgress NONE = new BuildProgress(0, 0, 0);

    public BuildProgress(long bytesDone, long bytesTotal, long steps) {
        this(bytesDone, bytesTotal, steps, 0, null);
    }

    public BuildProgress(long bytesDone, long bytesTotal, long steps, long saves, @Nullable String waitingFor) {
        this(bytesDone, bytesTotal, steps, saves, waitingFor, 1, 0);
    }

    /** For a person, who knows the size of the data and not that of its log. */
    public BuildProgress inDocumentBytes() {
        return new BuildProgress(
                (long) Math.ceil(documentShare * bytesDone),
                (long) Math.ceil(documentShare * bytesTotal),
                steps,
                0,
                null,
                1,
                mergedShare);
    }
}
