package cutline.archive;

import cutline.base.Damaged;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEdit;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import cutline.store.MissingObject;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A finding goes by name, and the self-check records a wrong collection's new name only at its next round. Until then a reader has to
 * find that name in the log.
 */
final class LaterNames {
    private LaterNames() {}

    /** The {@code stored} withdrawals, and each finding once more for every such name. */
    static List<Withdrawal> addedTo(List<Withdrawal> stored, ArchiveView view) {
        return Stream.concat(stored.stream(), stored.stream().flatMap(each -> unrecorded(each, stored, view)))
                .distinct()
                .toList();
    }

    private static Stream<Withdrawal> unrecorded(Withdrawal known, List<Withdrawal> stored, ArchiveView view) {
        BadHistory bad = known.cause();
        if (bad == null || known.only() == null || known.isForDamage()) {
            return Stream.empty();
        }
        return view.group(bad.group()).stream()
                .flatMap(group -> namesIn(group, Withdrawals.ended(known, view), new RunReader(view.store())).stream())
                .map(name -> new Withdrawal(
                        known.after(), known.through(), name, known.reason(), known.madeAt(), bad, known.ground()))
                .filter(renamed -> !Withdrawals.isKnown(renamed, bad, stored));
    }

    private static Set<String> namesIn(GroupView group, Withdrawal ended, RunReader reader) {
        Set<String> names = new TreeSet<>();
        Set<Key> madeSince = new HashSet<>();
        Set<Key> wrong = new HashSet<>();
        KeyRange catalog = KeyRange.of(Key.CATALOG);
        try (Cursor<Version> changes = reader.scan(
                        group.logRuns(ended.lastKnownBad(), ended.through()).in(catalog), catalog)
                .filter(change -> change.time().isAfter(ended.lastKnownBad())
                        && !change.time().isAfter(ended.through()))) {
            changes.forEachRemaining(change -> {
                if (change.kind() == Version.Kind.INSERT) {
                    madeSince.add(change.key());
                } else if (CatalogEdit.isRename(change) && !madeSince.contains(change.key())) {
                    if (Objects.equals(scopeIn(change, "renameCollection").orElse(null), ended.only())) {
                        wrong.add(change.key());
                    }
                    scopeIn(change, "to")
                            .filter(_ -> wrong.contains(change.key()))
                            .ifPresent(names::add);
                }
            });
            return names;
        } catch (Damaged | MissingObject unreadable) {
            // Whoever needs that part of the catalog fails on it too. A reader of other times must not.
            return names;
        }
    }

    /** Empty for a working name, such as a restore gives to what it replaces. */
    private static Optional<String> scopeIn(Version rename, String field) {
        return Optional.ofNullable(Withdrawal.scopeFor(
                        RawDocument.of(rename.body()).require(field).string()))
                .filter(scope -> scope.contains("."));
    }
}
