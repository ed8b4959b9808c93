package cutline.filebuild;

/**
 * How far a build has come.
 *
 * @param bytesDone of {@code bytesTotal}, which is an estimate, and 0 until the store has been opened
 * @param steps grows whenever any work is done, merging and reading back included; if it stands still, so does the build
 */
public record BuildProgress(long bytesDone, long bytesTotal, long steps) {
    public static final BuildProgress NONE = new BuildProgress(0, 0, 0);
}
