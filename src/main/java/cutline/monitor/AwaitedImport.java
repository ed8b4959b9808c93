package cutline.monitor;

import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.control.Lease;
import cutline.control.Progress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * After a restore by files from another store, no later time is restorable until every group has copied its documents.
 *
 * @param after the last time that does not wait
 * @param percent of the group that has the most left
 * @param left at the pace so far; null until every group has saved some of its work
 */
public record AwaitedImport(
        ClusterTime after,
        List<String> reasons,
        int groups,
        int percent,
        @Nullable Duration left) {
    /** @param now the end of the log */
    static Optional<AwaitedImport> of(List<Withdrawal> withheld, List<Lease> leases, ClusterTime now) {
        if (withheld.isEmpty()) {
            return Optional.empty();
        }
        ClusterTime after = withheld.stream()
                .map(Withdrawal::after)
                .min(Comparator.naturalOrder())
                .orElseThrow();
        List<String> groups = withheld.stream()
                .map(each -> Objects.requireNonNull(each.cause()).group())
                .distinct()
                .toList();
        double done = groups.stream()
                .mapToDouble(group -> shareDone(group, leases))
                .min()
                .orElseThrow();
        long seconds = Math.max(0, now.seconds() - after.seconds());
        return Optional.of(new AwaitedImport(
                after,
                withheld.stream().map(Withdrawal::reason).distinct().toList(),
                groups.size(),
                (int) (100 * done),
                done > 0 ? Duration.ofSeconds(Math.round((double) seconds * (1 - done) / done)) : null));
    }

    Finding finding() {
        return Finding.warning(
                "Times after a restore are not restorable yet: " + Units.some(reasons) + ". They wait for "
                        + Units.count(groups, "group")
                        + (left == null ? "" : ", at " + percent + "% with about " + Units.span(left) + " left") + ".",
                "Agents are copying them, so keep that store readable. 'cutline backup' protects the present meanwhile.");
    }

    private static double shareDone(String group, List<Lease> leases) {
        Progress progress = leases.stream()
                .filter(lease -> lease.job().equals(Lease.COMPACTION)
                        && lease.group().id().equals(group))
                .map(Lease::progress)
                .findAny()
                .orElse(Progress.NONE);
        return (double) progress.bytesDone() / (double) Math.max(1, progress.bytesTotal());
    }
}
