package cutline.explain;

import cutline.work.WorkKind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * By when half of the hosts that had some kind of work were through with it, 90% of them, and the last.
 *
 * @param unfinished how many of {@code hosts} are still at it. They count with their time so far
 */
public record PhaseTimes(String name, int hosts, int unfinished, double half, double ninety, double last) {
    /** Ends when a host begins to move documents. */
    static final String STARTING = "starting";

    private static final Set<WorkKind> MOVING_DOCUMENTS =
            Set.of(WorkKind.COPYING, WorkKind.BUILDING, WorkKind.LOADING, WorkKind.SURVEYING, WorkKind.REWRITING);

    /** For 50, 90 or 100. Empty while too many are still at it. */
    public Optional<Double> timeOf(int percent) {
        return Optional.of(percent <= 50 ? half : percent <= 90 ? ninety : last)
                .filter(_ -> 100 * (hosts - unfinished) >= percent * hosts);
    }

    /** In order of {@code half}. A member that the operation went on without counts with the operation's {@code seconds}. */
    static List<PhaseTimes> among(List<HostLane> lanes, double seconds) {
        DoubleStream starts = lanes.stream()
                .flatMap(lane -> lane.spans().stream()
                        .filter(span -> MOVING_DOCUMENTS.contains(span.kind()))
                        .limit(1))
                .mapToDouble(WorkSpan::start);
        return Stream.concat(
                        of(STARTING, starts, 0).stream(),
                        Arrays.stream(WorkKind.values())
                                .filter(WorkKind::isWork)
                                .flatMap(kind -> of(kind, lanes).stream()))
                .map(phase -> phase.notAfter(seconds))
                .sorted(Comparator.comparingDouble(PhaseTimes::half))
                .toList();
    }

    /** The least of {@code sorted} that at least {@code percent} of them do not exceed. */
    static double percentile(double[] sorted, int percent) {
        return sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
    }

    private PhaseTimes notAfter(double end) {
        return new PhaseTimes(name, hosts, unfinished, Math.min(half, end), Math.min(ninety, end), Math.min(last, end));
    }

    private static Optional<PhaseTimes> of(WorkKind kind, List<HostLane> lanes) {
        long unfinished = lanes.stream()
                .filter(lane -> lane.isAtWork() && lane.spans().getLast().kind() == kind)
                .count();
        return of(
                kind.label(),
                lanes.stream().flatMap(lane -> lane.lastOf(kind).stream()).mapToDouble(WorkSpan::end),
                (int) unfinished);
    }

    private static Optional<PhaseTimes> of(String name, DoubleStream ends, int unfinished) {
        double[] sorted = ends.sorted().toArray();
        return sorted.length == 0
                ? Optional.empty()
                : Optional.of(new PhaseTimes(
                        name,
                        sorted.length,
                        unfinished,
                        percentile(sorted, 50),
                        percentile(sorted, 90),
                        percentile(sorted, 100)));
    }
}
