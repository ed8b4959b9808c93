package cutline.undo.merge;

import cutline.filter.FieldPath;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which fields an undo takes back, and which of them are counters. A path is a list, since a name may hold a dot. */
public final class FieldSelection {
    private final boolean wholeDocuments;
    private final List<FieldPath> chosen;
    private final List<FieldPath> counters;
    private final Set<List<String>> watched;

    private FieldSelection(
            boolean wholeDocuments, List<FieldPath> chosen, List<FieldPath> counters, Set<List<String>> watched) {
        this.wholeDocuments = wholeDocuments;
        this.chosen = chosen;
        this.counters = counters;
        this.watched = watched;
    }

    /** Both are dotted paths. No {@code fields} means whole documents. A counter is always chosen. */
    public static FieldSelection of(List<String> fields, List<String> counters) {
        return only(
                fields.isEmpty()
                        ? fields
                        : Stream.concat(fields.stream(), counters.stream()).toList(),
                counters);
    }

    /** The same, but {@code counters} say only how to merge what {@code fields} choose. */
    public static FieldSelection only(List<String> fields, List<String> counters) {
        return new FieldSelection(fields.isEmpty(), parse(fields), parse(counters), Set.of());
    }

    /** The same, but the values at {@code paths} are followed even where the writes of the damage cancel out. */
    public FieldSelection watching(Set<List<String>> paths) {
        return new FieldSelection(wholeDocuments, chosen, counters, paths);
    }

    private static List<FieldPath> parse(List<String> dotted) {
        return dotted.stream().map(FieldPath::parse).toList();
    }

    /** Without the fields that are the same in both. No field of an inserted or deleted document counts. */
    FieldSelection differingIn(byte @Nullable [] one, byte @Nullable [] other) {
        if (wholeDocuments) {
            return this;
        }
        List<FieldPath> differing = chosen.stream()
                .filter(field -> one != null && other != null && (field.differs(one, other) || watches(field.steps())))
                .toList();
        return new FieldSelection(false, differing, counters, watched);
    }

    boolean watches(List<String> path) {
        return watched.stream().anyMatch(each -> startsWith(path, each) || startsWith(each, path));
    }

    boolean watchesAny() {
        return !watched.isEmpty();
    }

    /** Whether all of the value at {@code path} is to be taken back. */
    boolean covers(List<String> path) {
        return wholeDocuments || chosen.stream().anyMatch(field -> startsWith(path, field.steps()));
    }

    /** Whether any of it is. */
    boolean touches(List<String> path) {
        return covers(path) || chosen.stream().anyMatch(field -> startsWith(field.steps(), path));
    }

    boolean isCounter(List<String> path) {
        return counters.contains(new FieldPath(path));
    }

    boolean hasCounterAtOrInside(List<String> path) {
        return counters.stream().anyMatch(counter -> startsWith(counter.steps(), path));
    }

    private static boolean startsWith(List<String> path, List<String> start) {
        return path.size() >= start.size() && path.subList(0, start.size()).equals(start);
    }
}
