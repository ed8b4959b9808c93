package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.Pin;
import cutline.store.ObjectStore.Listed;
import java.util.Collections;
import java.util.List;

/**
 * Objects that nothing stored names any more, and that nothing will name again.
 *
 * @param pins the restores that were running once that was so; they may still be reading these objects
 */
public record Garbage(List<Listed> objects, List<Pin> pins) {
    /** False, with nothing deleted, while one of {@code pins} stands. */
    public boolean tryDelete(Archive archive) {
        if (!pins.isEmpty()
                && !Collections.disjoint(pins, archive.ledger().read().pins())) {
            return false;
        }
        archive.store().each(objects, object -> {
            archive.store().delete(object.key());
            return object;
        });
        return true;
    }
}
