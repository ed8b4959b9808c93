package cutline.search;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import cutline.oplog.WriteSummary;
import cutline.oplog.WriteSummary.Tally;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The writes to one collection over a span: how many of each kind in each column of a chart, and to which fields. Thread-safe. */
public final class Activity {
    /** Field names can be data, as in a map by user. */
    private static final int MOST_FIELDS = 2000;

    private final TimeAxis axis;
    private final Map<Kind, long[]> columns = new EnumMap<>(Kind.class);
    private final Map<String, Tally> fields = new HashMap<>();
    private Tally total = Tally.NONE;
    private long replacements;

    public enum Kind {
        INSERTS,
        UPDATES,
        DELETES
    }

    Activity(TimeAxis axis) {
        this.axis = axis;
        for (Kind kind : Kind.values()) {
            columns.put(kind, new long[axis.columns()]);
        }
    }

    public synchronized Tally total() {
        return total;
    }

    public synchronized List<Long> columns(Kind kind) {
        return List.copyOf(Longs.asList(requireNonNull(columns.get(kind))));
    }

    public long count(Kind kind) {
        return columns(kind).stream().mapToLong(Long::longValue).sum();
    }

    /** The updates to each path, the busiest first. A path counts the updates inside it too. */
    public synchronized List<Map.Entry<String, Tally>> fields() {
        return Map.copyOf(fields).entrySet().stream()
                .sorted(Comparator.comparingLong((Map.Entry<String, Tally> field) ->
                                -field.getValue().count())
                        .thenComparing(Map.Entry::getKey))
                .toList();
    }

    /** The updates that {@link #fields} does not know about, as the log has only their results. */
    public synchronized long replacements() {
        return replacements;
    }

    synchronized void add(WriteSummary summary) {
        summary.tallies().forEach((label, tally) -> {
            switch (label) {
                case WriteSummary.INSERT -> add(Kind.INSERTS, tally);
                case WriteSummary.UPDATE -> add(Kind.UPDATES, tally);
                case WriteSummary.DELETE -> add(Kind.DELETES, tally);
                case WriteSummary.REPLACEMENT -> replacements += tally.count();
                case WriteSummary.UNLISTED -> {}
                default -> addField(label.endsWith(".") ? label.substring(0, label.length() - 1) : label, tally);
            }
        });
    }

    /** {@code tally} lies within one second. */
    synchronized void add(Kind kind, Tally tally) {
        requireNonNull(columns.get(kind))[axis.columnOf(tally.first())] += tally.count();
        total = total.plus(tally);
    }

    synchronized void addField(String path, Tally tally) {
        if (fields.size() < MOST_FIELDS || fields.containsKey(path)) {
            fields.merge(path, tally, Tally::plus);
        }
    }

    /** Nothing else may be using {@code other}. */
    synchronized void addAll(Activity other) {
        other.columns.forEach((kind, counts) -> {
            long[] own = requireNonNull(columns.get(kind));
            Arrays.setAll(own, column -> own[column] + counts[column]);
        });
        other.fields.forEach(this::addField);
        total = total.plus(other.total);
        replacements += other.replacements;
    }
}
