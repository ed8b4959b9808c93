package cutline.copy;

import com.google.common.collect.Streams;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.run.RunRef;
import cutline.store.MissingObject;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Tells whether one group of a store needs some objects for any time that has not been withdrawn. */
record OfferedTimes(StoreState store, GroupView group) {
    boolean needAnyOf(Set<String> objects) {
        Stream<Supplier<List<RunRef>>> logged = latestTimes()
                .filter(time -> group.coverage().baseFor(time).isPresent())
                .map(time -> () -> group.sourcesAt(time).runs().all());
        Stream<Supplier<List<RunRef>>> apart = basesApartFromTheLog()
                .filter(base -> !isWithdrawn(base.time()))
                .map(base -> () -> group.runsOf(base.manifest()));
        try {
            return Stream.concat(logged, apart)
                    .anyMatch(runs -> runs.get().stream().map(RunRef::object).anyMatch(objects::contains));
        } catch (Damaged | MissingObject manifest) {
            return true;
        }
    }

    /** A time needs all that the earlier ones of its base need, so it is enough to ask at the end of each stretch. */
    private Stream<ClusterTime> latestTimes() {
        LedgerState ledger = store.view().ledger();
        Stream<ClusterTime> ends = Streams.concat(
                        group.coverage().epochs().stream().map(Epoch::settled),
                        group.bases().stream().map(base -> base.time().previous()),
                        store.view().withdrawn().stream().map(Withdrawal::after))
                .filter(time -> !time.isBefore(ledger.floor()) && !isWithdrawn(time));
        // Later times are read from the source of a restore by files, whether or not its own is withdrawn.
        Stream<ClusterTime> sources = AwaitedBase.in(ledger).stream()
                .filter(awaited -> awaited.kind() == AwaitedBase.Kind.SOURCE)
                .map(AwaitedBase::time);
        return Stream.concat(ends, sources).distinct();
    }

    /** Those of kept backups, and those that the log is still to reach. */
    private Stream<Base> basesApartFromTheLog() {
        return Stream.concat(
                store.kept().written().stream().flatMap(backup -> backup.baseOf(group.group()).stream()),
                group.bases().stream()
                        .filter(base -> base.time().isAfter(group.log().settled())));
    }

    /** A withdrawal for damage to the log says nothing of a kept backup. */
    private boolean isWithdrawn(ClusterTime time) {
        boolean isKept = time.isBefore(store.view().ledger().floor());
        return store.view().withdrawn().stream()
                .anyMatch(each -> each.only() == null && each.contains(time) && !(isKept && each.isForDamage()));
    }
}
