package cutline.copy;

import cutline.archive.Archive;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.copy.Documents.Document;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The outcomes that a copy lacks.
 *
 * @param awaited of backups that the copy's ledger has as undecided, and that still have all their images. New layers may need those
 * @param others which the copy's ledger must not meet, as it would take deleted images for present
 */
record NewOutcomes(List<Document> awaited, List<Document> others) {
    /** Call it before the ledger is read, so that none is of a backup whose images that ledger does not name yet. */
    static List<String> ended(Archive source) {
        return source.store().list(Archive.OUTCOMES).stream()
                .map(ObjectStore.Listed::key)
                .toList();
    }

    static NewOutcomes of(Archive source, List<String> ended, LedgerState now, Archive copy) {
        Set<String> keys = new TreeSet<>(ended);
        now.backups().forEach(backup -> keys.add(Archive.OUTCOMES + backup.id()));
        copy.store().forEachUnder(Archive.OUTCOMES, object -> keys.remove(object.key()));
        List<String> awaited = copy.ledger().read().undecided().stream()
                .filter(id -> keys.contains(Archive.OUTCOMES + id) && isWhole(now.backup(id), source.outcome(id)))
                .map(id -> Archive.OUTCOMES + id)
                .toList();
        awaited.forEach(keys::remove);
        return new NewOutcomes(read(source.store(), awaited), read(source.store(), List.copyOf(keys)));
    }

    private static boolean isWhole(Optional<Outcome> listed, Optional<Outcome> stored) {
        return listed.isPresent() && listed.equals(stored);
    }

    /** The ledger stands in for one that is damaged. */
    private static List<Document> read(ObjectStore source, List<String> keys) {
        return source.each(keys, key -> Documents.readIfSound(source, key)).stream()
                .flatMap(Optional::stream)
                .toList();
    }
}
