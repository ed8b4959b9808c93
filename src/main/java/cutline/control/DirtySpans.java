package cutline.control;

import cutline.archive.DirtySpan;
import cutline.archive.Ledger;
import cutline.archive.LedgerState;
import cutline.base.ClusterTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The cluster's own record of the times at which restores were changing it. A restore writes it before its first live
 * change, whether or not the store can be written. The leading group's log holder copies it to the ledger before it
 * stores any later time, and no time is restorable without that log. So a store never offers a mixed time.
 */
public final class DirtySpans {
    public static final String ROW = "restore/dirty-spans";

    private static final int MOST_KEPT = 1000;

    private final Rows<Spans> rows;

    /** Oldest first. */
    public record Spans(List<DirtySpan> spans) {}

    public DirtySpans(Control control) {
        this.rows = new Rows<>(control.table(), ROW, Spans.class);
    }

    public boolean has(String operation) {
        return read().stream().anyMatch(span -> span.operation().equals(operation));
    }

    /** False if no restore is on record as begun by {@code time}. */
    public boolean hasAnyBy(ClusterTime time) {
        return read().stream().anyMatch(span -> !span.after().isAfter(time));
    }

    public boolean isOpen(String operation) {
        return read().stream()
                .anyMatch(span ->
                        span.operation().equals(operation) && span.until().equals(ClusterTime.MAX));
    }

    /** Whether a span is open which no reader gets past, not even one who names a time. */
    public boolean hideThePresent() {
        List<DirtySpan> spans = read();
        return spans.stream().anyMatch(span -> span.isOpen() && !span.isPartialAmong(spans));
    }

    /** Only an operation's first call counts, and none after {@link #abandon}. */
    public void begin(String operation, ClusterTime after) {
        update(spans -> {
            spans.putIfAbsent(operation, new DirtySpan(operation, after, ClusterTime.MAX));
            return spans;
        });
    }

    /** The same for a restore that {@linkplain DirtySpan#isPartialAmong is partial}. */
    public void beginPartial(String operation, ClusterTime after) {
        update(spans -> {
            DirtySpan mark = spans.computeIfAbsent(operation, _ -> new DirtySpan(operation, after, ClusterTime.MAX))
                    .partialMark();
            spans.putIfAbsent(mark.operation(), mark);
            return spans;
        });
    }

    /** For a restore that has changed nothing. An empty span stays, so that a late {@link #begin} does nothing. */
    public void abandon(String operation, ClusterTime after) {
        update(spans -> {
            spans.put(operation, new DirtySpan(operation, after, after.next()));
            return spans;
        });
    }

    /** Adds an empty span under each name. See {@link cutline.archive.AwaitedBase} for what that says. */
    public void mark(List<String> names, ClusterTime after) {
        update(spans -> {
            names.forEach(name -> spans.putIfAbsent(name, new DirtySpan(name, after, after.next())));
            return spans;
        });
    }

    /** Ends the open spans, a failed restore's included, that began before {@code cleanAt}. */
    public void end(ClusterTime cleanAt) {
        update(spans -> {
            spans.replaceAll((_, span) -> span.endedAt(cleanAt));
            return spans;
        });
    }

    /**
     * For a cluster that takes a store over. Its stored log, which ends at {@code settled}, is of a history whose restores
     * are all in the ledger, or have expired. Restores that ran here meanwhile, on a copy, say nothing about those times.
     */
    public void leaveStoredHistory(LedgerState ledger, ClusterTime settled) {
        Map<String, DirtySpan> stored = byOperation(ledger.dirty());
        update(spans -> {
            spans.replaceAll((operation, span) -> stored.containsKey(operation)
                            || !span.until().isAfter(ledger.floor())
                    ? span
                    : new DirtySpan(
                            operation, span.after().max(settled), span.until().max(settled.next())));
            return spans;
        });
    }

    /** Adds the spans that the ledger lacks, and ends those that have ended here. It never opens one again. */
    public void copyTo(Ledger ledger) {
        List<DirtySpan> recorded = read();
        if (recorded.isEmpty()) {
            return;
        }
        ledger.update(state -> {
            List<DirtySpan> spans = new ArrayList<>(state.dirty());
            Map<String, DirtySpan> missing = byOperation(recorded);
            spans.replaceAll(span -> {
                DirtySpan namesake = missing.remove(span.operation());
                // An abandoned span is empty here, and may lie before the ledger's.
                return namesake == null
                        ? span
                        : span.endedAt(namesake.until().max(span.after().next()));
            });
            missing.values().stream()
                    .filter(span -> span.until().isAfter(state.floor()))
                    .forEach(spans::add);
            return state.withDirty(spans);
        });
    }

    private List<DirtySpan> read() {
        return rows.value(Rows.ONLY).map(Spans::spans).orElse(List.of());
    }

    private void update(UnaryOperator<Map<String, DirtySpan>> change) {
        rows.change(Rows.ONLY, new Spans(List.of()), before -> {
            List<DirtySpan> after =
                    List.copyOf(change.apply(byOperation(before.spans())).values());
            return new Spans(after.subList(Math.max(0, after.size() - MOST_KEPT), after.size()));
        });
    }

    private static Map<String, DirtySpan> byOperation(List<DirtySpan> spans) {
        Map<String, DirtySpan> named = new LinkedHashMap<>();
        spans.forEach(span -> named.put(span.operation(), span));
        return named;
    }
}
