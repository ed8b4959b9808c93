package cutline.diff;

import com.google.common.collect.Iterators;
import cutline.archive.RunSet;
import cutline.archive.Span;
import cutline.base.Budget;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.oplog.WriteSummary;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads the {@link WriteSummary summaries} of a span, from where every group's log has them. */
public final class Summaries {
    /** Each mostly waits for the store, so memory bounds these and not processors. */
    private static final int GROUPS_AT_ONCE = Math.clamp(Budget.ofProcess().memoryBytes() >> 25, 4, 24);

    private final ClusterLog log;
    private final Span span;

    /** With the name that applications knew the collection by. */
    public record Named(String namespace, WriteSummary summary) {}

    public Summaries(ClusterLog log) {
        this.log = log;
        this.span = new Span(log.notedAfter(), log.span().to());
    }

    /** What {@link #read} covers, without its start. An older release logged the times before. */
    public Span span() {
        return span;
    }

    /** Gives {@code visitor} each group's summaries of the {@code wanted} namespaces, on several threads at once. */
    public void read(Predicate<String> wanted, Consumer<Cursor<Named>> visitor) {
        if (span.from().isBefore(span.to())) {
            Parallel.forEach(GROUPS_AT_ONCE, log.groups(), group -> {
                try (Cursor<Named> summaries = read(group, wanted)) {
                    visitor.accept(summaries);
                }
            });
        }
    }

    private Cursor<Named> read(GroupLog group, Predicate<String> wanted) {
        RunSet runs = group.runsSummarising(span.from());
        KeyRange range =
                WriteSummary.range(span.from().next().seconds(), span.to().seconds());
        Cursor<Version> all = log.reader().scan(runs.in(range), range);
        Iterator<Named> named = Iterators.concat(Iterators.transform(
                all, totals -> byName(group, totals, runs, wanted).iterator()));
        return Cursor.until(() -> Iterators.getNext(named, null), all::close);
    }

    /** A summary is of a UUID, which may have had several names in its second. */
    private List<Named> byName(GroupLog group, Version totals, RunSet runs, Predicate<String> wanted) {
        WriteSummary summary = WriteSummary.of(totals);
        Span whole = new Span(summary.total().first(), summary.total().last());
        Span asked = new Span(
                whole.from().max(span.from().max(group.span().from()).next()),
                whole.to().min(group.span().to()));
        if (asked.from().isAfter(asked.to())) {
            return List.of();
        }
        List<Named> named = new ArrayList<>();
        for (Span piece : group.cutAtRenames(summary.collection(), asked)) {
            group.nameOf(summary.collection(), piece.from()).filter(wanted).ifPresent(name -> {
                WriteSummary part =
                        piece.equals(whole) ? summary : summary.limitedTo(piece::contains, detailsOf(totals, runs));
                if (part.total().count() > 0) {
                    named.add(new Named(name, part));
                }
            });
        }
        return named;
    }

    private Version detailsOf(Version totals, RunSet runs) {
        List<Key> key = List.of(WriteSummary.keyOfDetails(totals));
        return log.reader().lookup(runs.around(key), key).toList().stream()
                .filter(each -> each.time().equals(totals.time()) && each.ordinal() == totals.ordinal())
                .findAny()
                .orElseThrow(() -> new Failure("the log has a summary without its details; run 'cutline verify'"));
    }
}
