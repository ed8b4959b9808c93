package cutline.cli;

import com.google.common.base.Strings;
import cutline.base.Units;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.diff.SchemaChanges;
import cutline.diff.SchemaChanges.Change;
import cutline.filter.FieldPath;
import cutline.oplog.WriteSummary.Tally;
import cutline.restore.plan.Scope;
import cutline.search.Activity;
import cutline.search.Activity.Kind;
import cutline.search.ChangeReport;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What {@code changes} shows a person: a chart for each busy collection, what was done to collections, and the next step. */
final class ChangesScreen {
    private static final String BARS = "▁▂▃▄▅▆▇█";
    private static final String INDENT = " ".repeat("  inserts  ".length());
    private static final int INDEXES_SHOWN = 10;
    private static final int MOST_CHARTS = 10;
    private static final int MOST_FIELDS = 12;
    private static final int FIELDS_IN_A_LINE = 5;
    private static final int COLUMNS_A_LABEL = 15;
    private static final long MINUTE = 60;
    private static final long QUARTER_HOUR = 900;

    private final ChangeReport report;
    private final boolean ofOneCollection;
    private final @Nullable FieldPath field;
    private final @Nullable String bad;
    private final DateTimeFormatter clock;
    private final StringBuilder text = new StringBuilder();

    ChangesScreen(ChangeReport report, @Nullable String scope, @Nullable FieldPath field, @Nullable String bad) {
        this.report = report;
        this.ofOneCollection = scope != null && !Scope.namesDatabase(scope);
        this.field = field;
        this.bad = bad;
        long each = report.axis().secondsEach();
        this.clock = DateTimeFormatter.ofPattern(
                        each < MINUTE ? "HH:mm:ss" : each <= QUARTER_HOUR ? "HH:mm" : "MM-dd HH:mm", Locale.ROOT)
                .withZone(ZoneOffset.UTC);
        line("%s after %s, through %s."
                .formatted(
                        title(),
                        report.span().from().describe(),
                        report.span().to().describe()));
        addCharts();
        addEvents();
        addConclusion();
    }

    @Override
    public String toString() {
        return text.toString();
    }

    private String title() {
        return (bad != null ? "Writes that first made a document match " + bad.strip() : "Writes")
                + (field == null ? "" : (bad == null ? " to " : ", to ") + field);
    }

    private void addCharts() {
        List<Map.Entry<String, Activity>> collections = report.collections();
        if (collections.isEmpty()) {
            line(report.leftOut().isEmpty() && report.unknown().isEmpty() ? "There were none." : "None were counted.");
            return;
        }
        line("A column is " + Units.span(Duration.ofSeconds(report.axis().secondsEach())) + ", and times are UTC.");
        collections.stream().limit(MOST_CHARTS).forEach(each -> addChart(each.getKey(), each.getValue()));
        if (collections.size() > MOST_CHARTS) {
            line("");
            line("Quieter: "
                    + Units.some(collections.stream()
                            .skip(MOST_CHARTS)
                            .map(Map.Entry::getKey)
                            .toList())
                    + ". Name one to see it, or give --json.");
        }
    }

    private void addChart(String name, Activity activity) {
        line("");
        line("%s: %s, %s, %s"
                .formatted(
                        name,
                        Units.count(activity.count(Kind.INSERTS), "insert"),
                        Units.count(activity.count(Kind.UPDATES), "update"),
                        Units.count(activity.count(Kind.DELETES), "delete")));
        for (Kind kind : Kind.values()) {
            List<Long> columns = activity.columns(kind);
            long most = Collections.max(columns);
            if (most > 0) {
                line(String.format(
                        Locale.ROOT,
                        "  %s  %s  most: %,d at %s",
                        Json.label(kind),
                        bars(columns, most),
                        most,
                        clock.format(report.axis().startOf(columns.indexOf(most)))));
            }
        }
        line(INDENT + labels());
        if (ofOneCollection) {
            addFieldTable(activity);
        } else if (!activity.fields().isEmpty()) {
            line("  fields   "
                    + activity.fields().stream()
                            .limit(FIELDS_IN_A_LINE)
                            .map(each -> String.format(
                                    Locale.ROOT,
                                    "%s (%,d)",
                                    each.getKey(),
                                    each.getValue().count()))
                            .collect(Collectors.joining(", "))
                    + (activity.fields().size() > FIELDS_IN_A_LINE ? ", ..." : ""));
        }
        if (activity.replacements() > 0) {
            line("  " + Units.count(activity.replacements(), "update")
                    + " replaced a whole document; --field looks inside those.");
        }
    }

    /** A column with any write at all shows. */
    private static String bars(List<Long> columns, long most) {
        return columns.stream()
                .map(count -> count == 0
                        ? " "
                        : String.valueOf(BARS.charAt((int) Math.ceilDiv(count * BARS.length(), most) - 1)))
                .collect(Collectors.joining());
    }

    private String labels() {
        StringBuilder labels = new StringBuilder();
        for (int column = 0; column < report.axis().columns(); column += COLUMNS_A_LABEL) {
            labels.append(Strings.padEnd("^" + clock.format(report.axis().startOf(column)), COLUMNS_A_LABEL, ' '));
        }
        return labels.toString();
    }

    private void addFieldTable(Activity activity) {
        List<Map.Entry<String, Tally>> fields = activity.fields();
        if (fields.isEmpty()) {
            return;
        }
        Columns table = new Columns().row("FIELD", "UPDATES", "FIRST", "LAST");
        fields.stream()
                .limit(MOST_FIELDS)
                .forEach(each -> table.row(
                        each.getKey(),
                        String.format(Locale.ROOT, "%,d", each.getValue().count()),
                        each.getValue().first().instant(),
                        each.getValue().last().instant()));
        line("");
        table.lines().forEach(row -> line("  " + row));
        if (fields.size() > MOST_FIELDS) {
            line("  --json has " + Units.count(fields.size() - MOST_FIELDS, "more field") + ".");
        }
    }

    private void addEvents() {
        List<Change> changes = report.schemaChanges();
        if (changes.isEmpty()) {
            return;
        }
        Columns table = new Columns().row("TIME", "LAST GOOD TIME", "");
        changes.forEach(change -> table.row(
                change.time().instant(),
                change.lastGoodTime() == null ? "none" : change.lastGoodTime(),
                change.namespace() + " " + change.what() + (hasEarlierTime(change) ? " (*)" : "")));
        line("");
        table.lines().forEach(this::line);
        if (changes.stream().anyMatch(ChangesScreen::hasEarlierTime)) {
            line("(*) The moment before it cannot be restored, so its last good time may lack some writes.");
        }
        changes.reversed().stream()
                .filter(change -> change.kind() == SchemaChanges.Kind.DROPPED)
                .findFirst()
                .filter(drop -> drop.lastGoodTime() != null)
                .ifPresent(drop -> line("To bring the last one dropped back: " + restoreOf(drop)));
        report.schemaChanges().reversed().stream()
                .flatMap(change -> Optional.ofNullable(change.formerIndex()).stream()
                        .map(index -> change.namespace() + " had the index " + index.toJson()))
                .limit(INDEXES_SHOWN)
                .forEach(this::line);
    }

    private static boolean hasEarlierTime(Change change) {
        return change.lastGoodTime() != null && !change.time().previous().equals(change.lastGoodTime());
    }

    /** A plain restore would replace a collection that has taken the name since. */
    private String restoreOf(Change drop) {
        boolean taken = report.schemaChanges().stream()
                .anyMatch(change -> change.namespace().equals(drop.namespace())
                        && change.time().isAfter(drop.time()));
        return "cutline restore --only %s --time %s%s"
                .formatted(
                        quoted(drop.namespace()),
                        drop.lastGoodTime(),
                        taken ? " --as " + quoted(drop.namespace() + "_before") : "");
    }

    private void addConclusion() {
        Tally writes = report.writes();
        if (writes.count() == 0 || (bad == null && field == null)) {
            return;
        }
        line("");
        line("The first was at %s, and the last at %s."
                .formatted(writes.first().describe(), writes.last().describe()));
        String choice = (bad == null ? "" : " --bad " + quoted(bad.strip()))
                + (field == null ? "" : " --field " + quoted(field.toString()));
        line("To see what taking them back would do:");
        report.collections().stream()
                .limit(MOST_CHARTS)
                .forEach(each -> line("  cutline undo %s --since %s --until %s%s"
                        .formatted(
                                quoted(each.getKey()),
                                each.getValue().total().first().previous(),
                                each.getValue().total().last(),
                                choice)));
    }

    /** For a shell. */
    private static String quoted(String word) {
        return word.matches("[\\w.-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    private void line(String line) {
        text.append(Columns.printable(line).stripTrailing()).append('\n');
    }
}
