package cutline.restore.files;

import cutline.base.Failure;

/** A group cannot have its collections by files, for a reason that need not stop a load. */
final class FilesNotTaken extends Failure {
    FilesNotTaken(String reason) {
        super(reason);
    }
}
