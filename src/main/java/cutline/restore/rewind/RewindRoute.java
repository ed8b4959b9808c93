package cutline.restore.rewind;

import com.google.common.collect.HashBiMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.control.Operation;
import cutline.diff.CollectionPair;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.past.Name;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Scope;
import cutline.restore.preflight.Preflight;
import cutline.restore.protocol.Route;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.Switch;
import cutline.restore.protocol.TaskArguments;
import cutline.restore.protocol.TaskArguments.Order;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.protocol.UndoPoint;
import cutline.restore.route.Evidence;
import cutline.restore.route.LostDefinitions;
import cutline.restore.route.MetadataRestorer;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.Balancing;
import cutline.restore.schema.BuildBudget;
import cutline.restore.staging.Staging;
import cutline.restore.staging.StagingWatches;
import cutline.restore.ttl.TtlChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Rewrites what has changed in the collections that have lasted, and loads the others through staging. The first rounds
 * of surveying and staging run while clients still write, so that under the block only the last moments' log is new.
 */
public final class RewindRoute implements Route {
    /** After an early round that took longer, another one saves more blocked time than it costs. */
    private static final Duration SHORT_ROUND = Duration.ofSeconds(3);

    private final RestoreContext job;
    private final Scope scope;
    private final TaskArguments taskArguments;
    private final HorizonCache horizons;
    private final Stagings stagings;
    private final ShardWork work;
    private final StagingWatches guard;
    private final MovedDatabases moves;
    private final MetadataRestorer metadata;
    private final Preflight preflight;
    private final List<String> remarks = new ArrayList<>();

    public RewindRoute(RestoreContext job) {
        this.job = job;
        this.scope = job.request().scope();
        this.taskArguments = new TaskArguments(job.context().control(), job.operation());
        this.horizons = new HorizonCache(job);
        this.stagings = new Stagings(job, taskArguments, horizons);
        this.work = new ShardWork(job, taskArguments, horizons);
        this.guard = new StagingWatches(job);
        this.moves = new MovedDatabases(job);
        this.metadata = new MetadataRestorer(job);
        this.preflight = new Preflight(job);
    }

    /** A partial rewind leaves the cluster live, unless clients turn out to write to what it restores. */
    @Override
    public boolean blocksWrites() {
        return scope.whole();
    }

    @Override
    public void prepare(TaskDispatcher dispatcher) {
        preflight.atStart(dispatcher);
        Rounds rounds = rounds(dispatcher);
        if (rounds.hasBlockedBefore()) {
            // The block has been lifted for this round, and the next one catches up with the clients.
            int round = rounds.current();
            if (rounds.surveyAndStage(round, job.target()::now)
                    || job.target().now().seconds() - rounds.horizon(round).seconds() > SHORT_ROUND.toSeconds()) {
                rounds.surveyAndStage(round + 1, job.target()::now);
            }
        } else {
            Duration start = job.context().clock().uptime();
            rounds.surveyAndStage(1, this::startTime);
            rehearseIndexes(dispatcher, 1);
            horizons.readLinksAhead(_ -> true);
            if (dispatcher.hasStarted(Task.survey(2).name())
                    || job.context().clock().since(start).compareTo(SHORT_ROUND) > 0) {
                rounds.surveyAndStage(2, job.target()::now);
            }
        }
        horizons.readLinksAhead(_ -> true);
        metadata.prepare();
        preflight.oncePrepared(dispatcher);
    }

    @Override
    public boolean isPreparedFor(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        int round = rounds(dispatcher).toPlan(blockedAt);
        Optional<Staging> due = rounds(dispatcher).survey(round, () -> blockedAt);
        if (!dispatcher.hasStarted(Task.fill(round).name()) && !due.stream().allMatch(this::takesOnlyAMoment)) {
            return false;
        }
        due.ifPresent(staging -> staging.build(dispatcher));
        return true;
    }

    private boolean takesOnlyAMoment(Staging staging) {
        BuildBudget budget = new BuildBudget();
        return staging.collections().stream()
                .map(Planned::source)
                .allMatch(source -> source.parts().stream()
                        .allMatch(part -> budget.trySpend(Map.of(
                                job.desired().placement().targetOf(part.shard()),
                                BuildBudget.priceOfLoad(
                                        source.indexesAnywhere(),
                                        job.desired().past().estimateBytes(part))))));
    }

    @Override
    public List<Swap> plan(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        int round = rounds(dispatcher).toPlan(blockedAt);
        rounds(dispatcher).surveyAndStage(round, () -> blockedAt);
        rehearseIndexes(dispatcher, round);
        new UndoPoint(blockedAt, scope, List.of(), job.operation())
                .save(job.context().control());
        preflight.atLastMoment(dispatcher);
        return swaps(dispatcher, round);
    }

    @Override
    public void requireStagingIntact(TaskDispatcher dispatcher) {
        guard.requireIntact(dispatcher, stagings.through(rounds(dispatcher).current()));
    }

    @Override
    public boolean canPostponeBlock(TaskDispatcher dispatcher) {
        return rounds(dispatcher).hasMuchToRewrite();
    }

    @Override
    public boolean mayWrapOplog() {
        return true;
    }

    @Override
    public void change(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        moves.leading(rounds(dispatcher), () -> {
            change(dispatcher);
            return true;
        });
    }

    private void change(TaskDispatcher dispatcher) {
        guard.keepUpDuring(dispatcher, stagings.through(rounds(dispatcher).planned()), rounds(dispatcher)::run);
        repairStaging(dispatcher);
        metadata.freeNames(dispatcher);
        new Placeholders(job).put(dispatcher, renamed(dispatcher));
    }

    @Override
    public Optional<List<Swap>> replan(TaskDispatcher dispatcher) {
        Rounds rounds = rounds(dispatcher);
        return moves.leading(rounds, () -> {
            if (rounds.isLoadOrdered(rounds.current())) {
                change(dispatcher);
            }
            return latestPlan(dispatcher);
        });
    }

    private Optional<List<Swap>> latestPlan(TaskDispatcher dispatcher) {
        int last = rounds(dispatcher).current();
        // A collection that clients made before a late block goes, as their other writes have.
        if (!dispatcher.state().block().isLate()
                && renamed(dispatcher).isEmpty()
                && IntStream.rangeClosed(rounds(dispatcher).planned() + 1, last)
                        .allMatch(round -> stagings.in(round).isEmpty())) {
            return Optional.empty();
        }
        return Optional.of(swaps(dispatcher, last));
    }

    @Override
    public Set<Name> views() {
        return job.desired().views().keySet();
    }

    @Override
    public void finish(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        releaseStrays(dispatcher);
        new Evidence(job).ofRewind(Set.copyOf(kept(dispatcher)));
        metadata.restore(dispatcher);
        preflight.afterLastChange(dispatcher);
        long documents = rounds(dispatcher).documentsRewound();
        int loaded = job.desired().collections().size() - kept(dispatcher).size();
        remarks.clear();
        remarks.add("Rewound " + Units.count(documents, "document") + " in place"
                + (loaded == 0 ? "." : ", and loaded " + Units.count(loaded, "collection") + " anew."));
        remarks.addAll(metadata.remarks());
        remarks.addAll(preflight.remarks());
    }

    @Override
    public void prove(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        if (blocksWrites()) {
            ClusterTime provedAt = rounds(dispatcher).provedAt();
            metadata.finalCheck().run(provedAt);
        }
    }

    @Override
    public Optional<String> laterWrite(TaskDispatcher dispatcher) {
        Optional<String> sinceProof = blocksWrites()
                ? Switch.laterWrite(job.target(), rounds(dispatcher).provedAt(), Set.copyOf(kept(dispatcher)))
                : Optional.empty();
        return sinceProof.or(rounds(dispatcher)::unrepaired);
    }

    @Override
    public Optional<String> lostDefinition(ClusterTime blockedAt, Set<UUID> exposed) {
        return new LostDefinitions(job).firstSince(blockedAt, exposed, new OwnCommands(job.desired())::include);
    }

    @Override
    public List<String> remarks() {
        return remarks;
    }

    @Override
    public void work(TaskRun taskRun) {
        try {
            work.run(taskRun);
        } catch (MongoException e) {
            throw moves.afterAnyMove(e);
        }
    }

    @Override
    public void close() {
        work.close();
    }

    /** A collection that a client has renamed out of the scope is loaded anew, and the renamed one must not stay held. */
    private void releaseStrays(TaskDispatcher dispatcher) {
        int planned = rounds(dispatcher).planned();
        Set<UUID> givenUp = Sets.difference(Set.copyOf(stagings.keptAfter(planned)), Set.copyOf(kept(dispatcher)));
        if (givenUp.isEmpty()) {
            return;
        }
        Map<Name, UUID> strays = Maps.filterValues(job.target().collections(scope::touches), givenUp::contains);
        if (strays.isEmpty()) {
            return;
        }
        Map<UUID, Name> names = HashBiMap.create(strays).inverse();
        Order beforeTheHold = new Order(rounds(dispatcher).horizon(planned), List.copyOf(givenUp));
        for (CollectionPair collection : horizons.kept(beforeTheHold)) {
            Name name = names.get(collection.uuid());
            if (name != null) {
                release(name, collection.now());
            }
        }
    }

    private void release(Name name, CollectionAt before) {
        new TtlChanges(job.hosts(), job.hosts().fence()).release(name, before);
        Sharding sharding = before.sharding();
        if (sharding != null) {
            new Balancing(job.hosts()).unpin(name, before.uuid(), sharding.config());
        }
    }

    private void rehearseIndexes(TaskDispatcher dispatcher, int round) {
        for (CollectionPair collection :
                horizons.kept(new Order(rounds(dispatcher).horizon(round), stagings.keptAfter(round)))) {
            collection.shards().stream()
                    .map(shard -> IndexChanges.of(collection, shard).missing())
                    .filter(missing -> !missing.isEmpty())
                    .forEach(missing -> preflight.rehearse(job.desired().collection(collection.wantedName()), missing));
        }
    }

    /** A rewrite can take long, and it is too late to fail cleanly. A client that does it again has to be stopped first. */
    private void repairStaging(TaskDispatcher dispatcher) {
        try {
            requireStagingIntact(dispatcher);
            requireStagingUnmoved(dispatcher);
        } catch (Failure changed) {
            if (stagings.haveBeenRedone(rounds(dispatcher).current())) {
                throw changed;
            }
            job.heldLease().post("staging again, as " + changed.getMessage());
            rounds(dispatcher).orderStagingAgain();
            rounds(dispatcher).run();
        }
    }

    /** The watch over staging passes over the drops of a {@code movePrimary}, which are logged as a migration's. */
    private void requireStagingUnmoved(TaskDispatcher dispatcher) {
        int round = rounds(dispatcher).current();
        if (!stagings.through(round).isEmpty()) {
            built(dispatcher, round, job.target().collections(scope::touches));
        }
    }

    private List<Swap> swaps(TaskDispatcher dispatcher, int round) {
        Map<Name, UUID> live = job.target().collections(scope::touches);
        Map<Name, UUID> others = new HashMap<>(Maps.filterKeys(live, name -> name.ordinary() && scope.covers(name)));
        List<Swap> swaps = new ArrayList<>();
        List<Swap.Staged> incoming = new ArrayList<>();
        for (CollectionPair collection :
                horizons.kept(new Order(rounds(dispatcher).horizon(round), stagings.keptAfter(round)))) {
            if (!others.remove(collection.name(), collection.uuid())) {
                throw new Failure("something else dropped or renamed " + collection.name() + " just now");
            }
            if (collection.isRenamed()) {
                incoming.add(new Swap.Staged(collection.wantedName(), collection.name(), collection.uuid()));
            } else {
                swaps.add(Swap.keep(collection.name(), collection.uuid()));
            }
        }
        incoming.addAll(built(dispatcher, round, live));
        swaps.addAll(Swap.replacing(others, incoming));
        return swaps;
    }

    private List<Swap.Staged> built(TaskDispatcher dispatcher, int round, Map<Name, UUID> live) {
        return stagings.through(round).stream()
                .flatMap(staging -> staging.built(dispatcher, live).stream())
                .toList();
    }

    /** The log was asked to hurry to this time when the restore began. */
    private ClusterTime startTime() {
        return job.context()
                .control()
                .operations()
                .running()
                .map(Operation::cut)
                .orElseGet(job.target()::now);
    }

    private List<CollectionPair> renamed(TaskDispatcher dispatcher) {
        return horizons.kept(new Order(rounds(dispatcher).provedAt(), kept(dispatcher))).stream()
                .filter(CollectionPair::isRenamed)
                .toList();
    }

    private List<UUID> kept(TaskDispatcher dispatcher) {
        return stagings.keptAfter(rounds(dispatcher).current());
    }

    private Rounds rounds(TaskDispatcher dispatcher) {
        return new Rounds(job, dispatcher, taskArguments, horizons, stagings);
    }
}
