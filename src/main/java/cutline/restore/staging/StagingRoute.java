package cutline.restore.staging;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.past.Name;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Scope;
import cutline.restore.preflight.Preflight;
import cutline.restore.protocol.Route;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.UndoPoint;
import cutline.restore.route.Evidence;
import cutline.restore.route.LostDefinitions;
import cutline.restore.route.MetadataRestorer;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.HomeChoice;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** A route that makes every collection anew under a staging name, and swaps them all in. A subclass says how they are filled. */
public abstract class StagingRoute implements Route {
    private final RestoreContext job;
    private final Scope scope;
    private final MetadataRestorer metadata;
    private final Preflight preflight;

    protected StagingRoute(RestoreContext job) {
        this.job = job;
        this.scope = job.request().scope();
        this.metadata = new MetadataRestorer(job);
        this.preflight = new Preflight(job);
    }

    /** When it returns, a majority of every group holds the verified documents and their indexes. */
    protected abstract void stage(TaskDispatcher dispatcher);

    /** The very collections that the groups verified, among those that are {@code live} now. */
    protected abstract List<Swap.Staged> staged(TaskDispatcher dispatcher, Map<Name, UUID> live);

    /** After {@link #stage}: how each collection was filled. */
    protected Function<Planned, Evidence.Filled> howFilled(TaskDispatcher dispatcher) {
        return _ -> Evidence.Filled.loaded(null);
    }

    /** The block covers the whole cluster, so a partial restore does without, unless the leader finds clients at work. */
    @Override
    public boolean blocksWrites() {
        return scope.whole();
    }

    @Override
    public void prepare(TaskDispatcher dispatcher) {
        preflight.atStart(dispatcher);
        if (dispatcher.state().tasks().isEmpty()) {
            new HomeChoice(job.hosts(), job.desired()).moveAll(job.heldLease()::post);
        }
        stage(dispatcher);
        new Evidence(job).ofStaging(howFilled(dispatcher));
        metadata.prepare();
        if (blocksWrites()) {
            new RenameChoice(job).prepare();
        }
        preflight.oncePrepared(dispatcher);
    }

    @Override
    public void requireBlockable(TaskDispatcher dispatcher) {
        preflight.beforeBlock(dispatcher);
    }

    @Override
    public List<Swap> plan(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        new UndoPoint(blockedAt, scope, List.of(), job.operation())
                .save(job.context().control());
        preflight.atLastMoment(dispatcher);
        Map<Name, UUID> live = job.target().collections(scope::touches);
        List<Swap> swaps = Swap.replacing(
                Maps.filterKeys(live, name -> name.ordinary() && scope.covers(name)), staged(dispatcher, live));
        return blocksWrites() ? new RenameChoice(job).applyTo(swaps) : swaps;
    }

    @Override
    public void change(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        metadata.freeNames(dispatcher);
    }

    @Override
    public Set<Name> views() {
        return job.desired().views().keySet();
    }

    @Override
    public void finish(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        metadata.restore(dispatcher);
        preflight.afterLastChange(dispatcher);
    }

    @Override
    public void prove(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        if (blocksWrites()) {
            metadata.finalCheck().run(blockedAt);
        }
    }

    @Override
    public Optional<String> lostDefinition(ClusterTime blockedAt, Set<UUID> exposed) {
        return new LostDefinitions(job).firstSince(blockedAt, exposed, _ -> false);
    }

    @Override
    public List<String> remarks() {
        return Stream.concat(metadata.remarks().stream(), preflight.remarks().stream())
                .toList();
    }
}
