package cutline.copy;

import com.google.common.collect.Sets;
import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.RowCopies;
import cutline.copy.Documents.Document;
import cutline.owner.CopyFence;
import cutline.owner.Publication;
import cutline.owner.StoredSettings;
import cutline.retention.DeletePace;
import cutline.retention.Garbage;
import cutline.store.MissingObject;
import cutline.store.StoreCheck;
import cutline.store.StoreUnavailable;
import cutline.store.Stores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Brings a copy up to date with its source, which it only reads. It takes no lock, and the {@link CopyFence}
 * decides between it, other runs, and a cluster that moves to the copy.
 *
 * <p>A pass takes one {@link StoreState} of the source and copies the slots that it names. If compaction has removed some
 * meanwhile, a new pass follows, with less to do. Only a whole pass is published, and in an order that leaves the copy
 * restorable after each write: see {@link #publication}.
 */
public final class StoreCopy {
    private static final int GROUPS_AT_ONCE = 8;
    private static final int MOST_PASSES = 100;

    private final Archive source;
    private final Archive copy;
    private final CopyFence fence;
    private final Watcher watcher;

    /** Whoever runs the copy. */
    public interface Watcher {
        void progress(long bytesDone, long bytesFound);

        void warn(String message);

        /** Every time in the copy has expired in the source. Throw to keep them. */
        void beforeReplacing(ClusterTime copyEnd, ClusterTime sourceFloor);
    }

    /** Counts the runs and manifests that were copied, and the runs' bytes. */
    public record Copied(long objects, long bytes) {}

    public StoreCopy(Archive source, Archive copy, Watcher watcher) {
        this.source = source;
        this.copy = copy;
        this.fence = new CopyFence(copy.store());
        this.watcher = watcher;
    }

    public Copied run() {
        try (Transfers transfers = new Transfers(source.store(), copy.store(), watcher::progress)) {
            Set<String> unreadableBefore = Set.of();
            for (int pass = 0; pass < MOST_PASSES; pass++) {
                CopyFence.State began = fence.begin();
                StoreState copied = StoreState.of(copy);
                List<String> ended = NewOutcomes.ended(source);
                StoreState now = StoreState.of(source);
                check(now, copied);
                if (!fence.isCopy()) {
                    StoreCheck.requireApart(copy.store(), source.store());
                }
                claimSlots(now, copied);
                source.erasures().copyTo(copy.erasures());
                RowCopies.allIn(source.store()).forEach(rows -> rows.copyTo(copy.store()));
                new StoredSettings(source).read().ifPresent(new StoredSettings(copy)::note);
                List<GroupCopy> groups = Parallel.map(
                        GROUPS_AT_ONCE, now.view().groups(), group -> copyData(group, now, copied, transfers));
                Set<String> unreadable = groups.stream()
                        .flatMap(group -> group.unreadable().stream())
                        .collect(Collectors.toSet());
                if (unreadableBefore.containsAll(unreadable)) {
                    groups.forEach(group -> acceptDamage(group, now));
                    if (publish(began, groups, ended, now, copied)) {
                        readBack(now, copied, transfers);
                        return new Copied(transfers.objects(), transfers.bytes());
                    }
                }
                unreadableBefore = unreadable;
            }
            throw new Failure("the store changes faster than it is copied. What was copied is kept for the next run");
        }
    }

    private void check(StoreState now, StoreState copied) {
        now.view().ledger().requireWritable();
        CommonHistory.require(source, now, copy, copied);
        if (now.view().ledger().lastDone().isEmpty()) {
            throw new Refused("the store holds no finished backup, so there is nothing to copy");
        }
        ClusterTime floor = now.view().ledger().floor();
        copied.newestTime().filter(end -> end.isBefore(floor)).ifPresent(end -> watcher.beforeReplacing(end, floor));
    }

    private void claimSlots(StoreState now, StoreState copied) {
        Map<String, Long> slots = now.nextKeptSlots(source);
        slots.keySet().removeAll(copied.nextKeptSlots(copy).keySet());
        slots.putAll(now.nextSlots(source));
        fence.claim(slots);
    }

    /**
     * The records change a few times an hour. Only then is all of the copy looked over, for objects that it has lost and
     * for garbage, so that a frequent run costs no more than what is new.
     */
    private static boolean isLookedOver(StoreState now, StoreState copied) {
        return !now.records().equals(copied.records());
    }

    private GroupCopy copyData(GroupView group, StoreState now, StoreState copied, Transfers transfers) {
        Optional<GroupView> before = copied.view().group(group.group().id());
        List<String> manifests = new ArrayList<>(now.manifests(group));
        if (!isLookedOver(now, copied)) {
            before.ifPresent(own -> manifests.removeAll(Sets.newHashSet(copied.manifests(own))));
        }

        GroupCopy part = new GroupCopy(source, copy.store(), group, copied.groupIn(copy, group.group()), transfers);
        part.copyData(manifests);
        return part;
    }

    /** What two passes could not read is damaged. The copy may lack it only if it will not offer the times that need it. */
    private void acceptDamage(GroupCopy group, StoreState now) {
        if (group.unreadable().isEmpty()) {
            return;
        }
        String damage = "the store has lost or damaged " + Units.some(group.unreadable());
        if (group.lacksATail() || new OfferedTimes(now, group.group()).needAnyOf(group.unreadable())) {
            throw new Failure(
                    damage + ", so the copy stays as it was. 'cutline verify' withdraws the times that are affected");
        }
        watcher.warn(damage + "; the copy withdraws the same times as the store");
    }

    /** False if another run has published meanwhile. Nothing is deleted before that is decided. */
    private boolean publish(
            CopyFence.State began, List<GroupCopy> groups, List<String> ended, StoreState now, StoreState copied) {
        List<Garbage> garbage = isLookedOver(now, copied) ? garbage(copied) : List.of();
        Publication publication =
                publication(groups, NewOutcomes.of(source, ended, now.view().ledger(), copy), now, copied);
        if (!publication.writes().isEmpty()
                && !fence.publish(began, publication, now.nextKeptSlots(source).keySet())) {
            return false;
        }
        delete(garbage);
        copy.erasures().expire(now.view().ledger().floor(), now.view().kept());
        return true;
    }

    /**
     * Layers come before the ledger, which may drop an image that only they replace. The withdrawals come after it, as they
     * forget what is below its floor, but see {@link EarlyWithdrawals}. Logs come last, because they alone add times to the window, and the dirty spans and
     * withdrawals of those times must be there by then.
     */
    private Publication publication(List<GroupCopy> groups, NewOutcomes outcomes, StoreState now, StoreState copied) {
        Stages stages = new Stages();
        List<Document> records = now.records().readNewerThan(copied.records(), source.store());
        stages.sideBySide(EarlyWithdrawals.before(records, copy).stream().toList());
        stages.next().sideBySide(outcomes.awaited());
        stages.next();
        groups.forEach(group -> group.addLayers(stages));
        for (Document version : records) {
            stages.next().extend(List.of(version), copied.records().before(version));
        }
        stages.next().sideBySide(outcomes.others());
        if (isLookedOver(now, copied)
                && copy.store().list(Stores.FIRST_LEDGER, 1).isEmpty()) {
            stages.sideBySide(Documents.readIfSound(source.store(), Stores.FIRST_LEDGER).stream()
                    .toList());
        }
        stages.next();
        groups.forEach(group -> group.addLog(stages));
        stages.next();
        groups.forEach(group -> group.addSeals(stages));
        return stages.publication();
    }

    /** It comes last, so that it does not hold back the newest times. */
    private void readBack(StoreState now, StoreState copied, Transfers transfers) {
        Duration sinceLastRun = copied.newestTime()
                .flatMap(before -> now.newestTime().map(end -> Duration.between(before.instant(), end.instant())))
                .filter(Duration::isPositive)
                .orElse(Duration.ZERO);
        long share = Scrub.share(now.view().storedBytes(), sinceLastRun);
        try {
            List<String> mended = new Scrub(source.store(), copy.store(), transfers, share).run();
            if (!mended.isEmpty()) {
                watcher.warn("damaged in the copy, and copied again: " + Units.some(mended));
            }
        } catch (StoreUnavailable e) {
            watcher.warn("the copy is up to date, but was not read back: " + e.getMessage());
        }
    }

    /** A copy that cannot be tidied is still brought up to date. */
    private List<Garbage> garbage(StoreState copied) {
        try {
            return Parallel.map(
                    GROUPS_AT_ONCE, copied.view().groups(), group -> CopyGarbage.of(source.store(), copy, group));
        } catch (Damaged | MissingObject e) {
            watcher.warn("old objects stay in the copy for now: " + e.getMessage());
            return List.of();
        }
    }

    private void delete(List<Garbage> garbage) {
        try {
            Parallel.forEach(GROUPS_AT_ONCE, garbage, some -> some.tryDelete(copy, DeletePace.ofCommand()));
        } catch (StoreUnavailable e) {
            watcher.warn("old objects stay in the copy for now: " + e.getMessage());
        }
    }
}
