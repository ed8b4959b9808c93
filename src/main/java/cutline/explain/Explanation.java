package cutline.explain;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import cutline.archive.Group;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.hardware.Demand;
import cutline.hardware.Hardware;
import cutline.hardware.Limit;
import cutline.work.Moved;
import cutline.work.Spent;
import cutline.work.Strand;
import cutline.work.WorkKind;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where the time of one backup or restore went. Times are in seconds from the moment that it took the lock.
 *
 * @param seconds so far, if it is running
 * @param shares of the time of the hosts that moved its data, until {@code sharesUntil}, when 90% of them had finished
 * @param hosts all that had a part, the latest first
 */
public record Explanation(
        Subject subject,
        double seconds,
        Limit limit,
        List<PhaseTimes> phases,
        Spent shares,
        double sharesUntil,
        List<Straggler> hosts) {

    /** A config group with less than this share of the largest shard's data is only there to lead. */
    private static final double LEAST_CONFIG_SHARE = 0.1;

    private static final double LEADER_STANDS_OUT = 1.5;

    /** @param until now, or when it ended, on the database's clock */
    public record Subject(String id, Operation.Kind kind, boolean isRunning, Instant until) {}

    /**
     * @param notAfter a time at which the operation had begun
     * @param measuredSince a host's hardware as it is known now, for what was not known when it worked
     */
    static Explanation of(
            Subject subject, Instant notAfter, List<Row<HostWork>> rows, Function<String, Hardware> measuredSince) {
        Instant start = rows.stream()
                .flatMap(row -> Stream.concat(
                        Stream.ofNullable(row.value().orderedAt()),
                        Stream.of(row.value().origin())))
                .reduce(notAfter, Comparators::min);
        double seconds = Math.max(0, HostLane.secondsBetween(start, subject.until()));
        List<HostLane> lanes = lanesOf(rows, start, seconds, subject.isRunning());
        List<HostLane> workers = workersAmong(lanes);
        double[] finishes =
                workers.stream().mapToDouble(HostLane::finish).sorted().toArray();
        double until = finishes.length == 0 ? seconds : Math.min(seconds, PhaseTimes.percentile(finishes, 90));
        return new Explanation(
                subject,
                seconds,
                limitOf(subject.kind(), lanes, measuredSince),
                PhaseTimes.among(lanes, seconds),
                workers.stream()
                        .map(lane -> lane.spentBefore(until))
                        .reduce(Spent.NOTHING, Spent::plus)
                        .scaledTo(1),
                until,
                Straggler.among(lanes, workers, seconds, subject.isRunning()));
    }

    /** The latest first. A leader always ends last, so it is among them only if it took clearly longer than those it leads. */
    public List<Straggler> last() {
        List<HostLane> workers =
                workersAmong(hosts.stream().map(Straggler::lane).toList());
        Set<String> working = workers.stream().map(HostLane::host).collect(Collectors.toSet());
        double longest = hosts.stream()
                .filter(host -> working.contains(host.host()))
                .mapToDouble(Straggler::seconds)
                .max()
                .orElse(0);
        return hosts.stream()
                .filter(host -> working.contains(host.host()) || host.seconds() > LEADER_STANDS_OUT * longest)
                .toList();
    }

    /** Without the members that had nothing to do, such as the config group's in a restore by files. */
    private static List<HostLane> lanesOf(List<Row<HostWork>> rows, Instant start, double until, boolean isRunning) {
        Map<String, HostLane> lanes = new LinkedHashMap<>();
        rows.stream()
                .filter(row -> !row.value().tally().spans().isEmpty())
                .forEach(row -> lanes.put(row.value().host(), HostLane.of(row, start, until, isRunning)));
        for (Row<HostWork> row : rows) {
            HostLane lane = lanes.get(row.value().host());
            if (lane != null && (!isRunning || until > lane.start() + HostLane.GRACE.toSeconds())) {
                row.value().peers().forEach(peer -> lanes.putIfAbsent(peer, lane.silentPeer(peer, until)));
            }
        }
        Set<Group> building = lanes.values().stream()
                .filter(lane -> lane.tally().has(WorkKind.BUILDING))
                .map(HostLane::group)
                .collect(Collectors.toSet());
        return lanes.values().stream()
                .filter(lane ->
                        lane.spans().stream().anyMatch(span -> span.kind().isWork())
                                || (lane.tally().has(WorkKind.ABSENT) && building.contains(lane.group())))
                .toList();
    }

    private static List<HostLane> workersAmong(List<HostLane> lanes) {
        long largest = lanes.stream()
                .mapToLong(lane -> lane.tally().done().total())
                .max()
                .orElse(0);
        List<HostLane> workers = lanes.stream()
                .filter(lane -> lane.group().role() != Group.Role.CONFIG
                        || lane.tally().done().total() >= LEAST_CONFIG_SHARE * largest)
                .toList();
        return workers.isEmpty() ? lanes : workers;
    }

    private static Limit limitOf(Operation.Kind kind, List<HostLane> lanes, Function<String, Hardware> measuredSince) {
        List<Limit.Part> groups = Multimaps.index(lanes, HostLane::group).asMap().values().stream()
                .map(group -> partOf(kind, group, measuredSince))
                .toList();
        return kind == Operation.Kind.BACKUP
                ? Limit.longest(Lists.transform(
                        groups, group -> Limit.ofBackup(group.members().getFirst(), group.demand())))
                : Limit.ofRestore(groups);
    }

    /** In a backup it is the holder's alone. */
    private static Limit.Part partOf(
            Operation.Kind kind, Collection<HostLane> group, Function<String, Hardware> measuredSince) {
        HostLane furthest = group.stream()
                .max(Comparator.comparingLong(lane -> lane.tally().done().bytes()))
                .orElseThrow();
        return new Limit.Part(
                group.stream()
                        .filter(lane -> lane.equals(furthest) || (lane.isMember() && kind != Operation.Kind.BACKUP))
                        .map(lane -> lane.hardware().orElse(measuredSince.apply(lane.host())))
                        .toList(),
                demandOf(furthest.tally()));
    }

    /** What is left of a running operation is taken to compress as the part that is done. */
    private static Demand demandOf(HostWork.Tally tally) {
        Strand.Done done = tally.done();
        Moved moved = tally.moved();
        return new Demand(
                done.total(),
                Math.round((double) done.total() * moved.packed() / Math.max(1, moved.unpacked())),
                done.bytes() == 0 ? 0 : Math.round((double) done.total() * moved.files() / done.bytes()));
    }
}
