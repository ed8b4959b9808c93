package cutline.cli;

import com.google.common.base.Strings;
import cutline.base.Units;
import cutline.cli.output.Columns;
import cutline.explain.HostLane;
import cutline.explain.WorkSpan;
import cutline.work.WorkKind;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws each host's work as a line of letters, with time running from left to right. */
record WorkBars(List<HostLane> lanes, double seconds) {
    private static final int WIDTH = 60;

    @Override
    public String toString() {
        // A member that a restore went on without works past its end.
        double end = lanes.stream().mapToDouble(HostLane::finish).reduce(seconds, Math::max);
        Columns table = new Columns().row("HOST", "GROUP", "0" + Strings.padStart(Units.seconds(end), WIDTH - 1, ' '));
        lanes.forEach(lane -> table.row(lane.host(), lane.group().name(), bar(lane, end / WIDTH)));
        return table + legend() + "\n";
    }

    private static String bar(HostLane lane, double secondsEach) {
        return IntStream.range(0, WIDTH)
                .mapToObj(column -> letterAt(lane, column * secondsEach, (column + 1) * secondsEach))
                .collect(Collectors.joining());
    }

    private static String letterAt(HostLane lane, double from, double to) {
        return lane.spans().stream()
                .filter(span -> overlap(span, from, to) > 0)
                .max(Comparator.comparingDouble(span -> overlap(span, from, to)))
                .map(span -> letterOf(span.kind()))
                .orElse(" ");
    }

    private static double overlap(WorkSpan span, double from, double to) {
        return Math.min(to, span.end()) - Math.max(from, span.start());
    }

    private String legend() {
        return lanes.stream()
                .flatMap(lane -> lane.spans().stream())
                .map(WorkSpan::kind)
                .distinct()
                .sorted()
                .map(kind -> letterOf(kind) + " " + kind.label())
                .collect(Collectors.joining("  "));
    }

    private static String letterOf(WorkKind kind) {
        return switch (kind) {
            case PREPARING -> "p";
            case CHECKING -> "k";
            case COPYING, BUILDING, REWRITING -> "#";
            case CUTTING, CATCHING_UP -> "c";
            case STAGING -> "s";
            case DEFINING -> "d";
            case LOADING -> "=";
            case SURVEYING -> "v";
            case RESTARTING -> "r";
            case FINISHING -> "f";
            case BLOCKING -> "B";
            case CHANGING -> "C";
            case SWITCHING -> "S";
            case TIDYING -> "t";
            case WAITING -> ".";
            case ABSENT -> "!";
        };
    }
}
