package cutline.cli.output;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Rows of text, printed so that their cells line up. */
public final class Columns {
    static final String GAP = "  ";
    private static final String NOTHING = "-";

    private final List<List<String>> rows = new ArrayList<>();

    /** Names come from the database, and must not be able to send commands to the terminal. */
    public static String printable(String text) {
        return CharMatcher.javaIsoControl().replaceFrom(text, '?');
    }

    public Columns row(@Nullable Object... cells) {
        rows.add(Arrays.stream(cells)
                .map(cell -> cell == null ? NOTHING : printable(cell.toString()))
                .toList());
        return this;
    }

    /** Each row, with every cell padded to the width of its column. */
    public List<String> lines() {
        int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
        for (List<String> row : rows) {
            for (int i = 0; i < row.size(); i++) {
                widths[i] = Math.max(widths[i], row.get(i).length());
            }
        }
        return rows.stream().map(row -> line(row, widths)).toList();
    }

    private static String line(List<String> row, int[] widths) {
        List<String> cells = new ArrayList<>();
        for (int i = 0; i < row.size(); i++) {
            cells.add(Strings.padEnd(row.get(i), widths[i], ' '));
        }
        return String.join(GAP, cells);
    }

    @Override
    public String toString() {
        return lines().stream().map(line -> line.stripTrailing() + "\n").collect(Collectors.joining());
    }
}
