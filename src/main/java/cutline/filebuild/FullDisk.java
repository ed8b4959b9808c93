package cutline.filebuild;

import com.google.common.base.Throwables;
import cutline.base.Failure;
import cutline.base.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The build ran out of disk, or came near it, and has deleted its files. */
final class FullDisk extends Failure {
    static final String NO_SPACE = "No space left on device";

    /** Java does not give the error's number. */
    private static final Pattern FULL = Pattern.compile(NO_SPACE + "|Dis[ck] quota exceeded");

    FullDisk(Path folder, long bytesHeld, BuildProgress progress) {
        super("the disk that holds " + folder + " filled up after " + Units.bytes(bytesHeld) + " of files, for "
                + Units.bytes(progress.bytesDone()) + " of about " + Units.bytes(progress.bytesTotal())
                + " to read. Those files have been deleted. Make more room there, and restore again");
    }

    static boolean explains(Throwable thrown) {
        return Throwables.getCausalChain(thrown).stream()
                .anyMatch(cause -> cause instanceof IOException
                        && FULL.matcher(String.valueOf(cause.getMessage())).find());
    }
}
