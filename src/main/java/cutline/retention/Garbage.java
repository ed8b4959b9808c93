package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.Pin;
import cutline.store.ObjectStore.Listed;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Objects that nothing stored names any more, and that nothing will name again.
 *
 * @param pins the restores that were running once that was so; they may still be reading these objects
 */
public record Garbage(List<Listed> objects, List<Pin> pins) {
    /** False, with nothing deleted, while one of {@code pins} stands. */
    public boolean tryDelete(Archive archive) {
        if (isPinned(archive)) {
            return false;
        }
        archive.store().each(objects, object -> {
            archive.store().delete(object.key());
            return object;
        });
        return true;
    }

    boolean isPinned(Archive archive) {
        return !pins.isEmpty()
                && !Collections.disjoint(pins, archive.ledger().read().pins());
    }

    Garbage alsoIn(Garbage other) {
        return only(Set.copyOf(other.objects)::contains);
    }

    Garbage notIn(Garbage other) {
        return only(Predicate.not(Set.copyOf(other.objects)::contains));
    }

    private Garbage only(Predicate<Listed> wanted) {
        return new Garbage(objects.stream().filter(wanted).toList(), pins);
    }
}
