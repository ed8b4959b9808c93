package cutline.monitor;

import static cutline.base.Units.some;
import static cutline.monitor.Finding.problem;
import static cutline.monitor.Finding.warning;

import cutline.archive.ArchiveView;
import cutline.archive.GroupView;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.compaction.Tiers;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Settings;
import cutline.selfcheck.CheckProgress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the agents' self-check has found, and how far it has got.
 *
 * @param unmended what is wrong with today's groups, and lasts until each has a new image
 * @param withdrawn all the times that are withdrawn, by anyone
 * @param importing null unless times wait for a restore's documents to be copied from another store
 * @param readThrough every group's objects from before this have been read; null until each has finished a pass
 * @param comparedAt the oldest of the groups' last comparisons with the cluster; null until each has had one
 * @param overdue the names of the groups whose checks have stopped
 * @param unswept the names of the groups whose garbage is not going
 */
public record Checks(
        List<Withdrawal> unmended,
        List<Withdrawal> withdrawn,
        @Nullable AwaitedImport importing,
        @Nullable ClusterTime readThrough,
        @Nullable ClusterTime comparedAt,
        List<String> overdue,
        List<String> unswept,
        Losses losses,
        List<EmptiedShard> emptied) {
    public static final Checks NONE =
            new Checks(List.of(), List.of(), null, null, null, List.of(), List.of(), Losses.NONE, List.of());

    /** How long a withdrawal is news after its group has a sound image again. */
    static final Duration RECENT = Duration.ofDays(1);

    /** A whole image takes about an hour to delete. */
    private static final Duration SLOWEST_SWEEP = Duration.ofHours(2);

    static Checks of(Control control, ArchiveView view, List<GroupView> today, List<Lease> leases, Settings settings) {
        List<Optional<CheckProgress>> progress = new ArrayList<>();
        List<String> overdue = new ArrayList<>();
        List<String> unswept = new ArrayList<>();
        for (GroupView group : today) {
            progress.add(progressOf(group, leases, settings));
            if (isOverdue(progress.getLast(), group, settings)) {
                overdue.add(group.group().name());
            }
            if (isUnswept(progress.getLast(), group, settings)) {
                unswept.add(group.group().name());
            }
        }
        ClusterTime logged =
                today.stream().map(group -> group.log().settled()).reduce(ClusterTime.MIN, ClusterTime::max);
        return new Checks(
                today.stream()
                        .flatMap(group -> view.awaitingImage(group).stream())
                        .toList(),
                view.withdrawnOnRecord(),
                AwaitedImport.of(view.awaitingImport(), leases, logged).orElse(null),
                oldest(progress, CheckProgress::allReadThrough),
                oldest(progress, CheckProgress::comparedAt),
                overdue,
                unswept,
                Losses.of(control, settings.store(), view),
                today.stream()
                        .flatMap(group -> EmptiedShard.of(group, view.ledger(), () -> view, Instant.MIN).stream())
                        .toList());
    }

    static Optional<CheckProgress> progressOf(GroupView group, List<Lease> leases, Settings settings) {
        return leases.stream()
                .filter(lease ->
                        lease.job().equals(Lease.COMPACTION) && lease.group().equals(group.group()))
                .flatMap(lease -> CheckProgress.in(lease, settings.store()).stream())
                .findAny();
    }

    static boolean isOverdue(Optional<CheckProgress> progress, GroupView group, Settings settings) {
        return progress.filter(saved -> saved.isOverdue(group.log().settled(), settings.retain()))
                .isPresent();
    }

    static boolean isUnswept(Optional<CheckProgress> progress, GroupView group, Settings settings) {
        Duration allowed = Tiers.of(settings.retain()).grace().multipliedBy(2).plus(SLOWEST_SWEEP);
        return progress.filter(saved -> saved.unsweptFor(group.log().settled()).compareTo(allowed) > 0)
                .isPresent();
    }

    List<Finding> findings(Status status) {
        List<Finding> findings = new ArrayList<>(losses.findings());
        emptied.forEach(shard -> findings.add(shard.finding(status.at())));
        if (!unmended.isEmpty()) {
            findings.add(
                    problem(
                            "The store's history is bad: " + reasons(unmended) + ".",
                            "Agents take a new image themselves; 'cutline list' shows the times that are withdrawn until then."));
        }
        if (importing != null) {
            findings.add(importing.finding());
        }
        List<Withdrawal> mended = withdrawn.stream()
                .filter(each -> each.cause() != null && isRecent(each, status.at()))
                .filter(each -> unmended.stream().noneMatch(open -> Objects.equals(open.cause(), each.cause())))
                .toList();
        if (!mended.isEmpty()) {
            findings.add(warning(
                    "Some earlier times are withdrawn: " + reasons(mended) + ".", "'cutline list' shows which."));
        }
        // The checks rest while a restore runs.
        if (!overdue.isEmpty() && status.running() == null) {
            findings.add(warning(
                    "The self-check of " + some(overdue) + " is overdue.",
                    "The log of the agent that holds its compaction says why."));
        }
        if (!unswept.isEmpty() && status.running() == null) {
            findings.add(warning(
                    "Old objects of " + some(unswept) + " are not being deleted.",
                    "'cutline events' says why. Check that the credentials allow deletes."));
        }
        return findings;
    }

    private static boolean isRecent(Withdrawal withdrawal, Instant now) {
        return withdrawal.madeAt().plus(RECENT).isAfter(now)
                || withdrawal.through().instant().plus(RECENT).isAfter(now);
    }

    private static String reasons(List<Withdrawal> withdrawals) {
        return some(withdrawals.reversed().stream()
                .map(Withdrawal::reason)
                .distinct()
                .toList());
    }

    private static @Nullable ClusterTime oldest(
            List<Optional<CheckProgress>> progress, Function<CheckProgress, @Nullable ClusterTime> time) {
        return progress.stream()
                .map(group -> group.map(time).orElse(ClusterTime.MIN))
                .min(Comparator.naturalOrder())
                .filter(earliest -> earliest.isAfter(ClusterTime.MIN))
                .orElse(null);
    }
}
