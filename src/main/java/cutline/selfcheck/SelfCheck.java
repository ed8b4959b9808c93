package cutline.selfcheck;

import com.google.common.collect.Comparators;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.GroupView;
import cutline.archive.KeptBackup;
import cutline.archive.Withdrawal;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Refused;
import cutline.control.Goals;
import cutline.control.Operation;
import cutline.fold.CatalogEntry;
import cutline.fold.Unfoldable;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.owner.StoreRecords;
import cutline.past.Comparables;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.selfcheck.CheckProgress.Place;
import cutline.store.MissingObject;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checks that a group's compactor runs beside its own work, each in a loop and at its own pace. They rest while a
 * restore runs. No error of theirs ends the compactor's turn: a check that keeps failing shows as overdue.
 */
public final class SelfCheck {
    private static final Logger LOG = LoggerFactory.getLogger(SelfCheck.class);
    private static final Duration SHORTEST_REST = Duration.ofSeconds(15);
    private static final Duration BETWEEN_PASSES = Duration.ofMinutes(1);

    /** Comparing rests this many times as long as it worked, which keeps it under 2% of one core. */
    private static final int REST_FOR_WORK = 50;

    private static final Duration LONGEST_REST = Duration.ofMinutes(5);
    private static final Duration OLDEST_RECENT_WRITE = Duration.ofMinutes(10);
    private static final Duration LONGEST_BETWEEN_LISTINGS = Duration.ofHours(1);

    private final AgentContext context;
    private final Clock clock;
    private final StoreAddress address;
    private final Archive archive;
    private final HeldLease heldLease;
    private final Supplier<Duration> retain;
    private final AtomicBoolean toldOfRefusal = new AtomicBoolean();
    private @Nullable CheckProgress progress;

    public SelfCheck(AgentContext context, StoreAddress address, HeldLease heldLease, Supplier<Duration> retain) {
        this.context = context;
        this.clock = context.clock();
        this.address = address;
        this.archive = context.archive(address);
        this.heldLease = heldLease;
        this.retain = retain;

        this.progress = CheckProgress.in(heldLease.lease(), address).orElse(null);
    }

    /** Each runs until the lease is lost. */
    public List<Runnable> loops() {
        return List.of(() -> repeat(this::listObjects), () -> repeat(this::readObjects), () -> repeat(this::compare));
    }

    /** Withdraws the times that are spoiled by whatever made a reader of this group fail, if that is in the store. */
    public void followUp(Failure failure) {
        attempt(() -> {
            suspect(failure);
            return Duration.ZERO;
        });
    }

    /** The lease has one place for saved progress, so retention's is kept with this. */
    public void noteGarbageGone() {
        ClusterTime now = archive.log(context.group().id()).tail().state().settled();
        if (now.isAfter(ClusterTime.MIN)) {
            save(now, saved -> saved.swept(now));
        }
    }

    private void suspect(Failure failure) {
        switch (failure) {
            case Damaged damaged -> suspect(damaged.key());
            case MissingObject missing -> suspect(missing.key());
            case Unfoldable unfoldable -> withdraw(unfoldable);
            default -> {}
        }
    }

    private void suspect(String object) {
        charge().followUp(object).forEach(this::announce);
    }

    private Charge charge() {
        return Charge.of(archive, context.group(), clock);
    }

    /** Finds what a bucket's expiry rule or a person has removed, long before its turn to be read. */
    private Duration listObjects() {
        Duration start = clock.uptime();
        charge().missing().forEach(this::announce);
        if (context.group().leads() && !archive.withdrawals().read().isEmpty()) {
            archive.withdrawals().forgetExpired(archive.viewOnDemand());
        }
        return restAfter(clock.since(start).multipliedBy(10), BETWEEN_PASSES, LONGEST_BETWEEN_LISTINGS);
    }

    private Duration readObjects() {
        Charge charge = charge();
        GroupView view = charge.own();
        if (view.bases().isEmpty()) {
            return SHORTEST_REST;
        }
        ClusterTime now = view.log().settled();
        Duration chosen = Goals.of(context.control()).checkEvery();
        CheckProgress before = save(now, saved -> saved.every(chosen));
        Optional<ClusterTime> asked = PassRequest.latest(context.control())
                .filter(request -> !request.isMetBy(before) && !request.time().isAfter(now))
                .map(PassRequest::time);
        long bytes = charge.toRead(_ -> true).stream()
                .mapToLong(Dependency::storedBytes)
                .sum();
        PassSchedule schedule = PassSchedule.of(chosen, retain.get(), bytes);
        if (asked.isEmpty() && before.reading() == null && !schedule.isDue(before.readThrough(), now)) {
            return BETWEEN_PASSES;
        }
        Place from = Optional.ofNullable(before.reading())
                .filter(place -> !place.start().isBefore(asked.orElse(ClusterTime.MIN)))
                .orElse(StorePass.beginning(now));
        StorePass pass = new StorePass(archive.store(), schedule.length(), this::rest, this::suspect);
        List<ClusterTime> leftOut = archive.keptBackups().read().written().stream()
                .map(KeptBackup::time)
                .filter(kept -> asked.isEmpty() && !schedule.takesIn(kept, before.readThrough(), from.start()))
                .toList();
        Optional<Place> next = asked.isPresent()
                ? pass.stepAtFullSpeed(charge, from)
                : pass.step(charge, kept -> !leftOut.contains(kept), from);
        save(now, saved -> {
            CheckProgress noted = saved.leavingOut(leftOut, from.start());
            return next.map(noted::at).orElse(noted.read(from.start()));
        });
        return next.isPresent() ? Duration.ZERO : BETWEEN_PASSES;
    }

    /** Runs are fetched and decoded side by side, so a round can take more processor time than it lasts. */
    private Duration compare() {
        Duration start = clock.uptime();
        Duration usedBefore = processorTime();
        try {
            new Renames(archive, context.group()).follow();
            Moment.newest(archive, context.group()).ifPresent(this::compare);
        } catch (Damaged | MissingObject | Unfoldable unreadable) {
            suspect(unreadable);
        }
        Duration work = Comparators.max(clock.since(start), processorTime().minus(usedBefore));
        return restAfter(work, SHORTEST_REST, LONGEST_REST);
    }

    private static Duration processorTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }

    private void compare(Moment moment) {
        ClusterTime now = moment.time();
        if (moment.awaitsSorting()) {
            save(now, saved -> saved.comparisonPutOff(now));
            return;
        }
        ClusterTime compared = Optional.ofNullable(
                        save(now, UnaryOperator.identity()).comparedAt())
                .orElse(ClusterTime.MIN);
        new AmbiguityCheck(archive, moment.view(), moment.base(), now, clock)
                .ofUpdatesAfter(compared)
                .forEach(this::announce);
        ClusterTime after = compared.max(ClusterTime.of(now.seconds() - OLDEST_RECENT_WRITE.toSeconds(), 0));

        List<Withdrawal> known = archive.withdrawals().awaitingImage(moment.view());
        new ClusterCheck(context, moment, known).run(after, this::announce);

        save(now, saved -> saved.compared(now));
    }

    /** A catalog entry that cannot be folded stops only its own collection's readers, and they say so. */
    private void withdraw(Unfoldable unfoldable) {
        GroupView view = archive.group(context.group(), archive.contents());
        Moment.at(archive, view, new RunReader(archive.store()), unfoldable.time())
                .ifPresent(moment -> {
                    Key key = unfoldable.key();
                    Optional<CatalogEntry> collection = key.collection().equals(Key.CATALOG)
                            ? Optional.empty()
                            : moment.state().collection(key.collection());
                    ClusterTime lastGood = collection
                            .filter(Comparables::hasExactDocuments)
                            .map(_ -> Onset.beforeLastWholeVersions(moment, List.of(key), new TreeSet<>())
                                    .max(moment.base().time().previous()))
                            .orElse(ClusterTime.MAX);
                    String reason = AmbiguityCheck.reasonFor(
                            context.group(),
                            collection.map(CatalogEntry::namespace).orElse("the catalog"),
                            List.of(unfoldable));
                    BadHistory bad = new BadHistory(
                            context.group().id(),
                            BadHistory.Kind.WRONG,
                            lastGood,
                            moment.base().time());
                    if (archive.withdrawals()
                            .report(
                                    bad,
                                    AmbiguityCheck.groundOf(List.of(unfoldable)),
                                    collection.map(ClusterCheck::scopeOf).orElse(null),
                                    reason,
                                    clock.now())) {
                        announce(reason);
                    }
                });
    }

    private void announce(String finding) {
        LOG.warn("the self-check failed: {}", finding);
        heldLease.post("the self-check failed: " + finding);
        new Renames(archive, context.group()).follow();
        // The store may be lost or put back a moment later.
        new StoreRecords(heldLease.patientControl(), archive).reconcile();
    }

    private synchronized CheckProgress save(ClusterTime now, UnaryOperator<CheckProgress> change) {
        CheckProgress changed = change.apply(
                progress != null ? progress : new CheckProgress(address, now, null, null, null, now, null, null, null));
        if (!changed.equals(progress)) {
            progress = changed;
            heldLease.save(changed);
        }
        return changed;
    }

    /** {@code check} returns how long to rest. The first rest leaves a takeover to the work that cannot wait. */
    private void repeat(Supplier<Duration> check) {
        Duration rest = SHORTEST_REST;
        while (true) {
            rest(rest);
            rest = attempt(check);
        }
    }

    private Duration attempt(Supplier<Duration> check) {
        Duration start = clock.uptime();
        try {
            return heldLease.waiting(check);
        } catch (Fenced | CancellationException over) {
            throw over;
        } catch (RuntimeException e) {
            LOG.info("a self-check will be tried again: {}", e.toString());
            LOG.debug("its trace", e);
            if (e instanceof Refused && !toldOfRefusal.getAndSet(true)) {
                heldLease.post("a self-check cannot go on: " + e.getMessage());
            }
            return restAfter(clock.since(start), SHORTEST_REST, LONGEST_REST);
        }
    }

    private void rest(Duration length) {
        heldLease.pause(length);
        while (isRestoring()) {
            heldLease.pause(SHORTEST_REST);
        }
    }

    private boolean isRestoring() {
        Operation running = context.controlSnapshot().get().operation();
        return running != null && running.kind() != Operation.Kind.BACKUP;
    }

    private static Duration restAfter(Duration work, Duration least, Duration most) {
        return Comparators.min(most, Comparators.max(least, work.multipliedBy(REST_FOR_WORK)));
    }
}
