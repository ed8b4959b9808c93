package cutline.restore.protocol;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Row;
import cutline.job.HeldLease;
import cutline.job.PollBackoff;
import cutline.job.SharedProgress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The holders of all the target's groups, as the leader directs them. A task's name holds no dot. */
public final class TaskDispatcher {
    /** For how long a restore may be left with no agent at work in one of its groups. */
    static final Duration UNATTENDED = Duration.ofMinutes(2);

    private final Control control;
    private final HeldLease heldLease;
    private final Clock clock;
    private final Leadership leadership;
    private final Function<List<String>, Set<String>> removedOf;
    private final Route route;
    private final Runnable blockWrites;

    TaskDispatcher(
            Control control,
            HeldLease heldLease,
            Clock clock,
            Leadership leadership,
            Function<List<String>, Set<String>> removedOf,
            Route route,
            Runnable blockWrites) {
        this.control = control;
        this.heldLease = heldLease;
        this.clock = clock;
        this.leadership = leadership;
        this.removedOf = removedOf;
        this.route = route;
        this.blockWrites = blockWrites;
    }

    /** Has every group do {@code task}, and waits for them. A group does a task once, however often it is asked. */
    public void run(String task) {
        start(task);
        awaitDone(task);
    }

    /** Whether this leader or an earlier one has given out {@code task}. */
    public boolean hasStarted(String task) {
        return leadership.state().tasks().contains(task);
    }

    /** Gives out {@code task}, and does the leading group's own part of it. */
    public void start(String task) {
        if (!hasStarted(task)) {
            leadership.advance(state -> state.withTask(task));
            control.cappedTables().ring("task " + task);
            heldLease.advanced();
        }
        runOwn(task);
    }

    /** Has the leading group alone do {@code task}. A failure is thrown by the next wait. */
    public void runOwn(String task) {
        new TaskRun(heldLease, task).serve(route);
    }

    public void awaitDone(String task) {
        await(task, (_, report) -> report.done().contains(task));
    }

    /** Waits until what each group has saved for {@code task} passes {@code enough}. */
    public <T extends Record> void await(String task, Class<T> type, Predicate<T> enough) {
        await(task, (_, report) -> hasSaved(report, task, type, enough));
    }

    /** The same, but not for a group that has ended the task. */
    public <T extends Record> void awaitUnlessDone(String task, Class<T> type, Predicate<T> enough) {
        await(task, (_, report) -> report.done().contains(task) || hasSaved(report, task, type, enough));
    }

    private static <T extends Record> boolean hasSaved(Report report, String task, Class<T> type, Predicate<T> enough) {
        return report.saved().containsKey(task)
                && enough.test(Records.fromDocument(report.saved().get(task), type));
    }

    /** What the groups have saved for {@code task}. Only a shard that has left the cluster may lack: silence must not pass for good news. */
    public <T extends Record> List<T> saved(String task, Class<T> type) {
        List<String> targets = leadership.state().placement().targets();
        Map<String, Report> reports = await(task, (shard, report) -> {
            boolean missing = targets.contains(shard) && !report.saved().containsKey(task);
            if (missing && report.done().contains(task)) {
                throw new Failure(shard + " finished '" + task + "', but its report is lost");
            }
            return !missing;
        });
        return reports.values().stream()
                .map(report -> report.saved().get(task))
                .filter(Objects::nonNull)
                .map(saved -> Records.fromDocument(saved, type))
                .toList();
    }

    /** Once {@code task} has been run: the shards that left the cluster before they had done it. */
    public Set<String> leftBefore(String task) {
        Map<String, Report> reports =
                reports(control.leases().of(leadership.state().operation()));
        return Maps.filterValues(reports, report -> !report.done().contains(task))
                .keySet();
    }

    public State state() {
        return leadership.state();
    }

    /** For a route that finds part-way that it needs the block. It lasts until the outcome is recorded. */
    public void blockWrites() {
        blockWrites.run();
    }

    /** Throws unless this leader still leads. It narrows the window for a command that the server cannot fence. */
    public void check() {
        leadership.check();
    }

    /** Proves, by a write, that no successor has gone ahead and the restore has not ended. */
    public void prove() {
        leadership.advance(UnaryOperator.identity());
    }

    private Map<String, Report> await(String task, BiPredicate<String, Report> enough) {
        PollBackoff backoff = new PollBackoff(heldLease, clock);
        Map<String, Duration> lastHeld = new HashMap<>();
        SharedProgress progress = new SharedProgress(heldLease);
        while (true) {
            List<Row<Lease>> leases = control.leases().of(leadership.state().operation());
            Map<String, Report> reports = reports(leases);
            List<String> behind = stillShards(reports.entrySet().stream()
                    .filter(report ->
                            report.getValue().failure() != null || !enough.test(report.getKey(), report.getValue()))
                    .map(Map.Entry::getKey)
                    .toList());
            behind.forEach(shard -> raiseFailure(shard, Objects.requireNonNull(reports.get(shard))));
            if (behind.isEmpty()) {
                return reports;
            }
            requireAttended(behind, leases, lastHeld);
            progress.note(leases);
            if (heldShards(leases).containsAll(behind)) {
                // Those holders count their own attempts, and an index build shows no bytes.
                heldLease.advanced();
            }
            backoff.pause("waiting for " + Units.some(behind) + " to " + task);
            leadership.check();
        }
    }

    /** The agents of a removed shard stand back. The leading group goes on, even if it is a shard no more. */
    private List<String> stillShards(List<String> shards) {
        Set<String> removed = shards.isEmpty() ? Set.of() : removedOf.apply(shards);
        String leading = heldLease.lease().group().shard();
        return shards.stream()
                .filter(shard -> shard.equals(leading) || !removed.contains(shard))
                .toList();
    }

    private void requireAttended(List<String> shards, List<Row<Lease>> leases, Map<String, Duration> lastHeld) {
        heldShards(leases).forEach(shard -> lastHeld.put(shard, clock.uptime()));
        // An attempt that finds the store away may begin and end between two looks.
        leases.forEach(row -> lastHeld.computeIfPresent(
                row.value().group().shard(),
                (_, seen) -> Comparators.max(seen, clock.uptime().minus(row.age()))));
        for (String shard : shards) {
            Duration unheld = clock.since(lastHeld.computeIfAbsent(shard, _ -> clock.uptime()));
            if (unheld.compareTo(UNATTENDED) > 0) {
                throw new Failure("no agent of " + shard + " has worked on it for " + Units.span(UNATTENDED)
                        + "; see 'cutline status'");
            }
        }
    }

    private static List<String> heldShards(List<Row<Lease>> leases) {
        return leases.stream()
                .filter(row -> !Leases.isFree(row))
                .map(row -> row.value().group().shard())
                .toList();
    }

    private Map<String, Report> reports(List<Row<Lease>> leases) {
        Map<String, Report> reports = new TreeMap<>();
        leadership.state().placement().targets().forEach(shard -> reports.put(shard, Report.NOTHING));
        for (Row<Lease> row : leases) {
            Lease lease = row.value();
            if (lease.group().leads() || reports.containsKey(lease.group().shard())) {
                reports.put(lease.group().shard(), lease.saved(Report.class).orElse(Report.NOTHING));
            }
        }
        return reports;
    }

    private static void raiseFailure(String shard, Report report) {
        if (report.failure() != null) {
            String reason = "on " + shard + ", " + report.failure();
            throw report.refused()
                    ? new Refused(Objects.requireNonNullElse(report.refusal(), Refused.Kind.OTHER), reason)
                    : new Failure(reason);
        }
    }
}
