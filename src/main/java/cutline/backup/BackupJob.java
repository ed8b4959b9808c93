package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.FailedAttempts;
import cutline.control.Operation;
import cutline.image.ImageCopy;
import cutline.image.ImageRequest;
import cutline.image.ImageRequest.Times;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.job.PollBackoff;
import cutline.selfcheck.DamageSearch;
import cutline.selfcheck.FillSourceCheck;
import cutline.store.MissingObject;
import cutline.store.StoreUnavailable;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One group's part of a backup. The leading group's holder goes on to choose the cut and end the backup. */
public record BackupJob(Operation operation, Source source, Control control, Archive archive, Clock clock)
        implements Job {
    @Override
    public void run(HeldLease heldLease) {
        Optional<Outcome> earlier = archive.outcome(operation.id());
        if (earlier.isPresent()) {
            new BackupFinisher(control, archive).end(earlier.get());
        } else if (source.group().leads()) {
            lead(heldLease);
        } else {
            doPart(heldLease);
        }
    }

    @Override
    public void fail(HeldLease heldLease, Failure failure) {
        heldLease.renew();
        String reason = source.group().name() + ": " + failure.getMessage();
        Outcome failed = Outcome.failed(operation.id(), reason, clock.now());
        try {
            new BackupFinisher(control, archive).end(failed);
        } catch (StoreUnavailable _) {
            new AbandonedBackups(control).abandon(failed);
        }
    }

    @Override
    public Duration patienceWith(FailedAttempts attempts) {
        return attempts.metStoreOutage() ? LONGEST_STORE_OUTAGE : Job.super.patienceWith(attempts);
    }

    private void lead(HeldLease heldLease) {
        control.requireClean();
        archive.begin(operation.id());
        new Orphans(this, heldLease).endOperations();
        // The log's holder may not have got that far, if the store was away during a restore.
        new DirtySpans(control).copyTo(archive.ledger());
        source.requireNoMisroute();
        Cut cut = new Cut(this, heldLease);
        Optional<Outcome> outcome;
        do {
            doPart(heldLease);
            Work.enter(WorkKind.CUTTING);
            outcome = cut.attempt();
        } while (outcome.isEmpty());
        // After a move to a copy, the log may only now have reached the time of an earlier backup.
        new Orphans(this, heldLease).endOperations();
        new BackupFinisher(control, archive).end(outcome.get(), cut.allLogged());
    }

    private void doPart(HeldLease heldLease) {
        BackupRequest request = Records.fromDocument(operation.request(), BackupRequest.class);
        Epoch epoch = awaitLog(heldLease);
        LedgerState ledger = archive.contents();
        GroupView stored = new GroupView(archive, source.group(), ledger.backups());
        long exclusions = source.exclusionsVersion();
        source.requireRestorable(heldLease);
        ClusterTime fresh = source.freshTime();
        List<Base> bases = stored.coverage().basesIn(epoch);
        Optional<ClusterTime> badUntil = archive.withdrawals().imageWantedAfter(stored);
        // A full backup needs nothing earlier, but the times before it must not stay on offer if they are lost.
        if (!bases.isEmpty() && badUntil.isEmpty()) {
            check(heldLease, () -> faultsSince(bases.getLast(), stored, heldLease));
            badUntil = archive.withdrawals().imageWantedAfter(stored);
        }

        boolean lacksRestoredDocuments =
                AwaitedBase.in(ledger).stream().anyMatch(awaited -> awaited.withholdsPresentOf(stored));
        if (request.full()
                || bases.isEmpty()
                || badUntil.isPresent()
                || lacksRestoredDocuments
                || source.lacksIncludedCollection(fresh, heldLease)) {
            // Retention keeps the log from the last good backup on, so a base that starts there cannot lose its own.
            ClusterTime notBefore = ledger.lastDone()
                    .map(Outcome::time)
                    .orElse(ClusterTime.MIN)
                    .max(epoch.start())
                    .max(badUntil.map(ClusterTime::next).orElse(ClusterTime.MIN));
            heldLease.note("copying");
            Work.enter(WorkKind.COPYING);
            boolean onlyStartsLog = bases.isEmpty()
                    && notBefore.equals(epoch.start())
                    && AwaitedBase.in(ledger).stream()
                            .filter(awaited ->
                                    awaited.group().equals(source.group().id()))
                            .allMatch(awaited -> wasOverBefore(epoch, awaited, ledger));
            boolean goesBack = onlyStartsLog && source.joinedAt(notBefore);
            // A copy that is to overrule the log must be of the present.
            Times sinceJoining = request.full() ? Times.BOTH : Times.AT_NOT_BEFORE;
            Base base = source.copy(
                    new ImageRequest(operation.id(), epoch.number(), notBefore, request.bytesPerSecond())
                            .serving(goesBack ? sinceJoining : Times.PRESENT),
                    heldLease);
            source.requireRestorable(heldLease); // A copy can take hours.
            check(heldLease, () -> missingSince(base));
            Base earlier = goesBack
                    ? ImageCopy.chain(archive, operation.id(), base.group())
                            .tail()
                            .state()
                            .earlier()
                    : null;
            boolean allLogged = !bases.isEmpty()
                    && badUntil.isEmpty()
                    && !lacksRestoredDocuments
                    && source.exclusionsVersion() == 0
                    && heldLease.token() == 1
                    && source.hasRunSince(stored.lineOf(bases.getLast()));
            endPart(heldLease, base, earlier, exclusions, allLogged);
        } else {
            heldLease.activate();
            endPart(heldLease, null, null, exclusions, false);
        }
    }

    /** If so, its fills are in an earlier epoch, which no image of this one reads. An import waits for a copy of the present. */
    private static boolean wasOverBefore(Epoch epoch, AwaitedBase awaited, LedgerState ledger) {
        return awaited.kind() == AwaitedBase.Kind.SOURCE
                && awaited.cleanAt(ledger).orElse(ClusterTime.MAX).isBefore(epoch.start());
    }

    private void endPart(
            HeldLease heldLease, @Nullable Base copied, @Nullable Base earlier, long exclusions, boolean allLogged) {
        ClusterTime now = source.confirmedTime(heldLease);
        ClusterTime looked = new LateLook(archive, source.group(), copied, heldLease, clock).pastBacklog(now);
        heldLease.note(copied == null ? "nothing to copy" : "copied");
        ClusterTime readyAt = now.max(looked).max(copied == null ? now : copied.time());
        heldLease.save(new Part(copied, readyAt, source.omissions(), exclusions, looked, earlier, allLogged));
    }

    /** What a check finds is noted in the store, where this part and the cut see that the group needs a new image. */
    private static void check(HeldLease heldLease, Supplier<List<String>> check) {
        heldLease.note("checking");
        Work.enter(WorkKind.CHECKING);
        heldLease.waiting(check).forEach(heldLease::post);
    }

    /** A search returns only what is news, so the comparison may meet damage that the self-check has just reported. */
    private List<String> faultsSince(Base base, GroupView stored, HeldLease heldLease) {
        try {
            List<String> missing = missingSince(base);
            return missing.isEmpty() ? source.compareCatalog(heldLease) : missing;
        } catch (Damaged | MissingObject unreadable) {
            if (archive.withdrawals().imageWantedAfter(stored).isEmpty()) {
                throw unreadable;
            }
            return List.of();
        }
    }

    private List<String> missingSince(Base base) {
        List<String> own = new DamageSearch(archive, source.group(), clock).missingSince(base);
        return own.isEmpty() ? new FillSourceCheck(archive, source.group(), clock).run(base) : own;
    }

    /** The log must be running before any document is read. */
    private Epoch awaitLog(HeldLease heldLease) {
        PollBackoff backoff = new PollBackoff(heldLease, clock);
        while (true) {
            Optional<Epoch> epoch =
                    archive.log(source.group().id()).tail().state().openEpoch();
            if (epoch.isPresent()) {
                return epoch.get();
            }
            backoff.pause("waiting for the log to start");
        }
    }
}
