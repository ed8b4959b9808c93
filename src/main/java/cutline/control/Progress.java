package cutline.control;

/**
 * What a holder reports of its work.
 *
 * @param bytesRead by all of this lease's holders together, so work that was redone counts again
 * @param note what the holder is doing or waiting for
 */
public record Progress(long bytesDone, long bytesTotal, long bytesRead, String note) {
    public static final Progress NONE = new Progress(0, 0, 0, "");
}
