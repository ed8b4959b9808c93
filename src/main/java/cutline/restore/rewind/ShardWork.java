package cutline.restore.rewind;

import com.google.common.collect.Sets;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.diff.BodyFile;
import cutline.diff.CollectionPair;
import cutline.diff.Damage;
import cutline.diff.ShardDiff;
import cutline.diff.ShardSurveys;
import cutline.diff.StandIn;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.past.CollectionAt;
import cutline.restore.fence.TransactionFence;
import cutline.restore.protocol.TaskArguments;
import cutline.restore.protocol.TaskArguments.Order;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.VerbatimInserts;
import cutline.restore.staging.Staging;
import cutline.restore.ttl.DueDocuments;
import cutline.run.RunRef;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** One holder's part of a rewind's tasks. It keeps its last survey, which only saves time: a successor makes its own. */
final class ShardWork implements AutoCloseable {
    private final RestoreContext job;
    private final TaskArguments taskArguments;
    private final HorizonCache horizons;
    private final BodyFile bodyFile = new BodyFile();
    private final ShardSurveys surveys = new ShardSurveys(this::postRefuted);
    private @Nullable Estimate deferred;
    private @Nullable Compared definitionsCompared;

    /** An unlogged change takes a restart, and so a new election. */
    private record Compared(
            ClusterTime catalogSince, @Nullable BsonValue election) {}

    private record Estimate(ClusterTime horizon, Damage damage) {}

    ShardWork(RestoreContext job, TaskArguments taskArguments, HorizonCache horizons) {
        this.job = job;
        this.taskArguments = taskArguments;
        this.horizons = horizons;
    }

    void run(TaskRun taskRun) {
        Task task = Task.named(taskRun.task());
        if (task.kind() != Task.Kind.FILL
                && !job.desired().placement().targets().contains(job.shard())) {
            return;
        }
        Order order = taskArguments.require(taskRun.task());
        if (task.kind() != Task.Kind.FILL && hasRejoinedBy(order.horizon())) {
            if (task.kind() == Task.Kind.SURVEY) {
                taskRun.save(Damage.total(List.of()));
            }
            return;
        }
        Work.enter(task.kind() == Task.Kind.SURVEY ? WorkKind.SURVEYING : WorkKind.REWRITING);
        switch (task.kind()) {
            case FILL -> fill(taskRun, task, order);
            case SURVEY -> {
                Damage damage = estimateIfLarge(task, order).orElseGet(() -> damageOf(taskRun, survey(order)));
                findUnloggedChanges(taskRun, task, order);
                horizons.readLinksAhead(Group::leads);
                taskRun.save(damage.withUnfit(givenUp(taskRun, order)));
            }
            case REMOVE -> rewriter(taskRun, order).remove();
            case REWRITE -> rewriter(taskRun, order).rewrite();
        }
    }

    /** It is then like a new shard, and whatever it has been given is loaded. */
    private boolean hasRejoinedBy(ClusterTime horizon) {
        return horizons.present(horizon).cluster().groups().stream()
                .noneMatch(group -> group.shard().equals(job.shard()));
    }

    @Override
    public void close() {
        surveys.close();
        bodyFile.close();
    }

    /** Past the point of no return, a fill that a move has spoiled is left for the leader to order again. */
    private void fill(TaskRun taskRun, Task task, Order order) {
        Staging staging = new Staging(job, taskRun.task(), horizons.planned(order));
        try {
            staging.fill(taskRun);
        } catch (Failure failure) {
            if (task.round() <= Task.FIRST_BLOCKED_ROUND || !new MovedDatabases(job).hasMovedSince(order.horizon())) {
                throw failure;
            }
            staging.abandon(taskRun);
        }
    }

    private static Set<UUID> givenUp(TaskRun taskRun, Order order) {
        return Sets.intersection(Set.copyOf(new Reloads(taskRun).all()), Set.copyOf(order.collections()));
    }

    private Damage damageOf(TaskRun taskRun, ShardDiff survey) {
        job.heldLease().waiting(() -> {
            Reloads reloads = new Reloads(taskRun);
            loadWhatWouldLackItsShardKey(reloads, survey);
            if (!job.request().scope().whole()) {
                loadWhatWouldExpire(reloads, survey);
            }
            return survey;
        });
        return survey.damage();
    }

    /** {@code applyOps} takes no shard version, so its change events have no shard key and would mislead a mirror. */
    private static void loadWhatWouldLackItsShardKey(Reloads reloads, ShardDiff survey) {
        Set<UUID> sharded = survey.damage().collections().stream()
                .filter(uuid -> survey.collection(uuid).now().sharding() != null)
                .collect(Collectors.toCollection(HashSet::new));
        if (sharded.isEmpty()) {
            return;
        }
        survey.visitWrong(repair -> {
            UUID uuid = repair.key().collection();
            if (repair.wanted() && VerbatimInserts.isNeededFor(repair.body()) && sharded.remove(uuid)) {
                reloads.add(survey.collection(uuid), "a document's _id is not its first field");
            }
        });
    }

    /** Only the write block stops expiry altogether. A held index would delete such a document as soon as it is back. */
    private void loadWhatWouldExpire(Reloads reloads, ShardDiff survey) {
        Map<UUID, DueDocuments> held = new HashMap<>();
        for (UUID uuid : survey.damage().collections()) {
            CollectionAt then = survey.collection(uuid).then();
            if (TtlRules.hasTtlIndex(then)) {
                held.put(uuid, new DueDocuments(primary(), new BsonDocument(), Indexes.specsOf(then)));
            }
        }
        if (held.isEmpty()) {
            return;
        }
        survey.visitWrong(repair -> {
            UUID uuid = repair.key().collection();
            DueDocuments due = held.get(uuid);
            if (due != null && repair.wanted() && due.count(List.of(repair.body())) > 0) {
                held.remove(uuid);
                reloads.add(survey.collection(uuid), "a document's date is so old that it would expire at once");
            }
        });
    }

    private void findUnloggedChanges(TaskRun taskRun, Task task, Order order) {
        UnloggedChanges unlogged = new UnloggedChanges(job.hosts(), primary(), job.shard(), new Reloads(taskRun));
        List<CollectionPair> kept = horizons.kept(order);
        Compared due = new Compared(
                horizons.unchangedSince(order.horizon()),
                primary().run(Server.ADMIN, Server.command("hello")).get("electionId"));
        job.heldLease().waiting(() -> {
            if (due.election() == null || !due.equals(definitionsCompared)) {
                unlogged.findDefinitions(kept, order.horizon(), task.round() == 1);
                definitionsCompared = due;
            }
            unlogged.findStrandedDocuments(kept);
            return kept;
        });
    }

    /** The seal is set even if nothing is wrong here, to shut out the workers of a restore that failed. */
    private Rewriter rewriter(TaskRun taskRun, Order order) {
        TransactionFence fence =
                new TransactionFence(primary(), order.horizon(), job.heldLease().token());
        fence.seal();
        ShardDiff survey = surveys.latest()
                .filter(latest -> latest.horizon().equals(order.horizon()))
                .orElseGet(() -> survey(order));
        return new Rewriter(job, taskRun, survey, fence, order.collections());
    }

    private Endpoint primary() {
        return new Endpoint(job.context().place().primary(), job.heldLease()::progressed);
    }

    /**
     * Clients would add to a large rewind nearly as fast as it looks keys up in the store, and their writes are thrown away. So it only counts
     * until they are blocked. It then looks every key up before the first change, as an object may turn out to be unreadable.
     * A store that throttles would take too long over that.
     */
    private Optional<Damage> estimateIfLarge(Task task, Order order) {
        if (surveys.latest().isPresent()
                || task.round() >= Task.FIRST_BLOCKED_ROUND
                || !job.request().scope().whole()
                || job.source().store().isThrottling()) {
            return Optional.empty();
        }
        if (deferred == null || !deferred.horizon().equals(order.horizon())) {
            job.heldLease().note("comparing with the log");
            deferred = job.heldLease()
                    .waiting(() -> Optional.ofNullable(estimate(order)))
                    .orElse(null);
            if (deferred != null) {
                job.heldLease()
                        .post("will look up about "
                                + Units.count(deferred.damage().documents(), "document") + " of " + job.shard()
                                + " once writes are blocked");
            }
        }
        return Optional.ofNullable(deferred).map(Estimate::damage);
    }

    private @Nullable Estimate estimate(Order order) {
        ClusterTime since = job.desired().past().time();
        long logged = horizons.present(order.horizon()).logRuns(job.shard(), since).all().stream()
                .mapToLong(RunRef::versions)
                .sum();
        try (ShardDiff diff = diff(order, horizons.kept(order))) {
            if (logged < RewindPlanner.MANY_KEYS
                    || !diff.hasOnlySmallDocuments()
                    || (deferred == null && snapshotHasMostOf(order))) {
                return null;
            }
            Damage damage = deferred == null
                    ? diff.estimate(since)
                    : Damage.total(List.of(deferred.damage(), diff.estimate(deferred.horizon())));
            return damage.documents() < RewindPlanner.MANY_KEYS
                    ? null
                    : new Estimate(order.horizon(), damage.in(diff::covers));
        }
    }

    private boolean snapshotHasMostOf(Order order) {
        PrimarySnapshot snapshot = new PrimarySnapshot(job, horizons.present(order.horizon()));
        Optional<String> obstacle = snapshot.obstacle();
        if (obstacle.isPresent()) {
            job.heldLease().post("no snapshot of " + job.shard() + " can stand in for the store: " + obstacle.get());
            return false;
        }
        List<CollectionPair> others = horizons.kept(order).stream()
                .filter(collection -> !snapshot.suits(collection))
                .toList();
        try (ShardDiff ofStore = diff(order, others)) {
            return ofStore.estimate(job.desired().past().time()).documents() < RewindPlanner.MANY_KEYS;
        }
    }

    private ShardDiff survey(Order order) {
        job.heldLease().note("comparing with the log");
        List<CollectionPair> kept = horizons.kept(order);
        PrimarySnapshot snapshot = new PrimarySnapshot(job, horizons.present(order.horizon()));
        boolean first = surveys.latest().isEmpty();
        ShardDiff survey = job.heldLease().waiting(() -> surveys.next(() -> diff(order, kept), snapshot));
        if (first && !surveys.isRefuted() && snapshot.documentsRead() > 0) {
            job.heldLease()
                    .post("read " + Units.count(snapshot.documentsRead(), "earlier document") + " of " + job.shard()
                            + " from its primary's snapshot");
        }
        return survey;
    }

    private void postRefuted(StandIn.Refuted refuted) {
        job.heldLease()
                .post("the snapshot of " + job.shard() + " is not used, as " + refuted.getMessage()
                        + "; run 'cutline verify' afterwards");
    }

    private ShardDiff diff(Order order, List<CollectionPair> collections) {
        return new ShardDiff(
                job.desired().past(),
                horizons.present(order.horizon()),
                job.shard(),
                collections,
                collection -> !IndexChanges.of(collection, job.shard()).isEmpty(),
                bodyFile);
    }
}
