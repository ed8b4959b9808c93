package cutline.standby.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.job.HeldLease;
import cutline.restore.protocol.Target;
import cutline.restore.protocol.WriteBlock;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leading group's holder. It keeps nothing that a successor could not read back from the {@link StandbyState}. */
public final class StandbyLeader {
    private static final Duration LOOK_EVERY = Duration.ofMillis(500);
    private static final Duration POLL = Duration.ofMillis(50);

    private final String operation;
    private final HeldLease heldLease;
    private final Control control;
    private final Rows<StandbyState> rows;
    private final StandbySite site;
    private final Target target;

    public StandbyLeader(String operation, HeldLease heldLease, StandbySite site, Target target) {
        this.operation = operation;
        this.heldLease = heldLease;
        this.control = heldLease.patientControl();
        this.rows = StandbyState.rows(control);
        this.site = site;
        this.target = target;
    }

    /** Undoes a late request for the write block, and the maintenance of config members. Any agent may, also long after the end. */
    public static void repair(Control control, Target target) {
        if (StandbyState.rows(control).get(Rows.ONLY).isEmpty()) {
            return;
        }
        boolean isOurs = control.dirtyMark().get(Rows.ONLY).isEmpty()
                && control.operations()
                        .running()
                        .filter(running -> running.kind() == Operation.Kind.RESTORE)
                        .isEmpty();
        if (isOurs) {
            block(control, target).repair();
        }
        target.readmitConfigMembers();
    }

    private static WriteBlock block(Control control, Target target) {
        return new WriteBlock(
                control,
                "standby/write-block",
                target,
                () -> StandbyState.rows(control)
                        .value(Rows.ONLY)
                        .map(state -> new WriteBlock.Wish(
                                state.operation(), state.phase().isAtWork(), true, false)));
    }

    /** It never returns, as its lease serves the next standby too. Its site reads the store {@code movedTo}. */
    public void run(@Nullable StoreAddress movedTo) {
        heldLease.activate();
        while (true) {
            Row<StandbyState> row = read();
            StandbyState state = row.value();
            state.requireMovedTo(movedTo);
            StandbyState next = step(state);
            heldLease.advanced();
            if (!next.equals(state) && rows.replace(row, next).isPresent() && next.turn() != state.turn()) {
                announce(state, next);
            } else {
                heldLease.pause(state.phase().standsBy() || state.phase() == StandbyPhase.FAILED ? LOOK_EVERY : POLL);
            }
        }
    }

    private Row<StandbyState> read() {
        while (true) {
            Optional<Row<StandbyState>> row = rows.get(Rows.ONLY);
            if (row.isPresent() && row.get().value().operation().equals(operation)) {
                return row.get();
            }
            // After the row was read, so that it is no later standby's.
            requireCurrent();
            rows.writeOver(row, Rows.ONLY, StandbyState.starting(operation));
        }
    }

    private void requireCurrent() {
        heldLease.renew();
        if (!control.operations().isRunning(operation)) {
            throw ended();
        }
    }

    private StandbyState step(StandbyState state) {
        return switch (state.phase()) {
            case STARTING -> start(state);
            case FOLLOWING -> follow(state);
            case PAUSED, FAILED -> {
                keepBlocked();
                yield state;
            }
            case PLANNING ->
                promote(state, () -> {
                    keepBlocked();
                    StandbySite.Checked plan = site.plan(state);
                    return state.planned(plan.pairs(), plan.remarks());
                });
            case MOVING ->
                afterShards(state, () -> {
                    site.requireOffered(state.promotion().time());
                    return state.naming(target.now());
                });
            case NAMING -> afterShards(state, () -> state.in(StandbyPhase.ROUTING));
            case ROUTING ->
                promote(state, () -> {
                    target.revokeCommands();
                    site.route(state);
                    return state.in(StandbyPhase.PROVING);
                });
            case PROVING ->
                afterShards(state, () -> {
                    site.allowMigrations(state);
                    return state.in(StandbyPhase.OPENING);
                });
            case ABANDONING -> areDone(state, reports()) ? heldLease.waiting(() -> close(state)) : state;
            case OPENING, CLOSING -> end(state);
            case ENDED -> {
                Result result = resultOf(state);
                // First, as no leader comes after the end.
                if (state.attempt() != null && state.promotion().users()) {
                    control.operations().announce(result);
                }
                control.operations().finish(result);
                throw ended();
            }
        };
    }

    /** It looks before the block too, which must never stop the clients of a cluster that is in use. */
    private StandbyState start(StandbyState state) {
        try {
            site.requireSuitable();
            block(control, target).apply();
            ClusterTime now = target.now();
            site.requireSuitable();
            return state.begunAt(now);
        } catch (Failure unsuitable) {
            return state.in(StandbyPhase.CLOSING, String.valueOf(unsuitable.getMessage()));
        }
    }

    private StandbyState follow(StandbyState state) {
        keepBlocked();
        List<String> obstacles = new ArrayList<>();
        reports().forEach((shard, report) -> {
            if (report.obstacle() != null && report.obstacleTurn() > state.loadsAllowedThrough()) {
                obstacles.add(shard + " must be loaded anew, as " + report.obstacle());
            }
        });
        if (!obstacles.isEmpty()) {
            return state.in(StandbyPhase.PAUSED, Units.some(obstacles));
        }
        StandbyState.Sighting last = state.source();
        try {
            return state.seeing(heldLease.waiting(() -> site.look(last.pairs())));
        } catch (Obstacle obstacle) {
            return state.in(StandbyPhase.PAUSED, obstacle.getMessage());
        } catch (Refused nothingToFollow) {
            return state.seeing(new StandbyState.Sighting(last.horizon(), last.pairs(), nothingToFollow.getMessage()));
        }
    }

    private void keepBlocked() {
        if (!target.writesBlocked()) {
            block(control, target).apply();
        }
    }

    private StandbyState promote(StandbyState state, Supplier<StandbyState> work) {
        try {
            return heldLease.waiting(work);
        } catch (Failure failure) {
            if (!Follower.isLasting(failure, heldLease, state.phase())) {
                throw failure;
            }
            heldLease.renew(); // A leader that has been replaced may fail only because of that.
            return state.stopped(String.valueOf(failure.getMessage()));
        }
    }

    private StandbyState afterShards(StandbyState state, Supplier<StandbyState> next) {
        Map<String, ShardReport> reports = reports();
        for (Map.Entry<String, ShardReport> shard : reports.entrySet()) {
            if (shard.getValue().turn() == state.turn() && shard.getValue().failure() != null) {
                return state.stopped(shard.getKey() + ": " + shard.getValue().failure());
            }
        }
        return areDone(state, reports) ? promote(state, next) : state;
    }

    /** A shard that mirrors nothing answers too, as a client may have left something there. */
    private boolean areDone(StandbyState state, Map<String, ShardReport> reports) {
        List<String> paired = Lists.transform(state.counted(), Pairing::target);
        List<String> awaited = new ArrayList<>(Sets.union(reports.keySet(), Set.copyOf(paired)));
        awaited.removeIf(shard -> {
            ShardReport report = reports.getOrDefault(shard, ShardReport.NONE);
            return report.turn() == state.turn() && report.done();
        });
        Set<String> removed = target.removedOf(List.copyOf(awaited));
        awaited.removeIf(shard ->
                removed.contains(shard) && (state.phase() == StandbyPhase.ABANDONING || !paired.contains(shard)));
        return awaited.isEmpty();
    }

    private Map<String, ShardReport> reports() {
        return ShardReport.among(control.leases().of(operation));
    }

    /** No holder can take over afterwards, so this must wait for a phase that never leads to work for one. */
    private void shutOutHolders() {
        ClusterTime now = target.now();
        // So that time is before any later operation's, whose workers must go on.
        requireCurrent();
        target.shutOutWorkers(now);
    }

    /** No shard is naming anything now, and a predecessor's routing is shut out first. */
    private StandbyState close(StandbyState state) {
        if (state.attempt() != null && state.namedAt().isAfter(ClusterTime.MIN)) {
            target.revokeCommands();
            site.removeNamed(state);
        }
        return state.in(StandbyPhase.CLOSING);
    }

    private StandbyState end(StandbyState state) {
        // One that never began has no holders, and its agents may lack the right.
        if (state.since().isAfter(ClusterTime.MIN)) {
            shutOutHolders();
        }
        target.revokeCommands();
        block(control, target).apply();
        if (state.attempt() != null) {
            site.forget(state.promotion());
        }
        return state.in(StandbyPhase.ENDED);
    }

    /** Only a promotion ends it with no reason. */
    private Result resultOf(StandbyState state) {
        if (state.reason() != null) {
            return new Result(operation, Operation.Kind.STANDBY, false, null, state.reason(), 0, 0);
        }
        String remarks = Strings.emptyToNull(
                String.join(" ", requireNonNull(state.attempt()).remarks()));
        return new Result(
                operation, Operation.Kind.STANDBY, true, state.promotion().time(), remarks, 0, 0);
    }

    private void announce(StandbyState before, StandbyState state) {
        if (state.phase() == StandbyPhase.FAILED && state.promotion().users()) {
            control.operations().announce(state.failure());
        }
        String why =
                before.phase().isTentative() ? requireNonNull(state.attempt()).refusal() : state.reason();
        control.cappedTables()
                .post(
                        operation,
                        heldLease.holder().host(),
                        "the standby is " + state.phase().label() + (why == null ? "" : ": " + why));
    }

    private Fenced ended() {
        return new Fenced("standby " + operation + " has ended", heldLease.token());
    }
}
