package cutline.control;

import org.jspecify.annotations.Nullable;

/**
 * What a holder reports of its work.
 *
 * @param bytesRead by all of this lease's holders together, so work that was redone counts again
 * @param note what the holder is doing or waiting for
 * @param holdup null unless the holder waits for a member
 */
public record Progress(
        long bytesDone,
        long bytesTotal,
        long bytesRead,
        String note,
        @Nullable Holdup holdup) {
    public static final Progress NONE = new Progress(0, 0, 0, "");

    public Progress(long bytesDone, long bytesTotal, long bytesRead, String note) {
        this(bytesDone, bytesTotal, bytesRead, note, null);
    }
}
