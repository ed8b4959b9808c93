package cutline.rebuild;

import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.mongo.Access;
import cutline.mongo.Server;
import cutline.oplog.LoggedSessions;
import cutline.past.GroupAt;
import cutline.store.FreshView;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** Leads the rebuild of a shard that has lost all its members. */
final class ShardRebuild extends RebuildJob {
    /** For what the old members had sent to have arrived, and for their agents to have stored what they had read. */
    private static final Duration SILENCE = Duration.ofSeconds(10);

    /** With no empty majority in their place, they might only be electing a primary. */
    private static final Duration SILENCE_OF_UNSEEN = Duration.ofSeconds(35);

    /** One that takes longer is probably waiting for the lost shard. */
    private static final Duration QUICK_COMMAND = Duration.ofSeconds(20);

    /** Routers also go by it, and a forced reconfiguration raises it by up to 100,000. */
    private static final int CONFIG_VERSIONS_SKIPPED = 1_000_000;

    private final String shard;

    ShardRebuild(AgentContext agent, Operation operation, StoreAddress store, String shard) {
        super(agent, operation, store);
        this.shard = shard;
    }

    @Override
    Result lead(HeldLease lease) {
        try (HealthyGroups groups = new HealthyGroups(agent.cluster(), shard, lease::progressed)) {
            return lead(lease, groups);
        }
    }

    private Result lead(HeldLease lease, HealthyGroups groups) {
        SeedWatch members = new SeedWatch(rows, lease, agent.clock());
        RebuildState state = advance(UnaryOperator.identity());
        if (state.phase() == RebuildState.Phase.CHECKING) {
            LostShard lost = proveLost(lease, groups, members);
            state = free(lease, groups);
            if (request.freeOnly()) {
                return done(
                        null,
                        state.remarks().isEmpty()
                                ? List.of("Nothing was waiting for " + lost.name() + ".")
                                : state.remarks());
            }
            Anchor anchor = chooseAnchor(lease, groups, lost);
            state = advance(latest -> latest.building(anchor));
        }
        if (state.phase() == RebuildState.Phase.BUILDING) {
            build(lease, groups, members, Objects.requireNonNull(state.anchor()));
            state = advance(RebuildState::opening);
        }

        List<String> late = members.awaitOpen(agent.cluster().connector(), state);
        askForSecondFold();
        List<String> remarks = new ArrayList<>(state.remarks());
        if (!late.isEmpty()) {
            remarks.add(Units.some(late) + " took no files, and will join by an initial sync.");
        }
        LogEnd end = logEnd();
        remarks.addAll(missed(end).remarks());
        return done(end.read(), remarks);
    }

    private LostShard proveLost(HeldLease lease, HealthyGroups groups, SeedWatch members) {
        lease.note("making sure that " + shard + " is lost");
        Access.STANDBY.require(agent.cluster().config());
        agent.control().requireClean();
        LostShard first = LostShard.survey(agent.cluster(), archive(), shard);
        if (!request.freeOnly()) {
            missed(first.end()).requireNoSwitch();
            first.requireEmptyMajority();
            first.requireRetriesKnown(lease.databaseTime());
            members.awaitAgents(advance(state -> state.at(first.hosts())));
        }
        groups.requireAnswering();

        Instant quiet = first.lastSeen().plus(first.hasEmptyMajority() ? SILENCE : SILENCE_OF_UNSEEN);
        await(
                lease,
                "the last sign of life to grow old",
                () -> lease.databaseTime().isAfter(quiet));
        LostShard second = LostShard.survey(agent.cluster(), archive(), shard);
        if (!second.end().equals(first.end())
                || (!second.hasEmptyMajority() && second.lastSeen().isAfter(first.lastSeen()))) {
            throw new Refused(shard + " is alive: its log or its agents show that it still serves, although"
                    + " the config group's agent does not reach it");
        }
        return second;
    }

    private RebuildState free(HeldLease lease, HealthyGroups groups) {
        lease.note("freeing the other shards");
        List<String> remarks =
                new ArrayList<>(new StrandedTransactions(groups, stored(), shard, stillLeads(lease)).decide());
        remarks.addAll(new StrandedMigrations(groups, shard, stillLeads(lease)).end());
        remarks.forEach(lease::post);
        return advance(state -> state.remarking(remarks));
    }

    /** After it, no transaction or range of the lost shard changes on any other group. */
    private Anchor chooseAnchor(HeldLease lease, HealthyGroups groups, LostShard lost) {
        TornTransactions torn = new TornTransactions(groups, stored(), shard, lost.end());
        StrandedMigrations migrations = new StrandedMigrations(groups, shard, stillLeads(lease));
        await(lease, "the other shards to give up on its transactions", torn::areAllDecided);
        await(lease, "the other shards to give up on its migrations", () -> !migrations.mayYetArrive());
        Duration began = agent.clock().uptime();
        await(lease, "a command to end", () -> {
            Optional<String> command = groups.commandUnderWay();
            if (command.isPresent() && agent.clock().since(began).compareTo(QUICK_COMMAND) > 0) {
                throw Rebuilds.beyondRebuild(command.get());
            }
            return command.isEmpty();
        });

        ClusterTime now = groups.fromEach((_, primary) -> List.of(primary.awaitMajority())).stream()
                .reduce(ClusterTime.MIN, ClusterTime::max);
        return Anchor.after(LogEnd.positionOf(lost.stored()), now).next();
    }

    private void build(HeldLease lease, HealthyGroups groups, SeedWatch members, Anchor anchor) {
        LogEnd end = logEnd();
        agent.control()
                .operations()
                .publishCut(operation.id(), anchor.previous().time());
        Donors donors =
                new Donors(groups, stored(), anchor.previous().time(), (peer, time) -> awaitLog(lease, peer, time));
        LogMend mend = new LogMend(agent.control(), archive(), shard, anchor, donors);
        SeedPlan plan = rows.plan()
                .fix(() -> FreshView.retrying(() -> {
                    lease.note("bringing its log up to today's routing");
                    mend.begin(lease.holder().name());
                    return plan(groups, anchor, mend.arrivedAfter(end.read()));
                }));

        lease.note("listing the torn transactions");
        List<String> departures = FreshView.retrying(() -> mend.remarksOnDepartures(end.read()));
        advance(state -> state.remarking(departures));
        List<TornTransaction> torn = rows.torn()
                .fix(() -> new RebuildRows.Torn(new TornTransactions(groups, stored(), shard, end).list(anchor.time())))
                .transactions();
        rows.lastWrites().fix(() -> FreshView.retrying(() -> lastWrites(end, plan.arrived(), torn)));
        members.awaitReady(advance(UnaryOperator.identity()), () -> advance(UnaryOperator.identity()));
        mend.finish(rows.stale().value().orElseThrow().ids(), lease.holder().name());

        GroupAt built = stored().at(shard, plan.anchor().time());
        List<String> dropped = MissedDefinitions.remarksOnDrops(stored().at(shard, end.settled()), built);
        advance(state -> state.remarking(dropped));
        List<String> excluded = Rebuilds.excludedIn(built);
        if (!excluded.isEmpty()) {
            advance(state -> state.remarking(List.of(
                    "Its part of " + Units.some(excluded) + " is empty, as that is excluded from the backups.")));
        }
    }

    private SeedPlan plan(HealthyGroups groups, Anchor anchor, List<ArrivedRange> arrived) {
        Group group = stored().view(shard).group();
        BsonDocument listed = groups.config()
                .find(Server.CONFIG, "shards", Fields.of("_id", group.shard()))
                .getFirst();
        int version = listed.getNumber("replSetConfigVersion", new BsonInt32(0)).intValue() + CONFIG_VERSIONS_SKIPPED;
        BsonDocument replicaSet = anchor.replicaSet(group, rows.state().hosts(), version);
        return new SeedPlan(
                store, List.of(agent.group(), group), anchor, replicaSet, groups.tablesFor(group.shard()), arrived);
    }

    /** A torn transaction counts as committed, or its client would run it again. A migration takes its sessions along. */
    private RebuildRows.LastWrites lastWrites(LogEnd end, List<ArrivedRange> arrived, List<TornTransaction> torn) {
        Map<BsonDocument, LoggedSessions.LastWrite> newest = new HashMap<>();
        Consumer<LoggedSessions.LastWrite> add =
                write -> newest.merge(write.session(), write, LoggedSessions.LastWrite::orLater);
        ClusterTime since = ClusterTime.endOfSecond(end.settled().instant().minus(LostShard.SESSION_LIFETIME));
        stored().notes(
                        shard,
                        LoggedSessions.range(since),
                        since,
                        note -> LoggedSessions.in(note).forEach(add));
        torn.forEach(each ->
                LoggedSessions.LastWrite.of(each.session(), each.number(), true).ifPresent(add));

        for (ArrivedRange range : arrived) {
            stored().notes(range.donor(), LoggedSessions.range(since), since, new MigratedSessions(range.at(), add));
        }
        return new RebuildRows.LastWrites(List.copyOf(newest.values()));
    }

    private void awaitLog(HeldLease lease, String peer, ClusterTime time) {
        await(lease, "the log of " + peer, () -> !stored().view(peer).log().isBehind(time));
    }

    /** Once the shard is open, its log moves on. */
    private LogEnd logEnd() {
        GroupView view = stored().view(shard);
        return rows.state().phase() == RebuildState.Phase.OPENING
                ? LogEnd.rows(agent.control()).value(view.group().id()).orElseThrow()
                : LogEnd.of(agent.control(), view);
    }

    private MissedOperations missed(LogEnd end) {
        return new MissedOperations(agent.control(), shard, end);
    }
}
