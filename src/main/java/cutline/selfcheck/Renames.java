package cutline.selfcheck;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.KeptBackup;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.fold.CatalogEntry;
import cutline.fold.Fold;
import cutline.fold.Unfoldable;
import cutline.past.Comparables;
import cutline.past.GroupAt;
import cutline.run.Key;
import cutline.store.MissingObject;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A withdrawal goes by name, so a collection that was found wrong is also withdrawn under each other name that it had. */
public record Renames(Archive archive, Group group) {
    private static final Logger LOG = LoggerFactory.getLogger(Renames.class);

    /** Long enough for a round of checks to come after the new image. */
    private static final Duration FOLLOWED_AFTER_MENDING = Duration.ofMinutes(30);

    /** As {@link cutline.archive.Withdrawals#report}, under every name that the collection has had so far. */
    boolean report(BadHistory bad, CatalogEntry collection, String reason, Instant now) {
        String present = ClusterCheck.scopeOf(collection);
        if (present == null) {
            return archive.withdrawals().report(bad, null, reason, now);
        }
        Set<String> names = new LinkedHashSet<>(List.of(present));
        names.addAll(namesOf(List.of(collection.key()), bad, view()));
        return archive.withdrawals().reportUnder(names, bad, Withdrawal.Ground.OTHER, reason, now);
    }

    /** Adds the names that the group's findings lack, such as those of later renames. */
    public void follow() {
        Supplier<GroupView> view = Suppliers.memoize(this::view);
        for (Withdrawal known : archive.withdrawals().read()) {
            BadHistory bad = known.cause();
            if (bad != null && known.only() != null && bad.group().equals(group.id()) && isRecent(bad, view.get())) {
                Set<String> names = namesOf(entriesNamed(known.only(), bad, view.get()), bad, view.get());
                archive.withdrawals().reportUnder(names, bad, known.ground(), known.reason(), known.madeAt());
            }
        }
    }

    private GroupView view() {
        return archive.group(group, archive.contents());
    }

    private static boolean isRecent(BadHistory bad, GroupView view) {
        return view.log().settled().seconds() - endOf(bad, view).seconds() < FOLLOWED_AFTER_MENDING.toSeconds();
    }

    private static ClusterTime endOf(BadHistory bad, GroupView view) {
        return bad.mendedAt(view)
                .map(ClusterTime::previous)
                .orElse(ClusterTime.MAX)
                .min(view.log().settled());
    }

    private List<Key> entriesNamed(String name, BadHistory bad, GroupView view) {
        return readAt(
                bad.latest(),
                view,
                state -> state.catalog().stream()
                        .filter(collection -> name.equals(ClusterCheck.scopeOf(collection)))
                        .map(CatalogEntry::key)
                        .sorted()
                        .toList());
    }

    private Set<String> namesOf(List<Key> entries, BadHistory bad, GroupView view) {
        return lastTimeOfEachBase(bad, view)
                .filter(_ -> !entries.isEmpty())
                .flatMap(time ->
                        readAt(time, view, state -> state.states(entries).toList()).stream())
                .map(Fold.State::document)
                .filter(Objects::nonNull)
                .map(CatalogEntry::fromBytes)
                .filter(Comparables::isRestored)
                .map(ClusterCheck::scopeOf)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** A fold shows the names only back to its own base. */
    private Stream<ClusterTime> lastTimeOfEachBase(BadHistory bad, GroupView view) {
        ClusterTime end = endOf(bad, view);
        return Streams.concat(
                        archive.keptBackups().read().written().stream().map(KeptBackup::time),
                        view.succession().stream().map(base -> base.time().previous()),
                        view.coverage().epochs().stream().map(Epoch::settled))
                .filter(time -> time.isAfter(bad.after()) && !time.isAfter(end))
                .distinct();
    }

    /** Damage at one time must not hold a finding back. Nobody else can read that catalog either, and the next round tries again. */
    private <T> List<T> readAt(ClusterTime time, GroupView view, Function<GroupAt, List<T>> reading) {
        if (view.keptBaseAt(time).or(() -> view.coverage().baseFor(time)).isEmpty()) {
            return List.of();
        }
        try {
            return reading.apply(new GroupAt(archive.store(), view.sourcesAt(time)));
        } catch (Damaged | MissingObject | Unfoldable | Refused unreadable) {
            LOG.info(
                    "the names in {} at {} cannot be read: {}", group.name(), time.describe(), unreadable.getMessage());
            return List.of();
        }
    }
}
