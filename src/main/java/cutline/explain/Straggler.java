package cutline.explain;

import com.google.common.collect.Maps;
import cutline.base.Units;
import cutline.work.Cause;
import cutline.work.Spent;
import cutline.work.WorkKind;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How late one host was, and why.
 *
 * @param seconds when it would have finished if it had never waited for others. Members restart in turns, so the one that
 *     finishes last may only have been kept waiting. For one that is still at work, it is the time so far, and it never exceeds the operation's
 * @param causeSeconds what it spent on {@code cause}
 * @param usualSeconds what the other hosts typically spent on that; null unless this one stood out from them
 * @param lostSeconds for which its agent or build was stopped, down or not heard from
 * @param successor the host that took its group's work over, if that made the group late
 */
public record Straggler(
        HostLane lane,
        double seconds,
        Cause cause,
        double causeSeconds,
        @Nullable Double usualSeconds,
        double lostSeconds,
        @Nullable String successor) {

    /** A host that is later than the others by less than this share of its time is slow for the same reason as they are. */
    private static final double STANDS_OUT = 0.2;

    /** The latest first, and of those still at work, the one with the most left. {@code workers} have much the same to do. */
    static List<Straggler> among(List<HostLane> lanes, List<HostLane> workers, double now, boolean isRunning) {
        Set<String> working = workers.stream().map(HostLane::host).collect(Collectors.toSet());
        Map<String, Spent> usual = workers.stream()
                .filter(lane -> !lane.tally().has(WorkKind.ABSENT))
                .collect(Collectors.toMap(HostLane::host, lane -> ownOf(lane, lanes)));
        return lanes.stream()
                .map(lane -> of(lane, lanes, usualBeside(lane, usual).filter(_ -> working.contains(lane.host()))))
                .map(late -> isRunning
                                && working.contains(late.host())
                                && late.lane().isBusy()
                        ? late.taking(now)
                        : late)
                .sorted(Comparator.comparingDouble(Straggler::seconds)
                        .thenComparing(late -> late.successor() != null)
                        .thenComparingDouble(Straggler::lostSeconds)
                        .thenComparingDouble(late -> late.lane().shareLeft())
                        .thenComparing(late -> late.lane().spans().getLast().kind(), Comparator.reverseOrder())
                        .reversed())
                .map(late -> late.until(now))
                .toList();
    }

    public String host() {
        return lane.host();
    }

    /** A clause about the host, such as "it waited 41.0s for the store". */
    public String why() {
        double absent = lane.secondsOf(WorkKind.ABSENT);
        boolean wasAbsent = absent > lane.tally().stoodStill();
        String what = cause == causeOfLoss(lane) && lostSeconds > STANDS_OUT * causeSeconds
                ? (wasAbsent ? "its agent was frozen or down for " : "its build stood still for ")
                        + Units.seconds(lostSeconds)
                : describeCause()
                        + (usualSeconds == null ? "" : ", against " + Units.seconds(usualSeconds) + " on the others");
        return what + (successor == null ? "" : ", and " + successor + " took over");
    }

    private Straggler taking(double time) {
        return new Straggler(lane, time, cause, causeSeconds, usualSeconds, lostSeconds, successor);
    }

    /** Without what it has done since the operation went on without it. */
    private Straggler until(double end) {
        double afterwards = lane.spentBefore(Math.max(end, lane.finish()))
                .minus(lane.spentBefore(end))
                .on(cause);
        return new Straggler(
                lane,
                Math.min(seconds, end),
                cause,
                causeSeconds - afterwards,
                usualSeconds,
                Math.min(lostSeconds, end),
                successor);
    }

    private String describeCause() {
        String time = Units.seconds(causeSeconds);
        return switch (cause) {
            case COMPUTING -> "it computed, or waited for a processor, for " + time;
            case STORE -> "it waited " + time + " for the store";
            case PEERS -> "it waited " + time + " for other members of its group";
            case DISK -> "it waited " + time + " for its disk";
            case SERVER -> "it waited " + time + " for MongoDB";
            case OTHERS -> "it waited " + time + " for other machines";
        };
    }

    private static Straggler of(HostLane lane, List<HostLane> lanes, Optional<Spent> usual) {
        Spent own = ownOf(lane, lanes);
        double lost = lane.tally().stoodStill() + lane.secondsOf(WorkKind.ABSENT);
        Optional<HostLane> successor = holdersBeside(lane, lanes).stream()
                .filter(other -> other.start() > lane.start())
                .max(Comparator.comparingDouble(HostLane::start));
        double groupSeconds = successor.map(next -> ownOf(next, lanes).own()).orElse(0.0);
        if (successor
                .filter(next -> lost > 0 || next.start() > STANDS_OUT * groupSeconds)
                .isPresent()) {
            // It made its group as late as its successor, however soon it came back, or if it never did.
            Cause cause = lost > 0 ? causeOfLoss(lane) : own.chief();
            return new Straggler(
                    lane,
                    groupSeconds,
                    cause,
                    own.on(cause),
                    null,
                    lost,
                    successor.orElseThrow().host());
        }
        Optional<Spent> outdone = usual.filter(others -> own.own() - others.own() > STANDS_OUT * own.own());
        Cause cause = lost > STANDS_OUT * own.own()
                ? causeOfLoss(lane)
                : outdone.map(own::minus).orElse(own).chief();
        return new Straggler(
                lane,
                own.own(),
                cause,
                own.on(cause),
                outdone.map(others -> others.on(cause)).orElse(null),
                lost,
                null);
    }

    private static Cause causeOfLoss(HostLane lane) {
        return lane.secondsOf(WorkKind.ABSENT) > lane.tally().stoodStill() ? WorkKind.ABSENT.atRest() : Cause.COMPUTING;
    }

    /** Before its first span, a successor waited for the holder before it, and any other agent was slow to begin. */
    private static Spent ownOf(HostLane lane, List<HostLane> lanes) {
        boolean tookOver = holdersBeside(lane, lanes).stream().anyMatch(other -> other.start() < lane.start());
        return lane.spentBefore(lane.finish())
                .plus(Spent.allOn(tookOver ? Cause.PEERS : Cause.COMPUTING, lane.start()));
    }

    private static List<HostLane> holdersBeside(HostLane lane, List<HostLane> lanes) {
        return lanes.stream()
                .filter(other -> !lane.isMember()
                        && !other.host().equals(lane.host())
                        && other.group().equals(lane.group()))
                .toList();
    }

    /** The lower median of each cause among the others, so that one slow host of two does not set it. */
    private static Optional<Spent> usualBeside(HostLane lane, Map<String, Spent> byHost) {
        Collection<Spent> others =
                Maps.filterKeys(byHost, host -> !host.equals(lane.host())).values();
        return others.isEmpty()
                ? Optional.empty()
                : Optional.of(Spent.by(cause -> PhaseTimes.percentile(
                        others.stream()
                                .mapToDouble(spent -> spent.on(cause))
                                .sorted()
                                .toArray(),
                        50)));
    }
}
