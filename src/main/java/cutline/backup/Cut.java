package cutline.backup;

import static cutline.base.Units.some;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.DirtySpan;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.LogState;
import cutline.archive.Outcome;
import cutline.archive.Window;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.job.HeldLease;
import cutline.job.PollBackoff;
import cutline.job.SharedProgress;
import cutline.oplog.ExcludedNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The leader's tries at choosing the backup's time, and at seeing every group's log stored through it. */
final class Cut {
    private static final int MOST_RECOPIES = 5;
    private static final Duration BETWEEN_LOOKS_FOR_DEPARTURES = Duration.ofSeconds(5);
    /** A second apart, which leaves a shard that has joined again the time to notice. */
    private static final int MOST_FRUITLESS_TRIES = 120;

    private final BackupJob job;
    private final String id;
    private final Archive archive;
    private final HeldLease heldLease;
    private final CutProof proof;
    /** How often each group had to be copied again. */
    private final Multiset<Group> recopied = HashMultiset.create();

    private final Map<String, LogState> logs = new HashMap<>();
    private int fruitlessTries;
    private List<Base> allLogged = List.of();

    Cut(BackupJob job, HeldLease heldLease) {
        this.job = job;
        this.id = job.operation().id();
        this.archive = job.archive();
        this.heldLease = heldLease;
        this.proof = new CutProof(archive, heldLease, job.clock());
    }

    /** The outcome to propose. Empty if a log broke, a shard came or went, the excluded names changed or a catalog was not as stored, so that a later cut is needed. */
    Optional<Outcome> attempt() {
        List<Row<Lease>> shardParts = awaitParts();
        List<Lease> parts = Stream.concat(
                        Stream.of(heldLease.lease()), shardParts.stream().map(Row::value))
                .toList();
        ClusterTime time = parts.stream()
                .map(part -> partOf(part).readyAt())
                .reduce(job.source().freshTime(), ClusterTime::max);
        if (!job.control().operations().publishCut(id, time)) {
            throw new Fenced("backup " + id + " has ended", 0);
        }
        heldLease.post("cutting at " + time.describe());
        // At once, as the logs may take longer than the servers keep a snapshot.
        Future<ClientView> seen = archive.store().ahead(() -> job.source().clientViewAt(time));

        List<Base> bases = basesOf(parts);
        ArchiveView view = archive.view();
        view.groups().forEach(group -> logs.put(group.group().id(), group.log()));
        List<Group> departed = awaitLogs(parts.stream().map(Lease::group).toList(), time);
        if (!departed.isEmpty()) {
            shardParts.stream()
                    .filter(part -> departed.contains(part.value().group()))
                    .forEach(job.control().leases()::reopen);
            withdrawCut();
            countFruitlessTry(time);
            return archive.outcome(id);
        }
        if (lookLate(parts, time)) {
            view = archive.view();
        }
        Window window = window(view, bases);
        if (window.contains(time)) {
            if (!isProved(time, window, bases, heldLease.waiting(() -> Parallel.await(seen)))) {
                withdrawCut();
                countFruitlessTry(time);
                return archive.outcome(id);
            }
            List<Lease> ofDeparted = partsOfDeparted(parts, view);
            lookLate(ofDeparted, time);
            heldLease.renew();
            ExcludedNames excluded = archive.exclusions().read();
            if (parts.stream().allMatch(part -> follows(part, excluded))) {
                allLogged = parts.stream()
                        .map(Cut::partOf)
                        .filter(part -> Boolean.TRUE.equals(part.allLogged()))
                        .flatMap(part -> part.bases().stream())
                        .toList();
                List<Lease> kept = ofDeparted.stream()
                        .filter(part -> follows(part, excluded))
                        .toList();
                return Optional.of(done(time, parts, kept, view.ledger(), excluded));
            }
            reopenOutdated(shardParts, excluded);
            return archive.outcome(id);
        }
        List<DirtySpan> dirty = view.ledger().dirty().stream()
                .filter(span -> span.contains(time))
                .toList();
        List<LogState> partLogs =
                parts.stream().map(part -> logOf(part.group())).toList();
        if (!dirty.isEmpty() && !new Orphans(job, heldLease).endDirty(dirty, partLogs, time)) {
            throw new Failure(
                    "a restore left the cluster in a mixed state; run it again, or run 'cutline accept-dirty'");
        }
        int recopiesBefore = recopied.size();
        reopenUncovered(shardParts, window, time);
        if (recopied.size() == recopiesBefore) {
            countFruitlessTry(time);
        }
        return archive.outcome(id);
    }

    private boolean isProved(ClusterTime time, Window window, List<Base> newBases, ClientView seen) {
        Supplier<LedgerState> ledger = Suppliers.memoize(archive::contents);
        Supplier<List<CutShare>> shares = Suppliers.memoize(() -> sharesAt(time, window, newBases, ledger.get()));
        return (seen.equals(ClientView.UNKNOWN) || proof.holds(time, shares.get(), seen, ledger.get()))
                && job.source().catalogsAgree(time, shares, heldLease);
    }

    private List<CutShare> sharesAt(ClusterTime time, Window window, List<Base> newBases, LedgerState ledger) {
        List<Group> counted = window.groupsAt(time);
        List<Coverage> covering = window.groups().stream()
                .filter(has -> counted.contains(has.group()))
                .toList();
        return archive.store().each(covering, has -> {
            Base base = has.baseFor(time).orElseThrow();
            return new CutShare(archive.group(has.group(), ledger), base, newBases.contains(base));
        });
    }

    private List<Row<Lease>> awaitParts() {
        PollBackoff backoff = new PollBackoff(heldLease, job.clock());
        SharedProgress progress = new SharedProgress(heldLease);
        while (true) {
            List<String> missing = new ArrayList<>(job.source().shards());
            missing.remove(Group.CONFIG_SHARD);
            List<Row<Lease>> leases = job.control().leases().of(id);
            progress.note(leases);
            List<Row<Lease>> done = leases.stream()
                    .filter(row -> isDone(row.value())
                            && missing.contains(row.value().group().shard()))
                    .toList();
            done.forEach(row -> missing.remove(row.value().group().shard()));
            if (missing.isEmpty()) {
                return done;
            }
            backoff.pause("waiting for the copy of " + some(missing));
        }
    }

    /**
     * The finished parts of shards that have left since, if no other image serves their times. One whose log broke or was found
     * bad cannot be copied again, and nobody can ask whether clients reached one that has a namesake, so those are left out.
     */
    private List<Lease> partsOfDeparted(List<Lease> present, ArchiveView view) {
        List<Group> groups = present.stream().map(Lease::group).toList();
        return job.control().leases().of(id).stream()
                .map(Row::value)
                .filter(part -> isDone(part) && !groups.contains(part.group()))
                .filter(part -> !CutProof.hasNamesake(part.group(), view.ledger()))
                .filter(part -> !isCovered(part, view, List.of())
                        && isCovered(part, view, partOf(part).bases()))
                .toList();
    }

    private boolean isCovered(Lease part, ArchiveView view, List<Base> newBases) {
        return covers(window(view, newBases), part.group(), partOf(part).readyAt());
    }

    /** Returns whether it may have found that a group needs a new image. */
    private boolean lookLate(List<Lease> parts, ClusterTime time) {
        boolean looked = false;
        for (Lease lease : parts) {
            Part part = partOf(lease);
            looked |= new LateLook(archive, lease.group(), part.base(), heldLease, job.clock())
                    .between(logOf(lease.group()), part.lookedThrough(), time);
        }
        return looked;
    }

    /** Only the groups that are still behind are asked again. Returns early with those of them that have left the cluster, as nobody ends their logs. */
    private List<Group> awaitLogs(List<Group> groups, ClusterTime time) {
        PollBackoff backoff = new PollBackoff(heldLease, job.clock());
        Duration lookedAt = job.clock().uptime();
        while (true) {
            List<Group> behind =
                    groups.stream().filter(group -> logOf(group).isBehind(time)).toList();
            if (behind.isEmpty()) {
                return List.of();
            }
            // Until the leading log has come this far, a shard that has just joined looks like one that left.
            if (behind.stream().noneMatch(Group::leads)
                    && job.clock().since(lookedAt).compareTo(BETWEEN_LOOKS_FOR_DEPARTURES) > 0) {
                Window window = archive.view().window();
                List<Group> departed = behind.stream()
                        .filter(group -> window.departureOf(group).isPresent())
                        .toList();
                if (!departed.isEmpty()) {
                    return departed;
                }
                lookedAt = job.clock().uptime();
            }
            backoff.pause(describeWait(behind, time));
            List<LogState> fresh = archive.store()
                    .each(behind, group -> archive.log(group.id()).tail().state());
            for (int i = 0; i < behind.size(); i++) {
                logs.put(behind.get(i).id(), fresh.get(i));
            }
        }
    }

    /** A group that has passed the cut may still wait for a laggard's vote, and is then not the one to blame. */
    private String describeWait(List<Group> behind, ClusterTime time) {
        List<String> laggards = behind.stream()
                .filter(group -> logOf(group).readThrough().isBefore(time))
                .map(Group::name)
                .toList();
        return laggards.isEmpty()
                ? "waiting for a prepared transaction on "
                        + some(behind.stream().map(Group::name).toList())
                : "waiting for the log of " + some(laggards);
    }

    /** The window as it will be once this backup's bases count. */
    private Window window(ArchiveView view, List<Base> newBases) {
        List<Coverage> coverage = new ArrayList<>();
        for (GroupView stored : view.groups()) {
            Group group = stored.group();
            List<Base> bases = new ArrayList<>(stored.bases());
            newBases.stream().filter(base -> base.group().equals(group.id())).forEach(bases::add);
            view.imageWantedAfter(stored)
                    .ifPresent(bad -> bases.removeIf(
                            base -> !newBases.contains(base) || !base.from().isAfter(bad)));
            if (AwaitedBase.in(view.ledger()).stream().anyMatch(awaited -> awaited.withholdsPresentOf(stored))) {
                bases.retainAll(newBases);
            }
            coverage.add(new Coverage(group, logOf(group).epochs(), bases));
        }
        return new Window(coverage, view.ledger().floor(), view.ledger().dirty());
    }

    private void reopenUncovered(List<Row<Lease>> shardParts, Window window, ClusterTime time) {
        if (!covers(window, job.source().group(), time)) {
            countRecopy(job.source().group());
        }
        for (Row<Lease> part : shardParts) {
            if (!covers(window, part.value().group(), time)) {
                countRecopy(part.value().group());
                job.control().leases().reopen(part);
            }
        }
        withdrawCut();
    }

    private static boolean follows(Lease part, ExcludedNames excluded) {
        return partOf(part).exclusions() == excluded.version();
    }

    /** A part that was done by an earlier list may lack a collection that the outcome would no longer name. */
    private void reopenOutdated(List<Row<Lease>> shardParts, ExcludedNames excluded) {
        heldLease.post("the excluded names have changed, so the groups that were done look again");
        shardParts.stream()
                .filter(part -> !follows(part.value(), excluded))
                .forEach(job.control().leases()::reopen);
        withdrawCut();
    }

    private void withdrawCut() {
        // Nobody hurries for this time, and it still shows that there has been a cut.
        job.control().operations().publishCut(id, ClusterTime.MIN);
    }

    private void countFruitlessTry(ClusterTime time) {
        if (++fruitlessTries > MOST_FRUITLESS_TRIES) {
            throw new Failure("every group is stored through " + time.describe()
                    + ", but that time does not become restorable; see 'cutline status'");
        }
        heldLease.pause(Duration.ofSeconds(1));
    }

    private void countRecopy(Group group) {
        if (recopied.add(group, 1) >= MOST_RECOPIES) {
            throw new Failure(
                    group.name() + " was copied again " + MOST_RECOPIES + " times, and each time its log broke or"
                            + " its objects went missing; check what removes objects from the store, and the oplog's size");
        }
        heldLease.post("the log of " + group.name() + " broke or its history is bad, so it is copied again");
    }

    private static boolean covers(Window window, Group group, ClusterTime time) {
        return window.groups().stream()
                .anyMatch(has -> has.group().equals(group) && has.baseFor(time).isPresent());
    }

    /** The images of the last outcome that hold nothing which the log lacks. */
    List<Base> allLogged() {
        return allLogged;
    }

    private Outcome done(
            ClusterTime time, List<Lease> parts, List<Lease> ofDeparted, LedgerState ledger, ExcludedNames excluded) {
        List<Lease> all = Stream.concat(parts.stream(), ofDeparted.stream()).toList();
        List<Base> bases = basesOf(all);
        long bytesRead =
                all.stream().mapToLong(part -> part.progress().bytesRead()).sum();
        long logBytes = logs.values().stream().mapToLong(LogState::storedBytes).sum();
        long newLogBytes =
                Math.max(0, logBytes - ledger.lastDone().map(Outcome::logBytes).orElse(0L));
        long imageBytes = bases.stream().mapToLong(Base::storedBytes).sum();
        boolean full = parts.stream().allMatch(part -> partOf(part).base() != null);
        String omitted = Omissions.sentence(
                excluded.names(),
                parts.stream()
                        .flatMap(part -> partOf(part).omissions().stream())
                        .toList());
        return new Outcome(
                        id,
                        time,
                        omitted,
                        job.clock().now(),
                        full,
                        bytesRead,
                        imageBytes + newLogBytes,
                        logBytes,
                        bases)
                .withHold(job.operation().requestAs(BackupRequest.class).hold());
    }

    private LogState logOf(Group group) {
        return logs.getOrDefault(group.id(), LogState.EMPTY);
    }

    private static boolean isDone(Lease part) {
        return part.state() == Lease.State.DONE && part.saved() != null;
    }

    private static List<Base> basesOf(List<Lease> parts) {
        return parts.stream().flatMap(part -> partOf(part).bases().stream()).toList();
    }

    private static Part partOf(Lease lease) {
        return lease.saved(Part.class).orElseThrow();
    }
}
