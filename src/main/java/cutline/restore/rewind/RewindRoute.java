package cutline.restore.rewind;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.control.Operation;
import cutline.restore.load.Guard;
import cutline.restore.plan.Name;
import cutline.restore.plan.Scope;
import cutline.restore.preflight.Preflight;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Orders;
import cutline.restore.steps.Orders.Order;
import cutline.restore.steps.Route;
import cutline.restore.steps.Shift;
import cutline.restore.steps.Swap;
import cutline.restore.steps.Switch;
import cutline.restore.steps.UndoPoint;
import cutline.restore.target.Assignment;
import cutline.restore.target.FinalCheck;
import cutline.restore.target.Furnishing;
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

    private final Assignment job;
    private final Scope scope;
    private final Orders orders;
    private final Outlook outlook;
    private final Stagings stagings;
    private final ShardWork work;
    private final Guard guard;
    private final Furnishing furnishing;
    private final Preflight preflight;
    private final List<String> remarks = new ArrayList<>();

    public RewindRoute(Assignment job) {
        this.job = job;
        this.scope = job.request().scope();
        this.orders = new Orders(job.site().control(), job.operation());
        this.outlook = new Outlook(job);
        this.stagings = new Stagings(job, orders, outlook);
        this.work = new ShardWork(job, orders, outlook);
        this.guard = new Guard(job);
        this.furnishing = new Furnishing(job);
        this.preflight = new Preflight(job);
    }

    /** A partial rewind leaves the cluster live, unless clients turn out to write to what it restores. */
    @Override
    public boolean blocksWrites() {
        return scope.whole();
    }

    @Override
    public void prepare(Crew crew) {
        preflight.atStart(crew);
        Duration start = job.site().clock().uptime();
        rounds(crew).surveyAndStage(1, this::startTime);
        rehearseIndexes(crew, 1);
        if (crew.hasStarted(Task.SURVEY.in(2))
                || job.site().clock().since(start).compareTo(SHORT_ROUND) > 0) {
            rounds(crew).surveyAndStage(2, job.target()::now);
        }
        preflight.oncePrepared(crew);
    }

    @Override
    public List<Swap> plan(Crew crew, ClusterTime blockedAt) {
        rounds(crew).surveyAndStage(Task.FIRST_BLOCKED_ROUND, () -> blockedAt);
        rehearseIndexes(crew, Task.FIRST_BLOCKED_ROUND);
        new UndoPoint(blockedAt, scope, List.of()).save(job.site().control());
        preflight.atLastMoment(crew);
        return swaps(crew, Task.FIRST_BLOCKED_ROUND);
    }

    @Override
    public void requireStagingIntact(Crew crew) {
        guard.requireIntact(crew, stagings.through(rounds(crew).current()));
    }

    @Override
    public boolean mayWrapOplog() {
        return true;
    }

    @Override
    public void change(Crew crew, ClusterTime blockedAt) {
        guard.keepUpDuring(crew, stagings.through(Task.FIRST_BLOCKED_ROUND), rounds(crew)::run);
        repairStaging(crew);
        furnishing.vacate(crew);
        new Placeholders(job).put(crew, renamed(crew));
    }

    @Override
    public Optional<List<Swap>> replan(Crew crew) {
        int last = rounds(crew).current();
        if (renamed(crew).isEmpty()
                && IntStream.rangeClosed(Task.FIRST_BLOCKED_ROUND + 1, last)
                        .mapToObj(Task.FILL::in)
                        .noneMatch(crew::hasStarted)) {
            return Optional.empty();
        }
        return Optional.of(swaps(crew, last));
    }

    @Override
    public Set<Name> views() {
        return job.blueprint().views().keySet();
    }

    @Override
    public void finish(Crew crew, ClusterTime blockedAt) {
        furnishing.furnish(crew);
        long documents = rounds(crew).documentsRewound();
        int loaded = job.blueprint().collections().size() - kept(crew).size();
        remarks.clear();
        remarks.add("Rewound " + Units.count(documents, "document") + " in place"
                + (loaded == 0 ? "." : ", and loaded " + Units.count(loaded, "collection") + " anew."));
        remarks.addAll(furnishing.remarks());
    }

    @Override
    public void prove(Crew crew, ClusterTime blockedAt) {
        if (blocksWrites()) {
            ClusterTime provedAt = rounds(crew).provedAt();
            new FinalCheck(job).run(provedAt);
        }
    }

    @Override
    public Optional<String> laterWrite(Crew crew) {
        Optional<String> sinceProof = blocksWrites()
                ? Switch.laterWrite(job.target(), rounds(crew).provedAt(), Set.copyOf(kept(crew)))
                : Optional.empty();
        return sinceProof.or(rounds(crew)::unrepaired);
    }

    @Override
    public List<Name> unordered(Crew crew) {
        return stagings.through(rounds(crew).current()).stream()
                .flatMap(staging -> staging.unordered(crew).stream())
                .toList();
    }

    @Override
    public List<String> remarks() {
        return remarks;
    }

    @Override
    public void work(Shift shift) {
        work.run(shift);
    }

    @Override
    public void close() {
        work.close();
    }

    private void rehearseIndexes(Crew crew, int round) {
        for (Kept collection : outlook.kept(new Order(rounds(crew).horizon(round), stagings.keptAfter(round)))) {
            collection.shards().stream()
                    .map(shard -> collection.indexChanges(shard).missing())
                    .filter(missing -> !missing.isEmpty())
                    .forEach(missing -> preflight.rehearse(collection.wanted(), missing));
        }
    }

    /** A rewrite can take long, and it is too late to fail cleanly. A client that does it again has to be stopped first. */
    private void repairStaging(Crew crew) {
        try {
            requireStagingIntact(crew);
        } catch (Failure changed) {
            if (stagings.haveBeenRedone(rounds(crew).current())) {
                throw changed;
            }
            job.hold().post("staging again, as " + changed.getMessage());
            rounds(crew).stageAgain();
        }
    }

    private List<Swap> swaps(Crew crew, int round) {
        Map<Name, UUID> live = job.target().collections(scope::touches);
        Map<Name, UUID> others = new HashMap<>(Maps.filterKeys(live, name -> name.ordinary() && scope.covers(name)));
        List<Swap> swaps = new ArrayList<>();
        List<Swap.Staged> incoming = new ArrayList<>();
        for (Kept collection : outlook.kept(new Order(rounds(crew).horizon(round), stagings.keptAfter(round)))) {
            if (!others.remove(collection.name(), collection.uuid())) {
                throw new Failure("something else dropped or renamed " + collection.name() + " just now");
            }
            if (collection.isRenamed()) {
                incoming.add(new Swap.Staged(collection.wanted().name(), collection.name(), collection.uuid()));
            } else {
                swaps.add(Swap.keep(collection.name(), collection.uuid()));
            }
        }
        incoming.addAll(built(crew, round, live));
        swaps.addAll(Swap.replacing(others, incoming));
        return swaps;
    }

    private List<Swap.Staged> built(Crew crew, int round, Map<Name, UUID> live) {
        return stagings.through(round).stream()
                .flatMap(staging -> staging.built(crew, live).stream())
                .toList();
    }

    /** The log was asked to hurry to this time when the restore began. */
    private ClusterTime startTime() {
        return job.site().control().operations().running().map(Operation::cut).orElseGet(job.target()::now);
    }

    private List<Kept> renamed(Crew crew) {
        return outlook.kept(new Order(rounds(crew).provedAt(), kept(crew))).stream()
                .filter(Kept::isRenamed)
                .toList();
    }

    private List<UUID> kept(Crew crew) {
        return stagings.keptAfter(rounds(crew).current());
    }

    private Rounds rounds(Crew crew) {
        return new Rounds(job, crew, orders, outlook, stagings);
    }
}
