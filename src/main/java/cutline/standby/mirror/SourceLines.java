package cutline.standby.mirror;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import cutline.archive.GroupView;
import cutline.archive.Seam;
import cutline.archive.Sources;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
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
     * The collections that may differ between any of {@code lines}, which {@link #areJoined}. Empty while the source has yet
     * to compare a seam, unless this is to {@code compare} it, which reads the whole shard twice.
     */
    Optional<Set<UUID>> differing(Set<ClusterTime> lines, boolean compare) {
        Set<UUID> differing = new HashSet<>();
        Map<Seam.Id, Seam> standing = Maps.uniqueIndex(view.seams(), Seam::id);
        for (Seam.Id id : joining(lines).orElseThrow()) {
            Seam seam = standing.get(id);
            if (seam == null) {
                differing.addAll(collections(Stream.of(view.sourcesAt(id.time())), List.of()));
                continue;
            }
            Optional<List<String>> names = view.layers().verdictOn(seam).map(Seam.Verdict::differing);
            if (names.isEmpty() && !compare) {
                return Optional.empty();
            }
            differing.addAll(collections(
                    Stream.of(view.sourcesBefore(seam), view.sourcesAt(seam.time())),
                    names.orElseGet(() -> compare(seam))));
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
        Set<Seam.Id> path = joining(Set.of(held, next)).orElse(Set.of());
        List<Seam> seams =
                view.seams().stream().filter(seam -> path.contains(seam.id())).toList();
        boolean stays = seams.stream()
                        .anyMatch(seam -> view.layers().verdictOn(seam).isEmpty())
                && seams.getFirst().id().lineBefore().equals(held)
                && withdrawals.read().stream()
                        .flatMap(withdrawal -> Stream.ofNullable(withdrawal.cause()))
                        .noneMatch(bad -> bad.group().equals(view.group().id())
                                && !bad.latest().isBefore(held));
        return stays ? Optional.of(seams.getFirst()) : Optional.empty();
    }

    /** False if no verdict will ever say how they differ, as an image is gone or damaged. */
    boolean areJoined(Set<ClusterTime> lines) {
        return joining(lines).isPresent();
    }

    /** A verdict that two lines agree still holds when the image of either is deleted, and its seam with it. */
    private Optional<Set<Seam.Id>> joining(Set<ClusterTime> lines) {
        List<Seam.Id> agreed = Optional.ofNullable(view.layers().verdicts()).orElse(List.of()).stream()
                .filter(verdict -> verdict.differing().isEmpty())
                .map(Seam.Verdict::seam)
                .filter(seam -> view.coverage().baseFor(seam.time()).isPresent())
                .toList();
        Stream<Seam.Id> standing = comparableSeams().stream().map(Seam::id);
        return path(lines, agreed)
                .or(() -> path(lines, Stream.concat(agreed.stream(), standing).toList()));
    }

    /** Those of {@code seams} that lead, either way, from the oldest of {@code lines} to all the others. */
    private static Optional<Set<Seam.Id>> path(Set<ClusterTime> lines, List<Seam.Id> seams) {
        Map<ClusterTime, Set<Seam.Id>> ways = new HashMap<>(Map.of(Collections.min(lines), Set.of()));
        for (int known = 0; known < ways.size(); ) {
            known = ways.size();
            for (Seam.Id seam : seams) {
                Set<Seam.Id> way = ways.get(ways.containsKey(seam.lineBefore()) ? seam.lineBefore() : seam.lineAfter());
                if (way != null) {
                    Set<Seam.Id> further = Sets.union(way, Set.of(seam)).immutableCopy();
                    ways.putIfAbsent(seam.lineBefore(), further);
                    ways.putIfAbsent(seam.lineAfter(), further);
                }
            }
        }
        return ways.keySet().containsAll(lines)
                ? Optional.of(lines.stream().map(ways::get).flatMap(Set::stream).collect(Collectors.toSet()))
                : Optional.empty();
    }

    private List<Seam> comparableSeams() {
        return view.seams().stream().filter(seam -> !getsNoVerdict(seam)).toList();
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
    private List<UUID> collections(Stream<Sources> sides, List<String> names) {
        return sides.flatMap(side -> new GroupAt(reader, side).catalog().stream())
                .filter(entry -> Namespaces.isUserDatabase(entry.db()))
                .filter(entry -> names.contains(Seam.Verdict.TOO_MANY)
                        || names.contains(Withdrawal.visible(entry.namespace()))
                        || !Comparables.hasExactDocuments(entry))
                .map(CatalogEntry::uuid)
                .toList();
    }
}
