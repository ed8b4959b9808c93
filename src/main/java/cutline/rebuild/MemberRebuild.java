package cutline.rebuild;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.job.AgentContext;
import cutline.job.Faults;
import cutline.job.HeldLease;
import cutline.mongo.Access;
import cutline.mongo.Connector;
import cutline.mongo.Failovers;
import cutline.mongo.MemberOplog;
import cutline.mongo.Server;
import cutline.mongo.ServerErrors;
import cutline.mongo.Shard;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Leads the rebuild of one member, which is outside its replica set until it has its files. */
final class MemberRebuild extends RebuildJob {
    /** A member that gains nothing on its primary in this time may never catch up, and the lock is wanted for backups. */
    private static final Duration LONGEST_WITHOUT_GAIN = Duration.ofMinutes(10);

    private static final Duration PROBE = Duration.ofSeconds(5);

    private final String host;

    MemberRebuild(AgentContext agent, Operation operation, StoreAddress store, String host) {
        super(agent, operation, store);
        this.host = host;
    }

    @Override
    Result lead(HeldLease lease) {
        SeedWatch member = new SeedWatch(rows, lease, agent.clock());
        RebuildState state = advance(latest -> latest.at(List.of(host)));
        if (state.phase() == RebuildState.Phase.CHECKING) {
            Access.STANDBY.require(agent.cluster().config());
            Shard shard = EmptySeat.survey(agent.cluster(), archive(), request.shard(), host);
            try (Connector connector = agent.cluster().connector().another()) {
                EmptySeat.requireOutside(connector.primary(shard.seeds()), shard.name(), host);
            }
            member.awaitAgents(state);
            rows.memberPlan()
                    .fix(() -> new MemberPlan(
                            store,
                            List.of(agent.group(), stored().view(shard.name()).group()),
                            shard.seeds()));
            state = advance(latest -> latest.building(null));
        }
        if (state.phase() == RebuildState.Phase.BUILDING) {
            member.awaitReady(state, () -> advance(UnaryOperator.identity()));
            advance(RebuildState::opening);
        }

        try (Connector connector = agent.cluster().connector().another()) {
            Server primary =
                    connector.primary(rows.memberPlan().value().orElseThrow().seeds());
            await(lease, host + " to start with its files", () -> hasFiles(connector.direct(host)));
            requireOplogReaches(primary, connector.direct(host));
            admit(lease, new MemberAdmission(primary, host, lease::renew));
        }
        askForSecondFold();
        return done(
                null,
                List.of(host + " has caught up, and is a member of " + request.shard() + " with default settings."));
    }

    /** An empty member has no users, and no configuration. */
    private static boolean hasFiles(Server member) {
        try {
            return !member.firstBatch("local", Fields.of("find", "system.replset"), PROBE)
                    .isEmpty();
        } catch (MongoException _) {
            return false;
        }
    }

    private void requireOplogReaches(Server primary, Server member) {
        ClusterTime held = Failovers.outlast(
                () -> MemberOplog.timeOf(MemberOplog.of(member).newest().orElseThrow()));
        if (Failovers.outlast(MemberOplog.of(primary)::start).isAfter(held)) {
            throw new Failure(
                    "the primary's oplog no longer reaches back to " + held.describe() + ", where the files of " + host
                            + " end; make that oplog larger, empty the member, and rebuild it again");
        }
    }

    private void admit(HeldLease lease, MemberAdmission admission) {
        Duration least = ChronoUnit.FOREVER.getDuration();
        Duration gainedAt = agent.clock().uptime();
        String obstacle = "it does not replicate";
        while (agent.clock().since(gainedAt).compareTo(LONGEST_WITHOUT_GAIN) < 0) {
            try {
                if (admission.step()) {
                    return;
                }
                Optional<Duration> lag = admission.lag();
                if (lag.isPresent()) {
                    obstacle = "it is " + Units.span(lag.get()) + " behind";
                    lease.note(host + " is catching up, and " + obstacle);
                }
                if (lag.isPresent() && lag.get().compareTo(least) < 0) {
                    least = lag.get();
                    gainedAt = agent.clock().uptime();
                }
            } catch (MongoException e) {
                obstacle = Faults.describe(e);
                if (ServerErrors.isUnauthorized(e)) {
                    throw new Failure(host + " has its files, but the agents may not admit it: " + obstacle, e);
                }
                lease.note(host + " is being admitted: " + obstacle);
            }
            lease.pause(POLL);
        }
        throw new Failure(host + " has its files, but has not gained on its primary in "
                + Units.span(LONGEST_WITHOUT_GAIN) + ": " + obstacle + ". It cannot be elected as it is; see its log");
    }
}
