package cutline.restore.plan;

import cutline.base.Refused;
import cutline.base.Units;
import cutline.past.CollectionAt;
import cutline.past.Name;
import java.util.List;

/** Collections whose documents the store lacks, as they are or were excluded. A restore would destroy the only copy. */
public final class Unstored {
    private Unstored() {}

    public static void requireNoneIn(Scope scope, List<CollectionAt> unstored) {
        List<String> doomed = unstored.stream()
                .map(collection -> new Name(collection.db(), collection.name()))
                .filter(scope::covers)
                .map(name -> name.visible().toString())
                .toList();
        if (!doomed.isEmpty()) {
            throw new Refused(
                    "the store lacks " + Units.some(doomed) + ", which was excluded from the backups and has"
                            + " not been copied since, so nothing could undo this; run 'cutline backup' first, or pass --no-undo");
        }
    }
}
