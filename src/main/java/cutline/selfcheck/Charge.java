package cutline.selfcheck;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.KeptBackup;
import cutline.archive.LedgerState;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.run.RunRef;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What one group's compactor checks in the store: that group's history and kept backups. The leading group also has those of
 * the shards that have been removed, which have no compactor.
 */
record Charge(Archive archive, GroupView own, List<GroupView> removed, Clock clock) {
    static Charge of(Archive archive, Group group, Clock clock) {
        LedgerState ledger = archive.contents();
        GroupView own = archive.group(group, ledger);
        List<Group> removed = ledger.groups().stream()
                .filter(other -> group.leads() && !other.leads() && mayBeRemoved(other, own, ledger))
                .toList();
        return new Charge(archive, own, archive.store().each(removed, each -> archive.group(each, ledger)), clock);
    }

    /** Lists the objects. Returns a line about each loss that was not known. */
    List<String> missing() {
        return groups().map(GroupView::group)
                .flatMap(group -> Stream.concat(
                        new DamageSearch(archive, group, clock).missing().stream(),
                        new KeptBaseSearch(archive, group, clock).missing().stream()))
                .toList();
    }

    /** The same for an object that a reader has found missing or damaged. */
    List<String> followUp(String object) {
        return groups().map(GroupView::group)
                .filter(group -> group.equals(own.group()) || object.startsWith(Archive.groupFolder(group.id()) + "/"))
                .flatMap(group -> Stream.concat(
                        new DamageSearch(archive, group, clock).among(Set.of(object)).stream(),
                        new KeptBaseSearch(archive, group, clock).among(Set.of(object)).stream()))
                .toList();
    }

    /** In order of their manifests' keys. {@code keptBackups} chooses among those by their times. */
    List<Dependency> toRead(Predicate<ClusterTime> keptBackups) {
        List<KeptBackup> kept = archive.keptBackups().read().written();
        return groups().flatMap(view -> Stream.concat(
                        Dependency.of(view, view.bases()).stream(),
                        kept.stream()
                                .filter(backup -> keptBackups.test(backup.time()))
                                .flatMap(backup -> backup.baseOf(view.group()).stream())
                                .map(Dependency::of)))
                .sorted(Comparator.comparing(Dependency::manifest))
                .toList();
    }

    /** The end of a removed shard's log, which nobody will merge. */
    List<RunRef> slicesToRead() {
        return removed.stream().flatMap(view -> view.unmergedSlices().stream()).toList();
    }

    private Stream<GroupView> groups() {
        return Stream.concat(Stream.of(own), removed.stream());
    }

    /** Of two replica sets that have had one name, either may be today's. */
    private static boolean mayBeRemoved(Group shard, GroupView leader, LedgerState ledger) {
        return !leader.log().hasAsShard(shard)
                || ledger.groups().stream()
                        .anyMatch(other -> !other.equals(shard) && other.shard().equals(shard.shard()));
    }
}
