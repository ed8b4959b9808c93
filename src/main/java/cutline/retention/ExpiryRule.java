package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.DirtySpan;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.KeptList;
import cutline.archive.Layers;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Pin;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.base.Units;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.run.RunReader;
import cutline.run.RunRef;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Records what is no longer kept. It deletes nothing, and anyone may run it at any time.
 *
 * @param locksKept a backup then gets its own bases by its age, even while the floor stays below it, as under the newest backup.
 *     Only those bases can be locked, and the bucket's default lock on the log runs out
 */
public record ExpiryRule(Archive archive, Duration retain, boolean locksKept) {
    public ExpiryRule(Archive archive, Duration retain) {
        this(archive, retain, false);
    }

    /** Raises the floor, and takes the backups and images that nothing above it needs out of the ledger. */
    public LedgerState apply() {
        return apply(_ -> {}, () -> {});
    }

    /**
     * The same, and tells {@code events} which backups went, and which are now kept.
     *
     * @param beforeFloorRises the last chance to tell a backup that was deleted from one that the floor has passed
     */
    public LedgerState apply(Consumer<String> events, Runnable beforeFloorRises) {
        AtomicReference<KeptList> keptBefore = new AtomicReference<>(KeptList.EMPTY);
        KeptList kept = archive.keptBackups().update(list -> {
            keptBefore.set(list);
            return list.equals(KeptList.EMPTY) && !holdsAny() ? list : kept(Keeping.withFinishedBases(archive, list));
        });
        Keeping.changes(Objects.requireNonNull(keptBefore.get()), kept).forEach(events);
        Set<String> gone = new LinkedHashSet<>();
        LedgerState ledger = archive.ledger().update(before -> {
            gone.clear();
            before.unexpired().forEach(backup -> gone.add(backup.id()));
            ArchiveView view = new ArchiveView(archive, before);
            LedgerState after = expired(view);
            if (after.floor().isAfter(before.floor())) {
                beforeFloorRises.run();
            }
            archive.withdrawals().fixEndsBefore(after.floor(), view);
            return after;
        });
        ledger.unexpired().forEach(backup -> gone.remove(backup.id()));
        kept.backups().forEach(backup -> gone.remove(backup.id()));
        if (!gone.isEmpty()) {
            events.accept("expired: " + Units.some(gone));
        }
        return ledger;
    }

    private boolean holdsAny() {
        return archive.ledger().read().backups().stream()
                .anyMatch(backup -> backup.heldUntil().isPresent());
    }

    /** What {@link #apply} would make of {@code list}. The ledger must be read after it, or a new choice would seem lost. */
    public KeptList kept(KeptList list) {
        ArchiveView view = new ArchiveView(archive, archive.contents().requireWritable());
        return keeping(view, _ -> true).map(keeping -> keeping.next(list)).orElse(list);
    }

    /** What {@link #apply} would make of {@code ledger}. */
    public LedgerState expired(LedgerState ledger) {
        return expired(new ArchiveView(archive, ledger));
    }

    private LedgerState expired(ArchiveView view) {
        LedgerState ledger = view.ledger();
        ClusterTime floor = ledger.floor().max(highestFloor(view, _ -> true));
        Set<String> over = AwaitedBase.in(ledger).stream()
                .filter(awaited -> awaited.time().isBefore(ledger.floor()) && !view.isWithholding(awaited))
                .map(AwaitedBase::name)
                .collect(Collectors.toSet());
        List<DirtySpan> dirty = ledger.dirty().stream()
                .filter(span -> !over.contains(span.operation()))
                .toList();
        return withoutBases(ledger.withFloor(floor).withDirty(dirty), unneededBases(view, floor));
    }

    /**
     * Empties the layers of a group whose log stopped before the floor, which is a shard that has been removed. It has no
     * compactor to do this, and one that comes back finds itself fenced and starts again.
     */
    public void retire(GroupView group) {
        Chain<Layers, RunRef> chain = archive.layers(group.group().id());
        Layers empty =
                Layers.allExpired(group.logTail().index() + 1, group.log().settled());
        if (!group.layers().equals(empty)) {
            long token = group.layersTail().token() + 1;
            try {
                ChainWriter<Layers, RunRef> writer = chain.takeOver(token, "retention " + UUID.randomUUID());
                // The group may have come back to life since it was looked at.
                if (writer.state().equals(group.layers())) {
                    writer.commit(empty, List.of(), List.of());
                }
            } catch (Fenced alive) {
                // Someone else is looking after it.
            }
        }
    }

    /**
     * The base of a removed shard may never be written, as when its log ends before the restore did, and its pin would hold the
     * floor for ever. It goes once nothing else keeps any of that shard's times.
     */
    public void releaseRemovedShards(ArchiveView view) {
        for (AwaitedBase awaited : AwaitedBase.in(view.ledger())) {
            GroupView stored = view.group(awaited.group()).orElse(null);
            if (awaited.kind() == AwaitedBase.Kind.SOURCE && stored != null && hasOutlived(view, stored.group())) {
                Fill.Logged.in(stored, awaited.operation(), awaited.time(), new RunReader(archive.store())).stream()
                        .findAny()
                        .map(logged -> awaited.cleanAt(view.ledger()).orElse(logged.at()))
                        .ifPresentOrElse(
                                first -> awaited.giveUp(
                                        archive, first, stored.group().name() + " was removed first"),
                                () -> archive.ledger().unpin(awaited.name()));
            }
        }
    }

    private boolean hasOutlived(ArchiveView view, Group shard) {
        return view.window()
                .departureOf(shard)
                .filter(left -> left.isBefore(highestFloor(view, pin -> !AwaitedBase.isName(pin.operation()))))
                .isPresent();
    }

    private ClusterTime highestFloor(ArchiveView view, Predicate<Pin> heeded) {
        return keeping(view, heeded).map(Keeping::floor).orElse(ClusterTime.MIN);
    }

    /** The floor is never above a done backup, so no shard of today's cluster has a log that ends below it. */
    public static boolean isGone(GroupView group, ClusterTime floor) {
        return !group.requireSound().log().epochs().isEmpty()
                && group.log().settled().isBefore(floor);
    }

    static Set<Base> unneededBases(ArchiveView view, ClusterTime floor) {
        return view.groups().stream()
                .flatMap(group -> Needs.of(group, floor).unneededBases().stream())
                .collect(Collectors.toSet());
    }

    /** A backup from before the floor stays listed for as long as one of its images is in use. */
    static LedgerState withoutBases(LedgerState ledger, Set<Base> unneeded) {
        ClusterTime floor = ledger.floor();
        return ledger.withBackups(ledger.backups().stream()
                        .map(backup -> backup.withBases(backup.bases().stream()
                                .filter(base -> !unneeded.contains(base))
                                .toList()))
                        .filter(backup ->
                                !backup.bases().isEmpty() || !endOf(backup).isBefore(floor))
                        .toList())
                .withDirty(ledger.dirty().stream()
                        .filter(span -> span.until().isAfter(floor)
                                || AwaitedBase.isName(span.operation())
                                || ledger.dirty().stream()
                                        .anyMatch(marked ->
                                                marked.until().isAfter(floor) && span.isMarkOf(marked.operation())))
                        .toList());
    }

    private static ClusterTime endOf(Outcome backup) {
        return Objects.requireNonNullElse(backup.time(), ClusterTime.endOfSecond(backup.endedAt()));
    }

    /** Empty while nothing may expire. */
    private Optional<Keeping> keeping(ArchiveView view, Predicate<Pin> heeded) {
        List<Withdrawal> withdrawn = view.withdrawn();
        Optional<ClusterTime> lastGood = view.ledger().backups().stream()
                .map(Outcome::time)
                .filter(Objects::nonNull)
                .filter(time -> withdrawn.stream().noneMatch(each -> each.contains(time)))
                .max(Comparator.naturalOrder());
        Optional<GroupView> leader =
                view.groups().stream().filter(group -> group.group().leads()).findAny();
        if (lastGood.isEmpty() || leader.isEmpty() || lacksALog(view, leader.get())) {
            return Optional.empty();
        }
        long present = presentSecond(leader.get());
        ClusterTime byAge = ClusterTime.of(Math.max(0, present - retain.toSeconds()), 0);
        ClusterTime highest = view.ledger().pins().stream()
                .filter(heeded)
                .map(Pin::time)
                .reduce(byAge.min(lastGood.get()), ClusterTime::min);
        return Optional.of(new Keeping(view, highest, locksKept ? byAge : highest, Instant.ofEpochSecond(present)));
    }

    /** The window then shows too little to go by. A removed shard's lost log never comes back, so that holds nothing up. */
    private static boolean lacksALog(ArchiveView view, GroupView leader) {
        return view.groups().stream()
                .filter(GroupView::seemsToLackItsLog)
                .map(GroupView::group)
                .anyMatch(group -> group.leads() || leader.log().hasAsShard(group));
    }

    /**
     * The end of the leading group's log, by cluster time or by the store's date on it, whichever is earlier. So it takes
     * two wrong clocks to make history expire early, and no agent's has a say.
     */
    private long presentSecond(GroupView leader) {
        return archive.store().list(archive.log(leader.group().id()).folder() + Chain.LINKS, 1).stream()
                .flatMap(newest -> Optional.ofNullable(newest.writtenAt()).stream())
                .map(Instant::getEpochSecond)
                .reduce(leader.log().settled().seconds(), Math::min);
    }
}
