package cutline.restore.rewind;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.control.Operation;
import cutline.restore.load.Staging;
import cutline.restore.plan.Name;
import cutline.restore.plan.Scope;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Orders;
import cutline.restore.steps.Orders.Order;
import cutline.restore.steps.Route;
import cutline.restore.steps.Shift;
import cutline.restore.steps.Swap;
import cutline.restore.steps.Switch;
import cutline.restore.target.Assignment;
import cutline.restore.target.FinalCheck;
import cutline.restore.target.Furnishing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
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
    private final ShardWork work;
    private final Furnishing furnishing;
    private final List<String> remarks = new ArrayList<>();

    public RewindRoute(Assignment job) {
        this.job = job;
        this.scope = job.request().scope();
        this.orders = new Orders(job.site().control(), job.operation());
        this.outlook = new Outlook(job);
        this.work = new ShardWork(job, orders, outlook);
        this.furnishing = new Furnishing(job);
    }

    /** A partial rewind leaves the cluster live, unless clients turn out to write to what it restores. */
    @Override
    public boolean blocksWrites() {
        return scope.whole();
    }

    @Override
    public void prepare(Crew crew) {
        Duration start = job.site().clock().uptime();
        surveyAndStage(crew, 1, this::startTime);
        if (crew.hasStarted(Task.SURVEY.in(2))
                || job.site().clock().since(start).compareTo(SHORT_ROUND) > 0) {
            surveyAndStage(crew, 2, job.target()::now);
        }
    }

    @Override
    public List<Swap> plan(Crew crew, ClusterTime blockedAt) {
        surveyAndStage(crew, Task.FIRST_BLOCKED_ROUND, () -> blockedAt);
        Map<Name, UUID> live = job.target().collections(scope::touches);
        Map<Name, UUID> others = new HashMap<>(Maps.filterKeys(live, name -> name.ordinary() && scope.covers(name)));
        List<Swap> swaps = new ArrayList<>();
        List<Swap.Staged> incoming = new ArrayList<>();
        for (Kept collection : outlook.kept(new Order(blockedAt, kept()))) {
            if (!others.remove(collection.name(), collection.uuid())) {
                throw new Failure("something else dropped or renamed " + collection.name() + " just now");
            }
            if (collection.isRenamed()) {
                incoming.add(new Swap.Staged(collection.wanted().name(), collection.name(), collection.uuid()));
            } else {
                swaps.add(Swap.keep(collection.name(), collection.uuid()));
            }
        }
        stagings(Task.FIRST_BLOCKED_ROUND).forEach(staging -> incoming.addAll(staging.built(crew, live)));
        swaps.addAll(Swap.replacing(others, incoming));
        return swaps;
    }

    @Override
    public void change(Crew crew, ClusterTime blockedAt) {
        rounds(crew).run(kept());
        furnishing.vacate(crew);
    }

    @Override
    public void finish(Crew crew, ClusterTime blockedAt) {
        furnishing.furnish(crew);
        List<UUID> kept = kept();
        long documents = rounds(crew).damage(Task.FIRST_BLOCKED_ROUND).documents();
        int loaded = job.blueprint().collections().size() - kept.size();
        remarks.clear();
        remarks.add("Rewound " + Units.count(documents, "document") + " in place"
                + (loaded == 0 ? "." : ", and loaded " + Units.count(loaded, "collection") + " anew."));
        remarks.addAll(furnishing.remarks());
    }

    @Override
    public void prove(Crew crew, ClusterTime blockedAt) {
        if (blocksWrites()) {
            ClusterTime provedAt = rounds(crew).provedAt();
            Switch.requireNoWrites(job.target(), provedAt, Set.copyOf(kept()));
            new FinalCheck(job).run(provedAt);
        }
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

    /** Surveys what can be kept at a new horizon, and stages whatever else is not staged yet. */
    private void surveyAndStage(Crew crew, int round, Supplier<ClusterTime> horizon) {
        Set<UUID> open = new HashSet<>(unstaged(round - 1));
        Order survey = orders.fix(Task.SURVEY.in(round), () -> new Order(horizon.get(), List.copyOf(open)));
        List<UUID> unfit = rounds(crew).survey(round, survey).unfit();
        outlook.kept(survey).forEach(collection -> open.remove(collection.uuid()));
        open.addAll(unfit);
        if (!open.isEmpty()) {
            orders.fix(Task.FILL.in(round), () -> new Order(survey.horizon(), List.copyOf(open)));
            staging(round).orElseThrow().build(crew);
        }
    }

    /** The log was asked to hurry to this time when the restore began. */
    private ClusterTime startTime() {
        return job.site().control().operations().running().map(Operation::cut).orElseGet(job.target()::now);
    }

    private List<UUID> kept() {
        return unstaged(Task.FIRST_BLOCKED_ROUND);
    }

    private List<UUID> unstaged(int throughRound) {
        Set<Name> staged = new HashSet<>();
        stagings(throughRound).forEach(staging -> staging.collections().forEach(planned -> staged.add(planned.name())));
        return job.blueprint().collections().stream()
                .filter(collection -> !staged.contains(collection.name()))
                .map(collection -> collection.source().uuid())
                .toList();
    }

    private List<Staging> stagings(int throughRound) {
        return IntStream.rangeClosed(1, throughRound)
                .mapToObj(this::staging)
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<Staging> staging(int round) {
        String task = Task.FILL.in(round);
        return orders.find(task).map(order -> new Staging(job, task, outlook.planned(order)));
    }

    private Rounds rounds(Crew crew) {
        return new Rounds(job, crew, orders, outlook);
    }
}
