package cutline.restore.plan;

import cutline.archive.Archive;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.past.Reading;
import java.util.List;

/** Collections that the store cannot give back. A restore would destroy the only copy. */
public final class Unstored {
    private Unstored() {}

    /** Those that are or were excluded, as far as the log has come. */
    public static List<CollectionAt> lastLoggedIn(Archive own) {
        if (own.exclusions().read().version() == 0) {
            return List.of();
        }
        return Reading.lastLogged(own).map(ClusterAt::excluded).orElse(List.of());
    }

    /** @param encrypted live collections with Queryable Encryption, which no restore can put in place */
    public static void requireNoEncryptedIn(Scope scope, List<Name> encrypted) {
        List<String> doomed =
                encrypted.stream().filter(scope::covers).map(Name::toString).toList();
        if (!doomed.isEmpty()) {
            throw new Refused(
                    Refused.Ground.PART_TO_LEAVE_OUT,
                    "no restore could bring back " + Units.some(doomed) + ", which uses Queryable Encryption,"
                            + " so nothing could undo this; leave it out with --except, or pass --no-undo");
        }
    }

    /** @param unstored those whose documents the store lacks, as they are or were excluded */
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
