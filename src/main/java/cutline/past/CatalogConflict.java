package cutline.past;

import cutline.base.Failure;

/** The groups contradict each other about one collection. It says nothing about any other. */
final class CatalogConflict extends Failure {
    CatalogConflict(String message) {
        super(message);
    }
}
