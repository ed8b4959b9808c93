package cutline.restore.staging;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.mongo.Endpoint;
import cutline.past.CollectionAt.Part;
import cutline.past.Name;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.RestoreFinisher;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.LiveCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Builds {@code collections} beside the live ones and verifies them, for any route.
 *
 * @param task names this work among the restore's tasks
 * @param collections the same list on every holder
 */
public record Staging(RestoreContext job, String task, List<Planned> collections) {
    /** For the leader. When it returns, a majority of every group holds the verified documents and their indexes. */
    public void build(TaskDispatcher dispatcher) {
        create(dispatcher);
        dispatcher.awaitUnlessDone(task, FillProgress.class, FillProgress::inserted);
        requireCounts(dispatcher);
        dispatcher.awaitDone(task);
    }

    /** For the leader: creates the collections, empty, and then gives out {@link #task}. */
    public void create(TaskDispatcher dispatcher) {
        create(dispatcher, Stager.Ranges.ALL);
    }

    /**
     * The same, but it gives out the task before it writes the ranges of a collection that has very many, as files
     * do not go by them. Call {@link #awaitRanges} before the switch.
     */
    public void createBesideTheFill(TaskDispatcher dispatcher) {
        // A successor of an older release would take the ranges for complete.
        boolean allCan = LiveAgents.of(job.context().control()).allSupport(AgentInfo.MANY_COLLECTIONS);
        create(dispatcher, allCan ? Stager.Ranges.FIRST : Stager.Ranges.ALL);
        forEachSharded((chunks, staging) -> chunks.writeTheRest(job.hosts(), staging));
    }

    /** It sends a command to every shard, so none may be restarting or taking files. */
    public void awaitRanges() {
        forEachSharded((chunks, staging) -> chunks.awaitShardsCopies(job.hosts(), staging));
    }

    private void forEachSharded(BiConsumer<ChunkWriter, Name> work) {
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                collections.stream()
                        .filter(each -> each.isSharded() && !each.source().isCapped())
                        .toList(),
                each -> work.accept(new ChunkWriter(each.ranges()), each.staging(job.operation())));
    }

    private void create(TaskDispatcher dispatcher, Stager.Ranges ranges) {
        Stager stager = new Stager(job, task, ranges);
        if (!dispatcher.hasStarted(task)) {
            job.heldLease().note("creating staging collections");
            HomeMoves.of(job, collections)
                    .createUnmoved(
                            () -> stager.stage(
                                    collections,
                                    RestoreFinisher.discardLeftovers(job.target(), job.operation(), dispatcher)),
                            moved -> discardAfterMove(moved, dispatcher));
        }
        dispatcher.start(task);
        stager.removeZones();
    }

    /** For the leader, before {@link #create}: drops the copies that earlier tasks made of these collections. */
    public void discardEarlierCopies(TaskDispatcher dispatcher) {
        if (!dispatcher.hasStarted(task)) {
            RestoreFinisher.discardWhileLeading(job.target(), isOwn(), dispatcher);
        }
    }

    /** What was created on a home just after it ceased to be one stays there, where no router lists it. */
    private void discardAfterMove(Set<String> databases, TaskDispatcher dispatcher) {
        Predicate<Name> unwanted = isOwn().and(name -> databases.contains(name.db()));
        RestoreFinisher.discardWhileLeading(job.target(), unwanted, dispatcher);
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, job.hosts().dataGroups(), group -> {
            Map<Name, UUID> listed =
                    LiveCatalog.read(group, databases::contains).collections();
            dispatcher.check();
            Maps.filterKeys(listed, unwanted::test)
                    .forEach((name, uuid) -> job.hosts()
                            .fence()
                            .command(group, List.of(FencedEdit.command("drop", name, uuid, new BsonDocument()))));
        });
    }

    private Predicate<Name> isOwn() {
        Set<Name> copies = collections.stream()
                .map(collection -> collection.staging(job.operation()).visible())
                .collect(Collectors.toSet());
        return name -> copies.contains(name.visible());
    }

    /** For the leader, after {@link #build}: the very collections that the groups verified. */
    public List<Swap.Staged> built(TaskDispatcher dispatcher, Map<Name, UUID> live) {
        return marked(
                progress(dispatcher).stream().mapToLong(FillProgress::verified).sum(), live);
    }

    /** The collections among {@code live}, if {@code marks} is the sum of {@link StagingCopy#marks} over all their copies. */
    public List<Swap.Staged> marked(long marks, Map<Name, UUID> live) {
        List<Swap.Staged> staged =
                collections.stream().map(collection -> staged(collection, live)).toList();
        long expected = 0;
        for (int i = 0; i < staged.size(); i++) {
            for (Part part : collections.get(i).source().parts()) {
                expected += FillProgress.mark(staged.get(i).uuid(), part);
            }
        }
        if (expected != marks) {
            throw new Failure("something else dropped or moved a staging collection while it was filled");
        }
        return staged;
    }

    /** For every group's holder, when it is given {@link #task}. */
    public void fill(TaskRun taskRun) {
        new Filler(job, collections, taskRun).run();
        if (job.context().group().leads()) {
            new JoinedShards(this).fill();
        }
    }

    /** Ends a {@link #fill} that has failed, with nothing verified. So {@link #built} fails if the group had a part. */
    public void abandon(TaskRun taskRun) {
        taskRun.save(FillProgress.START);
    }

    /** For the leader, after {@link #build}: one for each group, which goes on where its holder left off. */
    List<StagingOplogWatch> watches(TaskDispatcher dispatcher) {
        Map<String, ClusterTime> sweptTo = new HashMap<>();
        progress(dispatcher).stream()
                .flatMap(progress -> Stream.ofNullable(progress.swept()))
                .forEach(swept -> sweptTo.put(swept.shard(), swept.to()));
        List<String> shards = new ArrayList<>(job.desired().placement().targets());
        shards.removeAll(job.hosts().removedOf(shards));
        shards.addAll(new JoinedShards(this).progress().keySet());
        return Parallel.map(
                Hosts.SIDE_BY_SIDE, shards, shard -> watch(shard, job.hosts().shard(shard), sweptTo.get(shard)));
    }

    StagingOplogWatch watch(String shard, Endpoint group, @Nullable ClusterTime sweptTo) {
        return new StagingOplogWatch(
                group,
                List.copyOf(StagingCopy.on(job, shard, group, collections).values()),
                sweptTo);
    }

    /** Fails if it is not among {@code live}. */
    public Swap.Staged staged(Planned collection, Map<Name, UUID> live) {
        Name staging = collection.staging(job.operation());
        UUID uuid = live.get(staging);
        if (uuid == null) {
            throw new Failure("something else dropped " + staging + ", the staging copy of " + collection.name());
        }
        return new Swap.Staged(collection.name(), staging, uuid);
    }

    /** A shard accepts documents that it does not own, and a router hides them. It runs beside the index builds. */
    public void requireCounts(TaskDispatcher dispatcher) {
        List<Planned> sharded = collections.stream().filter(Planned::isSharded).toList();
        long found = Parallel.map(Hosts.SIDE_BY_SIDE, sharded, c -> FillProgress.weigh(c, count(c))).stream()
                .mapToLong(Long::longValue)
                .sum();
        if (found
                != progress(dispatcher).stream()
                        .mapToLong(FillProgress::counted)
                        .sum()) {
            throw new Failure("a router counts other documents in staging than the shards were given");
        }
    }

    private long count(Planned collection) {
        Name staging = collection.staging(job.operation());
        BsonDocument count = Fields.of(
                "aggregate",
                staging.collection(),
                "pipeline",
                List.of(Fields.of("$count", "n")),
                "cursor",
                Fields.of());
        new StagingKey(collection.source()).coveringIndex().ifPresent(index -> count.putAll(Fields.of("hint", index)));
        return job.hosts().router().run(staging.db(), count).getDocument("cursor").getArray("firstBatch").stream()
                .mapToLong(result -> result.asDocument().getNumber("n").longValue())
                .sum();
    }

    private List<FillProgress> progress(TaskDispatcher dispatcher) {
        return Stream.concat(
                        dispatcher.saved(task, FillProgress.class).stream(),
                        new JoinedShards(this).progress().values().stream())
                .toList();
    }
}
