package cutline.filebuild;

import org.jspecify.annotations.Nullable;

/**
 * How far a build has come.
 *
 * @param bytesDone of {@code bytesTotal}, which is an estimate, and 0 until the store has been opened
 * @param steps grows whenever any work is done, merging and reading back included; if it stands still, so does the build
 * @param saves how often this process has saved work, which no crash can then undo
 * @param waitingFor the store's error, while a call to it keeps failing
 */
public record BuildProgress(
        long bytesDone,
        long bytesTotal,
        long steps,
        long saves,
        @Nullable String waitingFor) {
    public static final BuildProgress NONE = new BuildProgress(0, 0, 0);

    public BuildProgress(long bytesDone, long bytesTotal, long steps) {
        this(bytesDone, bytesTotal, steps, 0, null);
    }
}
