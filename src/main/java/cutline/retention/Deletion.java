package cutline.retention;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.KeptBackup;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Seam;
import cutline.archive.Span;
import cutline.archive.Window;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.past.Seams;
import cutline.run.RunReader;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** Takes one backup out of the ledger, and off the list of kept ones. Its objects are garbage from then on. */
public record Deletion(Archive archive, String id) {
    /**
     * @param rest the ledger without this backup
     * @param overruled the history that its images corrected, which nothing may fall back on
     * @param givenUp also the times that are withdrawn, as other collections can be read then and they can be put back
     */
    public record Plan(LedgerState rest, List<BadHistory> overruled, List<Span> givenUp, List<Span> restorable) {}

    public Plan apply() {
        AtomicReference<Plan> carriedOut = new AtomicReference<>(plan(archive.contents()));
        archive.ledger().update(ledger -> {
            // After a lost reply the change is tried again on a ledger that already shows it.
            if (!isListed(ledger)) {
                return ledger;
            }
            Plan plan = plan(ledger);
            // These withdraw nothing for as long as the ledger has the images.
            plan.overruled()
                    .forEach(bad -> archive.withdrawals()
                            .report(
                                    bad,
                                    null,
                                    "the image of backup " + id + " was deleted, and the log may lack what it held",
                                    Instant.now()));
            carriedOut.set(plan);
            return plan.rest();
        });
        archive.keptBackups().update(list -> list.without(backup -> backup.id().equals(id)));
        return Objects.requireNonNull(carriedOut.get());
    }

    /** Refuses if another backup, or a running operation, needs it. */
    public Plan plan(LedgerState ledger) {
        if (ledger.undecided().contains(id)) {
            throw new Refused("backup " + id + " is running; cancel it first");
        }
        ArchiveView view = new ArchiveView(archive, ledger);
        List<Span> own = view.keptBelowFloor().stream()
                .filter(kept -> kept.id().equals(id) && kept.time().isBefore(ledger.floor()))
                .map(KeptBackup::span)
                .toList();
        if (!own.isEmpty()) {
            requireNoRestore(ledger);
            return new Plan(ledger, List.of(), own, Span.without(view.restorable(), own));
        }
        Outcome backup = view.backup(id)
                .orElseThrow(
                        () -> new Refused("this store has no backup " + id + "; 'cutline list' shows those it has"));
        LedgerState rest = ledger.withBackups(
                ledger.backups().stream().filter(other -> !other.equals(backup)).toList());
        if (!backup.isDone()) {
            return new Plan(rest, List.of(), List.of(), view.restorable());
        }
        requireNothingRunning(ledger);
        requireAnotherGoodBackup(view.window(), rest);
        // A base that this backup made unneeded may be about to go, so nothing may fall back on it.
        Set<Base> unneeded = ExpiryRule.unneededBases(view, ledger.floor());
        ArchiveView after = new ArchiveView(archive, rest);
        List<BadHistory> overruled = overruledBy(backup, view);
        RangeSet<ClusterTime> lost = TreeRangeSet.create();
        Stream.of(
                        // Its image may be what ends a withdrawal.
                        lost(view, after, unneeded),
                        lost(view.ignoringWithdrawals(), after.ignoringWithdrawals(), unneeded),
                        overruled.stream()
                                .flatMap(bad -> after.spoiledBy(bad).stream())
                                .toList())
                .flatMap(List::stream)
                .forEach(
                        span -> lost.add(Range.closedOpen(span.from(), span.to().next())));
        List<Span> stored = view.ignoringWithdrawals().window().spans();
        List<Span> givenUp = Span.without(stored, Span.without(stored, Span.allOf(lost)));
        requireNoDependents(givenUp, rest);
        return new Plan(
                ExpiryRule.withoutBases(rest, unneeded), overruled, givenUp, Span.without(view.restorable(), givenUp));
    }

    /** The log can take an image's place only where the two are known to agree. */
    private List<BadHistory> overruledBy(Outcome backup, ArchiveView view) {
        Seams seams = new Seams(view, new RunReader(archive.store()));
        return view.groups().stream()
                .flatMap(group -> group.seams().stream()
                        .filter(seam -> backup.bases().contains(seam.after()))
                        .filter(seam -> seams.at(group, seam, _ -> true).isPresent()))
                .map(Seam::after)
                .map(image -> new BadHistory(
                        image.group(),
                        BadHistory.Kind.WRONG,
                        image.time().previous(),
                        image.from().previous()))
                .toList();
    }

    private boolean isListed(LedgerState ledger) {
        return ledger.undecided().contains(id) || ledger.backup(id).isPresent();
    }

    private void requireNoRestore(LedgerState ledger) {
        if (!ledger.pins().isEmpty()) {
            throw new Refused(
                    "restore " + ledger.pins().getFirst().operation().split("/", 2)[0] + " may depend on backup " + id
                            + "; wait for it to end, and after a restore by files for the next image and any late member");
        }
    }

    private void requireNothingRunning(LedgerState ledger) {
        requireNoRestore(ledger);
        if (!ledger.undecided().isEmpty()) {
            throw new Refused("backup " + ledger.undecided().getFirst() + " is running and may depend on backup " + id
                    + "; wait for it to end");
        }
    }

    private void requireAnotherGoodBackup(Window before, LedgerState rest) {
        if (rest.backups().stream().noneMatch(other -> isIn(before.spans(), other))) {
            throw new Refused(
                    "backup " + id + " is the last good backup; take another with 'cutline backup --full' first");
        }
    }

    private void requireNoDependents(List<Span> givenUp, LedgerState rest) {
        List<String> dependents = rest.backups().stream()
                .filter(other -> isIn(givenUp, other))
                .map(Outcome::id)
                .toList();
        if (dependents.size() == 1) {
            throw new Refused(
                    "backup " + dependents.getFirst() + " depends on the images of backup " + id + "; delete it first");
        }
        if (!dependents.isEmpty()) {
            throw new Refused(
                    dependents.size() + " backups, from " + dependents.getFirst() + " to " + dependents.getLast()
                            + ", depend on the images of backup " + id + "; delete them first, or let them expire");
        }
    }

    private static boolean isIn(List<Span> times, Outcome backup) {
        ClusterTime time = backup.time();
        return time != null && times.stream().anyMatch(span -> span.contains(time));
    }

    private static List<Span> lost(ArchiveView before, ArchiveView after, Set<Base> unneeded) {
        return Span.without(
                before.window().spans(), windowWithout(after.window(), unneeded).spans());
    }

    private static Window windowWithout(Window window, Set<Base> unneeded) {
        List<Coverage> groups = window.groups().stream()
                .map(group -> new Coverage(
                        group.group(),
                        group.epochs(),
                        group.bases().stream()
                                .filter(base -> !unneeded.contains(base))
                                .toList()))
                .toList();
        return new Window(groups, window.floor(), window.dirty());
    }
}
