package cutline.rebuild;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.BuildCheck;
import cutline.control.BuildChecks;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.past.StoredGroups;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Leads a rebuild, as the config group's holder. {@link RebuildState} lists the steps, and a successor repeats the one that was cut short. */
public abstract sealed class RebuildJob implements Job permits ShardRebuild, MemberRebuild {
    static final Duration POLL = Duration.ofMillis(250);
    static final Duration SLOW_POLL = Duration.ofSeconds(1);
    private static final Duration POLLED_QUICKLY_FOR = Duration.ofSeconds(10);

    /** A server gives up on a prepare after a minute, and on a migration sooner. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

    final AgentContext agent;
    final Operation operation;
    final RebuildRequest request;
    final StoreAddress store;
    final RebuildRows rows;

    RebuildJob(AgentContext agent, Operation operation, StoreAddress store) {
        this.agent = agent;
        this.operation = operation;
        this.request = operation.requestAs(RebuildRequest.class);
        this.store = store;
        this.rows = new RebuildRows(agent.control(), operation.id());
    }

    public static RebuildJob of(AgentContext agent, Operation operation, StoreAddress store) {
        RebuildRequest request = operation.requestAs(RebuildRequest.class);
        return request.member() == null
                ? new ShardRebuild(agent, operation, store, request.shard())
                : new MemberRebuild(agent, operation, store, request.member());
    }

    abstract Result lead(HeldLease lease);

    @Override
    public void run(HeldLease lease) {
        lease.activate();
        lease.waiting(() -> agent.control().operations().finish(lead(lease)));
    }

    @Override
    public void fail(HeldLease lease, Failure failure) {
        lease.renew(); // A replaced leader fails for what its successor has done.
        RebuildState state = rows.advance(RebuildState::stopped);
        boolean refused = failure instanceof Refused && state.phase() == RebuildState.Phase.STOPPED;
        String reason = Stream.concat(Stream.of(failure.getMessage()), state.remarks().stream())
                .collect(Collectors.joining("\n  "));
        agent.control()
                .operations()
                .finish(new Result(
                        operation.id(), operation.kind(), false, null, reason, 0, 0, refused, Refused.kindOf(failure)));
    }

    /** Members share what they build, and one wrong bit in a fold would go unnoticed. */
    void askForSecondFold() {
        rows.built()
                .value()
                .ifPresent(built -> new BuildChecks(agent.control())
                        .begin(
                                new BuildCheck(
                                        operation.kind(),
                                        operation.id(),
                                        built.group(),
                                        built.time(),
                                        built.time().next()),
                                built.collections()));
    }

    void await(HeldLease lease, String what, BooleanSupplier condition) {
        Duration began = agent.clock().uptime();
        while (!condition.getAsBoolean()) {
            Duration waited = agent.clock().since(began);
            if (waited.compareTo(LONGEST_WAIT) > 0) {
                throw new Failure(
                        "it has waited " + Units.span(LONGEST_WAIT) + " for " + what + "; see 'cutline status'");
            }
            lease.note("waiting for " + what);
            lease.pause(waited.compareTo(POLLED_QUICKLY_FOR) < 0 ? POLL : SLOW_POLL);
        }
    }

    Runnable stillLeads(HeldLease lease) {
        return () -> {
            lease.renew();
            advance(UnaryOperator.identity());
        };
    }

    /** Throws if it has been cancelled. */
    RebuildState advance(UnaryOperator<RebuildState> step) {
        RebuildState state = rows.advance(step);
        if (state.phase() == RebuildState.Phase.STOPPED) {
            throw new Failure("it was stopped");
        }
        return state;
    }

    Result done(@Nullable ClusterTime time, List<String> remarks) {
        String reason = remarks.isEmpty() ? null : String.join("\n  ", remarks);
        return new Result(operation.id(), operation.kind(), true, time, reason, 0, 0);
    }

    Archive archive() {
        return agent.archive(store);
    }

    StoredGroups stored() {
        return new StoredGroups(archive());
    }
}
