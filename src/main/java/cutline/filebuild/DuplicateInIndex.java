package cutline.filebuild;

import cutline.base.Failure;

/** Two documents have one key in a unique index. */
public final class DuplicateInIndex extends Failure {
    DuplicateInIndex(String message) {
        super(message);
    }
}
