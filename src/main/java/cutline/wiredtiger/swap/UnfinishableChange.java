package cutline.wiredtiger.swap;

import cutline.base.Failure;
import java.nio.file.Path;

/** The barrier is up, and a file that the change needs is gone. The server can never start on these files. */
public final class UnfinishableChange extends Failure {
    public UnfinishableChange(Path missing) {
        super("a swap of its files was interrupted and cannot be finished, because " + missing + " is gone");
    }
}
