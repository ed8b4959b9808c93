package cutline.restore.files;

import cutline.base.Failure;

/** A group cannot have its collections by files, for a reason that need not stop a load. */
public final class FilesNotTaken extends Failure {
    public FilesNotTaken(String reason) {
        super(reason);
    }
}
