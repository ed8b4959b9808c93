package cutline.past;

import com.google.common.base.Suppliers;
import cutline.archive.ArchiveView;
import cutline.archive.GroupView;
import cutline.archive.Seam;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.fold.CatalogEntry;
import cutline.fold.Unfoldable;
import cutline.run.RunReader;
import cutline.store.MissingObject;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a reader of the log whether it may follow that across the copies in a span. Each group's compactor compares its
 * {@link Seam}s once and stores the verdict. Until it has, they are compared here.
 */
public record Seams(ArchiveView view, RunReader reader) {
    private static final int GROUPS_AT_ONCE = 4;

    /** Someone is waiting, and has another way. So a larger group is not compared whole on the spot. */
    private static final long MOST_RAW_BYTES_ON_THE_SPOT = 256 << 20;

    /** A reason why the log does not lead to {@code time} from the times before. */
    public record Doubt(ClusterTime time, String reason) {}

    /** The latest in the span that concerns one {@code DB.COLLECTION}. */
    public Optional<Doubt> about(String namespace, Span span) {
        String name = Withdrawal.visible(namespace);
        return latest(span, (group, seam) -> {
            List<String> differing = group.layers()
                    .verdictOn(seam)
                    .filter(Seam.Verdict::namesAll)
                    .map(Seam.Verdict::differing)
                    .orElseGet(() -> compare(group, seam, name));
            return differing.contains(name) ? differs(group, seam, List.of(name)) : Optional.empty();
        });
    }

    /** The latest in the span, apart from collections that were excluded until then, which the log marks as such. */
    public Optional<Doubt> aboutAny(Span span) {
        return latest(span, (group, seam) -> {
            Supplier<List<String>> excluded = Suppliers.memoize(() -> new GroupAt(reader, group.sourcesBefore(seam))
                    .catalog().stream()
                            .filter(CatalogEntry::isExcluded)
                            .map(entry -> Withdrawal.visible(entry.namespace()))
                            .toList());
            return at(group, seam, name -> !excluded.get().contains(name));
        });
    }

    /** Of one seam, and the collections that are {@code wanted}. */
    public Optional<Doubt> at(GroupView group, Seam seam, Predicate<String> wanted) {
        Optional<Seam.Verdict> verdict = group.layers().verdictOn(seam);
        if (verdict.isEmpty()
                && Math.max(seam.before().rawBytes(), seam.after().rawBytes()) > MOST_RAW_BYTES_ON_THE_SPOT) {
            return doubt(group, seam, "has not been compared with the log yet");
        }
        if (verdict.isPresent() && !verdict.get().namesAll()) {
            return differs(group, seam, List.of("many collections"));
        }
        try {
            List<String> differing = verdict.map(Seam.Verdict::differing).orElseGet(() -> compare(group, seam, null));
            return differs(group, seam, differing.stream().filter(wanted).toList());
        } catch (Damaged | MissingObject | Unfoldable unreadable) {
            return doubt(group, seam, "cannot be compared with the log (" + unreadable.getMessage() + ")");
        }
    }

    /** The times in the span, oldest first, at which no stored verdict says that the collection is the same on both sides. */
    public List<ClusterTime> unproven(String namespace, Span span) {
        String name = Withdrawal.visible(namespace);
        return view.groups().stream()
                .flatMap(group -> crossed(group, span)
                        .filter(seam -> group.layers()
                                .verdictOn(seam)
                                .filter(verdict -> verdict.namesAll()
                                        && !verdict.differing().contains(name))
                                .isEmpty()))
                .map(Seam::time)
                .distinct()
                .sorted()
                .toList();
    }

    private Optional<Doubt> latest(Span span, BiFunction<GroupView, Seam, Optional<Doubt>> doubt) {
        return Parallel.flatMap(
                        GROUPS_AT_ONCE,
                        view.groups(),
                        group -> crossed(group, span)
                                .flatMap(seam -> doubt.apply(group, seam).stream())
                                .toList())
                .max(Comparator.comparing(Doubt::time));
    }

    private static Stream<Seam> crossed(GroupView group, Span span) {
        return group.seams().stream().filter(seam -> seam.isCrossedBy(span));
    }

    private List<String> compare(GroupView group, Seam seam, @Nullable String only) {
        SeamComparison comparison = new SeamComparison(reader, group, seam, only);
        while (!comparison.isDone()) {
            comparison.step(group, seam);
        }
        return comparison.differing();
    }

    private static Optional<Doubt> differs(GroupView group, Seam seam, List<String> names) {
        return names.isEmpty() ? Optional.empty() : doubt(group, seam, "differs from the log in " + Units.some(names));
    }

    private static Optional<Doubt> doubt(GroupView group, Seam seam, String what) {
        return Optional.of(new Doubt(
                seam.time(),
                "the image of " + group.group().name() + " at " + seam.time().describe() + " " + what));
    }
}
