package cutline.selfcheck;

import cutline.archive.BadHistory;
import cutline.archive.GroupView;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.fold.Fold;
import cutline.past.Comparables;
import cutline.run.Key;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** A withdrawal goes by name, so a collection that was found wrong is also withdrawn under each other name that it had. */
final class Renames {
    /** Long enough for a round of checks to come after the new image. */
    private static final Duration FOLLOWED_AFTER_MENDING = Duration.ofMinutes(30);

    private Renames() {}

    static void follow(Moment now) {
        GroupView view = now.view();
        for (Withdrawal known : now.archive().withdrawals().read()) {
            BadHistory bad = known.cause();
            if (bad != null
                    && known.only() != null
                    && bad.group().equals(view.group().id())) {
                ClusterTime end = bad.mendedAt(view).map(ClusterTime::previous).orElse(now.time());
                if (now.time().seconds() - end.seconds() < FOLLOWED_AFTER_MENDING.toSeconds()) {
                    otherNames(known.only(), now.earlier(bad.latest()), now.earlier(end))
                            .forEach(name ->
                                    now.archive().withdrawals().report(bad, name, known.reason(), known.madeAt()));
                }
            }
        }
    }

    private static List<String> otherNames(String name, Optional<Moment> found, Optional<Moment> end) {
        if (found.isEmpty() || end.isEmpty()) {
            return List.of();
        }
        List<Key> entries = found.get().state().catalog().stream()
                .filter(collection -> name.equals(ClusterCheck.scopeOf(collection)))
                .map(CatalogEntry::key)
                .sorted()
                .toList();
        return end.get().state().states(entries).toList().stream()
                .map(Fold.State::document)
                .filter(Objects::nonNull)
                .map(CatalogEntry::fromBytes)
                .filter(Comparables::isRestored)
                .map(ClusterCheck::scopeOf)
                .filter(other -> other != null && !other.equals(name))
                .distinct()
                .toList();
    }
}
