package cutline.restore.plan;

import com.google.common.base.Splitter;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The databases and collections that one option chooses.
 *
 * @param names each exactly {@code DB} or {@code DB.COLLECTION}, even if it has a {@code *}
 * @param patterns in which {@code *} matches any run of characters, dots included
 */
public record NamePatterns(List<String> names, List<String> patterns) {
    public static final NamePatterns NONE = new NamePatterns(List.of(), List.of());
    public static final String ANY = "*";

    public boolean isEmpty() {
        return names.isEmpty() && patterns.isEmpty();
    }

    public List<String> all() {
        return Stream.concat(names.stream(), patterns.stream()).toList();
    }

    public NamePatterns without(NamePatterns other) {
        return new NamePatterns(
                names.stream().filter(name -> !other.names.contains(name)).toList(),
                patterns.stream()
                        .filter(pattern -> !other.patterns.contains(pattern))
                        .toList());
    }

    /** Whether all of {@code entry}, which is {@code DB} or {@code DB.COLLECTION}, is chosen. */
    public boolean choose(String entry) {
        return names.stream().anyMatch(name -> Scope.isWithin(entry, name))
                || patterns.stream().anyMatch(pattern -> chooses(pattern, entry));
    }

    /** Those that choose none of {@code entries}. */
    public Stream<String> unmatchedIn(Collection<String> entries) {
        return Stream.concat(
                names.stream().filter(name -> entries.stream().noneMatch(entry -> Scope.isWithin(entry, name))),
                patterns.stream().filter(pattern -> entries.stream().noneMatch(entry -> chooses(pattern, entry))));
    }

    /** A pattern that matches a database's name chooses all that is in it. */
    public static boolean chooses(String pattern, String entry) {
        String db = Scope.db(entry);
        return matches(pattern, entry) || matches(pattern, db) || (pattern.endsWith(ANY) && matches(pattern, db + "."));
    }

    /** Whether {@code pattern} could choose any of {@code entry}, whatever is created there. */
    static boolean mayChooseIn(String pattern, String entry) {
        String start = pattern.substring(0, pattern.indexOf(ANY));
        return chooses(pattern, entry)
                || (Scope.namesDatabase(entry) && (start.startsWith(entry + ".") || entry.startsWith(start)));
    }

    private static boolean matches(String pattern, String text) {
        List<String> pieces = Splitter.on(ANY).splitToList(pattern);
        if (!text.startsWith(pieces.getFirst())) {
            return false;
        }
        int end = pieces.getFirst().length();
        for (String piece : pieces.subList(1, pieces.size() - 1)) {
            int at = text.indexOf(piece, end);
            if (at < 0) {
                return false;
            }
            end = at + piece.length();
        }
        return text.substring(end).endsWith(pieces.getLast());
    }
}
