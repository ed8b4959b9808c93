package cutline.base;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.bson.BSONException;

/** Tells an exception that shows a mistake in Cutline from one that says what a server, a store or a disk did. */
public final class Defects {
    private Defects() {}

    public static boolean isOne(RuntimeException thrown) {
        return (thrown.getClass().getPackageName().startsWith("java.") || thrown instanceof BSONException)
                && Throwables.getCausalChain(thrown).stream()
                        .noneMatch(cause -> cause instanceof IOException || cause instanceof CancellationException);
    }

    /** Its kind and place. Its message could quote a document. */
    public static String describe(RuntimeException defect) {
        return "a bug in Cutline (" + defect.getClass().getSimpleName()
                + Stream.of(defect.getStackTrace())
                        .filter(frame -> frame.getClassName().startsWith("cutline."))
                        .findFirst()
                        .map(frame -> " at " + frame.getFileName() + ":" + frame.getLineNumber())
                        .orElse("")
                + ")";
    }
}
