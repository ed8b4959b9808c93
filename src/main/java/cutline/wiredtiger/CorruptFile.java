package cutline.wiredtiger;

import cutline.base.Failure;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A table file that is damaged, differs from what was written, or has a format that this release does not know. */
public final class CorruptFile extends Failure {
    CorruptFile(Path file, String problem, @Nullable Throwable cause) {
        super("cannot read table file " + file + ": " + problem, cause);
    }
}
