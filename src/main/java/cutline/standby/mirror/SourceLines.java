package cutline.standby.mirror;

import cutline.archive.GroupView;
import cutline.archive.Seam;
import cutline.archive.Withdrawal;
import cutline.archive.Withdrawals;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.fold.CatalogEntry;
import cutline.job.HeldLease;
import cutline.oplog.Namespaces;
import cutline.past.Comparables;
import cutline.past.GroupAt;
import cutline.past.SeamComparison;
import cutline.run.RunReader;
import cutline.standby.protocol.Obstacle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Tells whether what a mirror has from some lines of bases also holds on another. A new image overrules the log, and
 * becomes known only after the mirror has passed its time.
 */
record SourceLines(GroupView view, RunReader reader, Withdrawals withdrawals, HeldLease heldLease) {
    ClusterTime lineAt(ClusterTime time) {
        return view.lineOf(view.coverage()
                .baseFor(time)
                .orElseThrow(() -> new Failure("the source's store has no image and log of "
                        + view.group().name() + " for " + time.describe())));
    }

    /**
     * The collections that may differ between any of {@code lines}. Empty while the source has yet to compare a seam,
     * unless this is to {@code compare} it, which reads the whole shard twice.
     */
    Optional<Set<UUID>> differing(Set<ClusterTime> lines, boolean compare) {
        Set<UUID> differing = new HashSet<>();
        for (Seam seam : joining(lines)) {
            Optional<List<String>> names = view.layers().verdictOn(seam).map(Seam.Verdict::differing);
            if (names.isEmpty() && !compare) {
                return Optional.empty();
            }
            differing.addAll(collections(seam, names.orElseGet(() -> compare(seam))));
        }
        return Optional.of(differing);
    }

    /**
     * The seam at which a mirror leaves the one line that it {@code holds} on its way to {@code time}, if a verdict is still
     * to come and that line is sound. By staying on it meanwhile, the mirror can go back to before the seam with no comparison.
     */
    Optional<Seam> uncrossed(Set<ClusterTime> holds, ClusterTime time) {
        ClusterTime next = lineAt(time);
        if (holds.size() != 1 || !Collections.min(holds).isBefore(next)) {
            return Optional.empty();
        }
        ClusterTime held = Collections.min(holds);
        List<Seam> seams = joining(Set.of(held, next));
        boolean stays = seams.stream()
                        .anyMatch(seam -> view.layers().verdictOn(seam).isEmpty())
                && withdrawals.read().stream()
                        .flatMap(withdrawal -> Stream.ofNullable(withdrawal.cause()))
                        .noneMatch(bad -> bad.group().equals(view.group().id())
                                && !bad.latest().isBefore(held));
        return stays ? Optional.of(seams.getFirst()) : Optional.empty();
    }

    private List<Seam> joining(Set<ClusterTime> lines) {
        List<Seam> path = new ArrayList<>();
        Set<ClusterTime> left = new HashSet<>(lines);
        ClusterTime line = Collections.min(lines);
        left.remove(line);
        for (Seam seam : view.seams()) {
            if (!left.isEmpty() && seam.id().lineBefore().equals(line)) {
                path.add(seam);
                line = seam.id().lineAfter();
                left.remove(line);
            }
        }
        if (!left.isEmpty() || path.stream().anyMatch(this::getsNoVerdict)) {
            throw new Obstacle("the source has a new image of " + view.group().name()
                    + ", which cannot be compared with the earlier one, as one is gone or damaged");
        }
        return path;
    }

    private boolean getsNoVerdict(Seam seam) {
        return view.layers().verdictOn(seam).isEmpty()
                && withdrawals.read().stream()
                        .anyMatch(each -> each.damages(seam.before(), view) || each.damages(seam.after(), view));
    }

    private List<String> compare(Seam seam) {
        heldLease.note("comparing the source's new image with its log");
        SeamComparison comparison = new SeamComparison(reader, view, seam, null);
        while (!comparison.isDone()) {
            heldLease.waiting(() -> {
                comparison.step(view, seam);
                return comparison;
            });
        }
        return comparison.differing();
    }

    /** No verdict speaks of working collections, which can become real ones. */
    private List<UUID> collections(Seam seam, List<String> names) {
        return Stream.of(view.sourcesBefore(seam), view.sourcesAt(seam.time()))
                .flatMap(side -> new GroupAt(reader, side).catalog().stream())
                .filter(entry -> Namespaces.isUserDatabase(entry.db()))
                .filter(entry -> names.contains(Seam.Verdict.TOO_MANY)
                        || names.contains(Withdrawal.visible(entry.namespace()))
                        || !Comparables.hasExactDocuments(entry))
                .map(CatalogEntry::uuid)
                .toList();
    }
}
