package cutline.selfcheck;

import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Unexamined;
import cutline.archive.Withdrawal;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.OldWording;
import cutline.fold.CatalogEntry;
import cutline.fold.Unfoldable;
import cutline.store.MissingObject;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks at the updates that the log left {@link Unexamined}, each on every base that it is applied to. Where a document
 * cannot be folded, it withdraws that collection from that update on, which has the group copied again.
 *
 * @param newest a base that counts even if no backup has entered it yet
 * @param time how far to look
 */
public record AmbiguityCheck(
        Archive archive, GroupView view, @Nullable Base newest, ClusterTime time, Clock clock) {
    /** Returns a line about each finding that was not known. */
    public List<String> ofUpdatesAfter(ClusterTime after) {
        List<Unexamined> notes = view.log().unexaminedAfter(after, time);
        List<String> news = new ArrayList<>();
        lastTimesOfBases().forEach((base, last) -> {
            try {
                notes.stream()
                        .flatMap(each -> each.between(base.from(), last).stream())
                        .flatMap(updates -> new AmbiguitySearch(archive, view, base, updates).run().stream())
                        .forEach(finding -> withdraw(finding, news));
            } catch (Damaged damaged) {
                news.addAll(followUp(damaged.key(), damaged, last));
            } catch (MissingObject missing) {
                news.addAll(followUp(missing.key(), missing, last));
            } catch (Unfoldable catalog) {
                failUnlessPast(catalog, last);
            }
        });
        return news;
    }

    static Withdrawal.Ground groundOf(List<Unfoldable> found) {
        return found.stream().allMatch(each -> each.ambiguousUpdate().isPresent())
                ? Withdrawal.Ground.AMBIGUOUS_UPDATES
                : Withdrawal.Ground.OTHER;
    }

    /** Why the collection called {@code name} is withdrawn. */
    static String reasonFor(Group group, String name, List<Unfoldable> found) {
        return groundOf(found) == Withdrawal.Ground.AMBIGUOUS_UPDATES
                ? "in " + group.name() + ", " + name + OldWording.OF_AMBIGUOUS_UPDATES
                : "in %s, what is stored of %s cannot be folded".formatted(group.name(), name);
    }

    /** A base serves until the next one, or until its stretch of the log ends. */
    private Map<Base, ClusterTime> lastTimesOfBases() {
        List<Base> bases =
                Stream.concat(view.bases().stream(), Stream.ofNullable(newest)).toList();
        Coverage coverage = new Coverage(view.group(), view.coverage().epochs(), bases);
        Map<Base, ClusterTime> last = new LinkedHashMap<>();
        Stream.concat(
                        bases.stream().map(base -> base.time().previous()),
                        coverage.epochs().stream().map(Epoch::settled))
                .map(time::min)
                .sorted()
                .forEach(end -> coverage.baseFor(end).ifPresent(base -> last.put(base, end)));
        return last;
    }

    private void withdraw(AmbiguitySearch.Finding finding, List<String> news) {
        BadHistory bad = new BadHistory(
                view.group().id(),
                BadHistory.Kind.WRONG,
                finding.updates().from().previous(),
                finding.updates().to());
        for (CatalogEntry collection : finding.underEachName()) {
            String reason = reasonFor(view.group(), collection.namespace(), finding.documents());
            if (archive.withdrawals()
                    .report(
                            bad,
                            groundOf(finding.documents()),
                            ClusterCheck.scopeOf(collection),
                            reason,
                            clock.now())) {
                news.add(reason);
            }
        }
    }

    /** Damage has the group copied again too. */
    private List<String> followUp(String object, Failure failure, ClusterTime last) {
        List<String> found = Charge.of(archive, view.group(), clock).followUp(object);
        if (found.isEmpty()) {
            failUnlessPast(failure, last);
        }
        return found;
    }

    /** What an earlier base suffers from must not stop the backup that replaces it. */
    private void failUnlessPast(Failure failure, ClusterTime last) {
        if (last.equals(time)) {
            throw failure;
        }
    }
}
