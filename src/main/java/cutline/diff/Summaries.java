package cutline.diff;

import cutline.archive.RunSet;
import cutline.archive.Span;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.oplog.WriteSummary;
import cutline.oplog.WriteSummary.Tally;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
import java.util.List;
import java.util.Optional;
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
        // A summary has the time of its first write, which may be before the span.
        RunSet runs = group.runsAfter(ClusterTime.of(span.from().seconds(), 0).previous());
        KeyRange range =
                WriteSummary.range(span.from().next().seconds(), span.to().seconds());
        return log.reader()
                .scan(runs.in(range), range)
                .map(totals -> group.nameOf(WriteSummary.collectionOf(totals), totals.time())
                        .filter(wanted)
                        .flatMap(name -> inSpan(totals, runs).map(summary -> new Named(name, summary))))
                .filter(Optional::isPresent)
                .map(Optional::orElseThrow);
    }

    private Optional<WriteSummary> inSpan(Version totals, RunSet runs) {
        WriteSummary summary = WriteSummary.of(totals);
        Tally total = summary.total();
        if (!total.last().isAfter(span.from()) || total.first().isAfter(span.to())) {
            return Optional.empty();
        }
        if (isInSpan(total.first()) && isInSpan(total.last())) {
            return Optional.of(summary);
        }
        List<Key> key = List.of(WriteSummary.keyOfDetails(totals));
        Version details = log.reader().lookup(runs.around(key), key).toList().stream()
                .filter(each -> each.time().equals(totals.time()) && each.ordinal() == totals.ordinal())
                .findAny()
                .orElseThrow(() -> new Failure("the log has a summary without its details; run 'cutline verify'"));
        return Optional.of(summary.limitedTo(this::isInSpan, details));
    }

    private boolean isInSpan(ClusterTime time) {
        return time.isAfter(span.from()) && !time.isAfter(span.to());
    }
}
