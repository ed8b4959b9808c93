package cutline.archive;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.store.ObjectStore;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A store's contents at one moment. It needs no cluster. */
public final class ArchiveView {
    private final Archive archive;
    private final LedgerState ledger;
    private final List<Member> members;
    private final Supplier<List<GroupView>> groups;
    private final Supplier<Window> window;
    private final Supplier<List<Withdrawal>> withdrawals;
    private final Predicate<Withdrawal> heeded;
    private final boolean amidPartialRestores;
    private final Supplier<KeptList> kept;

    private record Member(Group group, Supplier<GroupView> view) {}

    public ArchiveView(Archive archive, LedgerState ledger) {
        this(archive, ledger, unread(archive, ledger), readAhead(archive), _ -> true, false);
        window();
    }

    private ArchiveView(
            Archive archive,
            LedgerState ledger,
            List<Member> members,
            Supplier<List<Withdrawal>> withdrawals,
            Predicate<Withdrawal> heeded,
            boolean amidPartialRestores) {
        this.amidPartialRestores = amidPartialRestores;
        this.withdrawals = withdrawals;
        this.heeded = heeded;
        this.kept = Suppliers.memoize(archive.keptBackups()::read);
        this.archive = archive;
        this.ledger = ledger;
        this.members = members;
        this.groups = Suppliers.memoize(
                () -> archive.store().each(members, member -> member.view().get()));
        this.window = Suppliers.memoize(
                () -> new Window(groups.get().stream().map(GroupView::coverage).toList(), ledger.floor(), leftOut()));
    }

    /** Reads each group when it is first asked for, and all of them for the window. */
    static ArchiveView onDemand(Archive archive, LedgerState ledger) {
        return new ArchiveView(
                archive,
                ledger,
                unread(archive, ledger),
                Suppliers.memoize(archive.withdrawals()::read),
                _ -> true,
                false);
    }

    /** Whether a log may yet reach {@code time}. That of a removed shard stays behind for ever. */
    public boolean awaitsLogThrough(ClusterTime time) {
        return groups().stream()
                .anyMatch(group -> group.log().isBehind(time)
                        && window().departureOf(group.group()).isEmpty());
    }

    /** The same ledger, with a new look at only those groups whose log is still to reach {@code time}. */
    public ArchiveView nearerTo(ClusterTime time) {
        return new ArchiveView(
                archive,
                ledger,
                members.stream()
                        .map(member -> member.view().get().log().isBehind(time)
                                ? unread(archive, ledger, member.group())
                                : member)
                        .toList(),
                withdrawals,
                heeded,
                amidPartialRestores);
    }

    /**
     * For a reader of only {@code names}, each {@code DB} or {@code DB.COLLECTION}: its window keeps the times that are
     * withdrawn for something else. It keeps damaged ones too: such a reader may not need the bad object, and fails on it if it does. No names means everything.
     */
    public ArchiveView about(List<String> names) {
        return names.isEmpty() ? this : aboutPart(each -> each.concerns(names));
    }

    /** The same for a reader of part of the cluster, who says which withdrawals concern it. */
    public ArchiveView aboutPart(Predicate<Withdrawal> concerns) {
        return new ArchiveView(
                archive,
                ledger,
                members,
                Suppliers.memoize(() -> LaterNames.addedTo(withdrawals.get(), this)),
                heeded.and(concerns).and(each -> !each.isForDamage()),
                amidPartialRestores);
    }

    /** The same for a reader of single documents, who is refused by each one that is in doubt. */
    public ArchiveView aboutDocumentsOf(List<String> names) {
        return new ArchiveView(
                        archive, ledger, members, withdrawals, heeded.and(each -> !each.isForSingleDocuments()), true)
                .about(names);
    }

    /**
     * For a reader who has named a time, and puts no whole collection back in place. Its window also takes in the times at which a
     * partial restore was at work.
     */
    public ArchiveView amidPartialRestores() {
        return new ArchiveView(archive, ledger, members, withdrawals, heeded, true);
    }

    /** If a partial restore was at work at {@code time}, the last moment before it changed anything. */
    public Optional<ClusterTime> beforePartialRestoreAt(ClusterTime time) {
        return ledger.dirty().stream()
                .filter(span -> span.contains(time) && isPartial(span))
                .map(DirtySpan::after)
                .reduce(ClusterTime::min);
    }

    /** As if the groups, in their order, covered this. Their bases may be {@linkplain Base#empty empty}. */
    public ArchiveView assuming(List<Coverage> coverages) {
        List<Member> assumed = Streams.zip(groups().stream(), coverages.stream(), GroupView::new)
                .map(view -> new Member(view.group(), () -> view))
                .toList();
        return new ArchiveView(archive, ledger, assumed, withdrawals, heeded, amidPartialRestores);
    }

    /** Its window has all that is stored, withdrawn or not. */
    public ArchiveView ignoringWithdrawals() {
        return new ArchiveView(archive, ledger, members, withdrawals, _ -> false, amidPartialRestores);
    }

    /**
     * For a reader of the log between two times. Its window also takes in the times at which a restore was changing the
     * cluster, and those that an operator withdrew. Times at which the store itself is wrong stay out.
     */
    public ArchiveView asLogged() {
        return new ArchiveView(
                archive,
                ledger.withDirty(List.of()),
                members,
                withdrawals,
                heeded.and(each -> each.cause() != null),
                amidPartialRestores);
    }

    /** The withdrawals that cover a time which has not expired, each with its end as it stands now. */
    public List<Withdrawal> withdrawn() {
        return Stream.concat(withdrawnOnRecord().stream(), inForce(withheldBy(AwaitedBase.in(ledger))).stream())
                .toList();
    }

    /** Without those that only wait for an {@link AwaitedBase}, which nobody can put back. */
    public List<Withdrawal> withdrawnOnRecord() {
        return withdrawals.get().stream()
                .map(each -> Withdrawals.ended(each, this))
                .filter(each -> isAboveFloor(each) || spoilsKeptBackup(each))
                .toList();
    }

    /** The times that {@code bad} would withdraw. */
    public Optional<Span> spoiledBy(BadHistory bad) {
        return Optional.of(Withdrawals.ended(
                        new Withdrawal(bad.after(), ClusterTime.MAX, null, "", Instant.EPOCH, bad), this))
                .filter(ended -> !ended.isEmpty())
                .map(Withdrawal::span);
    }

    /** One that keeps some of {@code span} from this view's reader. */
    public Optional<Withdrawal> withdrawnIn(Span span) {
        return withdrawnOnRecord().stream()
                .filter(heeded)
                .filter(each ->
                        each.after().isBefore(span.to()) && !each.through().isBefore(span.from()))
                .findFirst();
    }

    /** A missing object of the log does not, as a kept backup has bases of its own. */
    boolean spoilsKeptBackup(Withdrawal ended) {
        return !ended.isForDamage()
                && kept().written().stream().map(KeptBackup::time).anyMatch(ended::contains);
    }

    private boolean isAboveFloor(Withdrawal ended) {
        return !ended.isEmpty() && !ended.through().isBefore(ledger.floor());
    }

    /** Whether it keeps a time that has not expired out of the window. */
    public boolean isWithholding(AwaitedBase awaited) {
        return !inForce(withheldBy(List.of(awaited))).isEmpty();
    }

    /** The withheld times that will be offered once compaction has copied a restore's documents from another store. */
    public List<Withdrawal> awaitingImport() {
        List<Withdrawal> onRecord = withdrawnOnRecord();
        return inForce(withheldBy(AwaitedBase.in(ledger))).stream()
                .filter(withheld -> {
                    ClusterTime first = withheld.after().next();
                    // With no earlier image there is no history to continue, and one on record has been given up.
                    return group(Objects.requireNonNull(withheld.cause()).group())
                                    .filter(stored -> stored.bases().stream()
                                            .anyMatch(base -> base.time().isBefore(first)))
                                    .isPresent()
                            && onRecord.stream().noneMatch(each -> each.cause() != null && each.contains(first));
                })
                .toList();
    }

    private Stream<Withdrawal> withheldBy(List<AwaitedBase> awaited) {
        return awaited.stream().flatMap(each -> each.withheld(ledger).stream());
    }

    private List<Withdrawal> inForce(Stream<Withdrawal> all) {
        return all.map(each -> Withdrawals.ended(each, this))
                .filter(this::isAboveFloor)
                .toList();
    }

    /** See {@link Withdrawals#awaitingImage}. */
    public List<Withdrawal> awaitingImage(GroupView group) {
        return Withdrawals.awaitingImage(withdrawals.get(), group);
    }

    /** If the group's history is bad, the time after which a new image must start. */
    public Optional<ClusterTime> imageWantedAfter(GroupView group) {
        return Withdrawals.imageWantedAfter(withdrawals.get(), group);
    }

    public ObjectStore store() {
        return archive.store();
    }

    public LedgerState ledger() {
        return ledger;
    }

    public Window window() {
        return window.get();
    }

    public KeptList kept() {
        return kept.get();
    }

    /** The kept backups that have left the window, oldest first. A wipe that spared only locked objects leaves no window. */
    public List<KeptBackup> keptBelowFloor() {
        return kept().written().stream()
                .filter(backup -> backup.time().isBefore(ledger.floor()) || hasOutlivedALog(backup))
                .toList();
    }

    private boolean hasOutlivedALog(KeptBackup backup) {
        return groups().stream()
                .anyMatch(group -> group.log().epochs().isEmpty()
                        && backup.baseOf(group.group()).isPresent());
    }

    /** The one time of each kept backup that is not withdrawn, and then the window. */
    public List<Span> restorable() {
        return Stream.concat(offeredKept().map(KeptBackup::span), window().spans().stream())
                .toList();
    }

    /** What the bases and layers take, from their records. It leaves out garbage, and the last half minute's slices. */
    public long storedBytes() {
        return kept().backups().stream().mapToLong(KeptBackup::storedBytes).sum()
                + groups().stream().mapToLong(GroupView::storedBytes).sum();
    }

    private Stream<KeptBackup> offeredKept() {
        List<Withdrawal> withdrawn = withdrawnOnRecord().stream()
                .filter(heeded)
                .filter(each -> !each.isForDamage())
                .toList();
        return keptBelowFloor().stream()
                .filter(backup -> withdrawn.stream().noneMatch(each -> each.contains(backup.time())));
    }

    public List<GroupView> groups() {
        return groups.get();
    }

    public Optional<GroupView> group(String id) {
        return members.stream()
                .filter(member -> member.group().id().equals(id))
                .findAny()
                .map(member -> member.view().get());
    }

    public Optional<Outcome> backup(String id) {
        return ledger.backup(id);
    }

    /** The groups that count at {@code time}, the leading one first. Refuses a time that cannot be restored. */
    public List<GroupView> groupsAt(ClusterTime time) {
        archive.wrongTimes().requireMeaningful(time, () -> this);
        Optional<KeptBackup> keptThen = time.isBefore(ledger.floor()) || !window().contains(time)
                ? offeredKept().filter(backup -> backup.time().equals(time)).findAny()
                : Optional.empty();
        if (keptThen.isEmpty() && !window().contains(time)) {
            refuseIfWithdrawn(time);
            throw new Refused(
                    Refused.Kind.TIME,
                    time.describe() + " cannot be restored: "
                            + window().nearest(time)
                                    .map(nearest ->
                                            whyNot(time) + "; the nearest time that can is " + nearest.describe())
                                    .orElse("the store holds no finished backup"));
        }
        return keptThen.map(KeptBackup::groups).orElseGet(() -> window().groupsAt(time)).stream()
                .map(group -> group(group.id()).orElseThrow())
                .toList();
    }

    private void refuseIfWithdrawn(ClusterTime time) {
        Optional<Withdrawal> withdrawal = withdrawnOnRecord().stream()
                .filter(heeded)
                .filter(each -> each.contains(time))
                .findFirst();
        if (withdrawal.isPresent()) {
            throw new Refused(
                    Refused.Kind.TIME,
                    "%s is withdrawn for %s (%s); %s'cutline withdraw --reverse' puts it back"
                            .formatted(
                                    time.describe(),
                                    withdrawal.get().scope(),
                                    withdrawal.get().reason(),
                                    window().nearest(time)
                                            .map(nearest -> "the nearest time that can be restored is "
                                                    + nearest.describe() + ", and ")
                                            .orElse("")));
        }
    }

    /** Whether a write to that collection at {@code time} may be a restore's. */
    public boolean wasRestoring(String db, String collection, ClusterTime time) {
        return ledger.dirty().stream().anyMatch(span -> span.contains(time) && span.mayHaveWritten(db, collection));
    }

    /** To the window, a withdrawn time is like one at which the cluster was in a mixed state. */
    private List<DirtySpan> leftOut() {
        Stream<DirtySpan> withdrawn = withdrawn().stream()
                .filter(heeded)
                .map(each -> new DirtySpan(
                        each.reason(), each.after(), each.through().next()));
        Stream<DirtySpan> mixed = ledger.dirty().stream().filter(span -> !amidPartialRestores || !isPartial(span));
        return Stream.concat(mixed, withdrawn).toList();
    }

    private boolean isPartial(DirtySpan span) {
        return span.isPartialAmong(ledger.dirty());
    }

    private static Supplier<List<Withdrawal>> readAhead(Archive archive) {
        Future<List<Withdrawal>> reading = archive.store().ahead(archive.withdrawals()::read);
        return Suppliers.memoize(() -> Parallel.await(reading));
    }

    private static List<Member> unread(Archive archive, LedgerState ledger) {
        return ledger.groups().stream()
                .map(group -> unread(archive, ledger, group))
                .toList();
    }

    private static Member unread(Archive archive, LedgerState ledger, Group group) {
        return new Member(group, Suppliers.memoize(() -> archive.group(group, ledger)));
    }

    private String whyNot(ClusterTime time) {
        List<Span> spans = window().spans();
        if (time.isBefore(spans.getFirst().from())) {
            return offeredKept()
                    .min(Comparator.comparingLong(
                            backup -> Math.abs(backup.time().value() - time.value())))
                    .map(nearest -> "so long ago only single backups are kept, such as " + nearest.id() + " of "
                            + nearest.time().describe())
                    .orElse("it is before the oldest time kept");
        }
        List<DirtySpan> restores =
                ledger.dirty().stream().filter(span -> span.contains(time)).toList();
        if (!restores.isEmpty()) {
            return "a restore was changing the cluster then"
                    + (restores.stream().allMatch(this::isPartial)
                            ? ", so only " + DirtySpan.READERS + " reach it"
                            : "");
        }
        return inForce(withheldBy(AwaitedBase.in(ledger))).stream()
                .filter(withheld -> withheld.contains(time))
                .map(Withdrawal::reason)
                .findAny()
                .orElse(
                        time.isAfter(spans.getLast().to())
                                ? "the stored log does not reach it"
                                : "it is in a gap in the log");
    }
}
