package cutline.restore.files;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.control.LiveAgents;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.CollectionRequest;
import cutline.fold.CatalogEntry;
import cutline.index.Writable;
import cutline.job.AgentContext;
import cutline.mongo.Endpoint;
import cutline.restore.fence.Hosts;
import cutline.restore.files.FilesProgress.Step;
import cutline.restore.files.StagedGroup.DataMember;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.Phase;
import cutline.restore.protocol.SharedCatalogSummary;
import cutline.restore.protocol.State;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.staging.StagingCopy;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** One group's part in each of the tasks of {@link FilesRoute}, in their order. Each takes the collections to write. */
final class GroupFiles {
    private static final Duration SEARCH_EVERY = Duration.ofSeconds(1);
    private static final int SAMPLES_AT_ONCE = 4;

    /** The collections that this group must load after all, by their UUIDs in the backup. */
    public record Unwritten(List<UUID> collections) {}

    private final RestoreContext job;
    private final AgentContext context;
    private final Endpoint group;
    private final FilesRows rows;

    GroupFiles(RestoreContext job) {
        this.job = job;
        this.context = job.context();
        this.group = new Endpoint(context.place().primary(), job.heldLease()::progressed);
        this.rows = new FilesRows(context.control(), job.operation(), context.group());
    }

    /** Sets the members building. That needs no staging, so it comes first. */
    void requestBuilds(List<Planned> written) {
        List<CollectionRequest> collections =
                new ArrayList<>(new FilePlacement(job.desired(), job.hosts()).requests(written, job.shard()));
        if (collections.isEmpty()) {
            return;
        }
        collections.add(CollectionRequest.holding(Tripwire.NAME_IN_BUILD, List.of(Tripwire.withoutBallast())));
        BuildRequest request = new BuildRequest(
                store(),
                job.request().time(),
                new SharedCatalogSummary(context.control(), job.operation())
                        .past()
                        .orElse(null),
                collections);
        rows.buildRequest().fix(() -> checked(request));
    }

    /** Gives staging the indexes that are being written. */
    void define(List<Planned> written) {
        Map<String, CollectionRequest> requested = requested();
        Parallel.forEach(Hosts.SIDE_BY_SIDE, copies(written), copy -> {
            copy.dropStandIns();
            CollectionRequest request = requested.get(nameInBuild(copy));
            if (request != null) {
                copy.indexes()
                        .build(request.indexes().stream()
                                .filter(spec -> !CatalogEntry.indexName(spec).equals(CatalogEntry.ID_INDEX))
                                .toList());
            }
        });
    }

    /** Waits for the first member's build, and leaves staging with only the indexes that it holds. */
    Unwritten awaitBuilt(List<Planned> written) {
        List<StagingCopy> copies = takingFiles(copies(written));
        if (copies.isEmpty()) {
            return new Unwritten(List.of());
        }
        Unwritten spared = spareMembers(written);
        if (!spared.collections().isEmpty()) {
            return spared;
        }
        Map<String, Map<String, String>> distrusted = checkSamples(copies);
        GroupFileSwap fileSwap = fileSwap(new MongoStagedGroup(job, group, copies, null, _ -> {}));
        BuiltFiles built;
        try {
            Optional<String> otherFormat = fileSwap.awaitFormatChecks();
            if (otherFormat.isPresent()) {
                return loadAll(copies, "a member's files are not as Cutline writes them: " + otherFormat.get());
            }
            built = fileSwap.awaitBuilt();
        } catch (FilesNotTaken e) {
            return loadAll(copies, "the files could not be built: " + e.getMessage());
        }
        return new Unwritten(Parallel.map(
                        Hosts.SIDE_BY_SIDE,
                        copies,
                        copy -> keepWrittenIndexes(
                                copy,
                                new BuiltIndexes(
                                        built.collection(nameInBuild(copy)),
                                        distrusted.getOrDefault(nameInBuild(copy), Map.of()))))
                .stream()
                .flatMap(Optional::stream)
                .toList());
    }

    /** All of this group's collections if a restart would harm one of its members, so that none is restarted. */
    Unwritten spareMembers(List<Planned> written) {
        List<StagingCopy> copies = takingFiles(copies(written));
        List<DataMember> members = copies.isEmpty()
                ? List.of()
                : new GroupMembers(context, job.heldLease()).read().members();
        return members.stream()
                .filter(DataMember::up)
                .flatMap(member -> job.heldLease().waiting(() -> lossByRestart(member.host())).stream())
                .findFirst()
                .map(loss -> loadAll(copies, loss))
                .orElse(new Unwritten(List.of()));
    }

    private Optional<String> lossByRestart(String host) {
        try {
            return RestartLosses.of(context.cluster().connector().direct(host))
                    .map(loss -> "a restart of " + host + " " + loss);
        } catch (MongoException _) {
            return Optional.empty(); // Its own agent asks again before it stops it.
        }
    }

    private Unwritten loadAll(List<StagingCopy> copies, String why) {
        job.heldLease().post("loading its collections, as " + why);
        return new Unwritten(
                Lists.transform(copies, copy -> copy.planned().source().uuid()));
    }

    /** Has the members take their files, arms, and lets the server build the other indexes. Or else it gives up. */
    void take(List<Planned> written, boolean together, TaskRun taskRun) {
        List<StagingCopy> copies = copies(written);
        job.heldLease().renew(); // A stale holder may have listed the copies that are being loaded instead.
        FilesProgress progress = taskRun.saved(FilesProgress.class)
                .filter(saved -> saved.step() != Step.DEFERRED)
                .orElse(new FilesProgress(context.group(), Step.ADOPTING, null));
        if (progress.step() == Step.GIVEN_UP) {
            return;
        }
        try {
            take(copies, together, progress, taskRun);
        } catch (FilesNotTaken e) {
            job.heldLease().post("loading every collection, as the files could not be taken: " + e.getMessage());
            rows.permit(last -> new RestartPermit(List.of(), false, last.round()));
            taskRun.checkpoint(progress.at(Step.GIVEN_UP, null));
        }
    }

    private void take(List<StagingCopy> copies, boolean together, FilesProgress saved, TaskRun taskRun) {
        FilesProgress progress = saved;
        if (progress.step() == Step.ADOPTING) {
            progress = progress.at(Step.ARMED, adopt(takingFiles(copies), together, progress, taskRun));
            taskRun.checkpoint(progress);
        }
        StagingWatch watch = new StagingWatch(job.hosts(), group, copies, progress.requireSearchedTo());
        if (progress.step() == Step.ARMED) {
            buildOtherIndexes(copies, watch, progress, taskRun);
            watch.searchDocuments();
            watch.requireDefinitions();
            taskRun.checkpoint(progress.at(Step.FINISHED, watch.searchedTo()));
        }
        // The leader takes over the watch only when the slowest group has finished, and an oplog can wrap by then.
        while (context.group().role() == Group.Role.SHARD && !copies.isEmpty() && isStillToWatch()) {
            watch.search();
            taskRun.save(progress.at(Step.FINISHED, watch.searchedTo()));
        }
    }

    private BuildRequest checked(BuildRequest request) {
        FilesReadiness.requireKnownVersion(group);
        FilesReadiness.requireOfMembers(
                new GroupMembers(context, job.heldLease()).read().members(),
                context.control().agents().list().stream().map(Row::value).toList());
        LiveAgents agents = FilesReadiness.onShard(LiveAgents.of(context.control()), job.shard());
        return job.heldLease()
                .waiting(() -> request.needing(
                        FilesReadiness.requireDisk(agents, job.desired().past(), request.collections())));
    }

    /** For each collection, the indexes for which this group's server makes other keys than we do. */
    private Map<String, Map<String, String>> checkSamples(List<StagingCopy> copies) {
        Map<String, CollectionRequest> requested = requested();
        SampledKeys samples = new SampledKeys(job.desired().past(), group, copies.size());
        Map<String, Map<String, String>> distrusted = new ConcurrentHashMap<>();
        Parallel.forEach(
                SAMPLES_AT_ONCE,
                copies,
                copy -> distrusted.put(
                        nameInBuild(copy),
                        job.heldLease()
                                .waiting(() -> samples.distrusted(
                                        new FileChoice(copy.planned()),
                                        job.desired().partsFor(copy.planned(), job.shard()),
                                        Objects.requireNonNull(requested.get(nameInBuild(copy)))))));
        return distrusted;
    }

    /** Drops the indexes that were not built as staging has them. The result is the collection, if that is not enough. */
    private Optional<UUID> keepWrittenIndexes(StagingCopy copy, BuiltIndexes files) {
        files.reasons()
                .forEach((index, why) -> job.heldLease()
                        .post("cannot write the index " + index + " of "
                                + copy.planned().name() + ": " + why));
        List<BsonDocument> listed = listIndexes(copy);
        if (!listed.stream().allMatch(files::covers)) {
            job.heldLease().renew(); // A stale holder would drop what the server has built since.
            copy.indexes().dropOtherNames(listed.stream().filter(files::covers).toList());
            listed = listIndexes(copy);
        }
        Optional<String> whyNot = listed.stream()
                .filter(index -> !files.covers(index))
                .map(index -> "its index " + CatalogEntry.indexName(index) + " could not be written")
                .findAny()
                .or(files::whyNoRecords)
                .or(() -> LiveCatalog.options(group, copy.name(), copy.uuid()).flatMap(Writable::whyNotCollection));
        whyNot.ifPresent(why -> job.heldLease().post("loading " + copy.planned().name() + ", as " + why));
        return whyNot.map(_ -> copy.planned().source().uuid());
    }

    /** Returns a time after the arm, up to which nothing else has touched what the members took. */
    private ClusterTime adopt(List<StagingCopy> copies, boolean together, FilesProgress progress, TaskRun taskRun) {
        if (copies.isEmpty()) {
            return group.awaitMajority();
        }
        MongoStagedGroup staged = new MongoStagedGroup(
                job,
                group,
                copies,
                progress.searchedTo(),
                searchedTo -> taskRun.save(progress.at(Step.ADOPTING, searchedTo)));
        List<String> hosts =
                staged.membership().members().stream().map(DataMember::host).toList();
        try (ElectionTrigger _ = together ? new ElectionTrigger(context, hosts) : null) {
            staged.requireUnchanged(fileSwap(staged).adopt(together));
        }
        return staged.searchedTo();
    }

    private void buildOtherIndexes(
            List<StagingCopy> copies, StagingWatch watch, FilesProgress progress, TaskRun taskRun) {
        job.heldLease().note("building indexes");
        CountDownLatch built = new CountDownLatch(1);
        Runnable build = () -> {
            Parallel.forEach(Hosts.SIDE_BY_SIDE, copies, copy -> {
                List<BsonDocument> specs = copy.indexSpecs();
                copy.indexes().build(specs);
                copy.indexes().requireOnly(specs);
            });
            built.countDown();
        };
        Runnable search = () -> {
            while (!hasEnded(built)) {
                watch.searchDocuments();
                taskRun.save(progress.at(Step.ARMED, watch.searchedTo()));
            }
        };
        Parallel.forEach(2, List.of(build, search), Runnable::run);
    }

    private static boolean hasEnded(CountDownLatch work) {
        try {
            return work.await(SEARCH_EVERY.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    private boolean isStillToWatch() {
        job.heldLease().pause(SEARCH_EVERY);
        return State.rows(context.control())
                .value(Rows.ONLY)
                .filter(state -> state.operation().equals(job.operation()) && state.phase() == Phase.PREPARING)
                .filter(state -> !state.tasks().contains(FilesRoute.GIVE_UP))
                .isPresent();
    }

    private GroupFileSwap fileSwap(StagedGroup staged) {
        return new GroupFileSwap(job.operation(), rows, staged, job.heldLease(), context.clock());
    }

    private List<StagingCopy> copies(List<Planned> written) {
        return holdsData()
                ? List.copyOf(StagingCopy.on(job, job.shard(), group, written).values())
                : List.of();
    }

    /** A shard may also hold a collection of which it owns nothing. */
    private List<StagingCopy> takingFiles(List<StagingCopy> copies) {
        Set<String> requested = requested().keySet();
        return copies.stream()
                .filter(copy -> requested.contains(nameInBuild(copy)))
                .toList();
    }

    private Map<String, CollectionRequest> requested() {
        return rows.buildRequest().value().stream()
                .flatMap(request -> request.collections().stream())
                .collect(Collectors.toMap(CollectionRequest::name, request -> request));
    }

    private List<BsonDocument> listIndexes(StagingCopy copy) {
        return group.all(copy.name().db(), Fields.of("listIndexes", copy.name().collection()));
    }

    private static String nameInBuild(StagingCopy copy) {
        return new FileChoice(copy.planned()).nameInBuild();
    }

    private boolean holdsData() {
        return job.desired().placement().targets().contains(job.shard());
    }

    private StoreAddress store() {
        StoreAddress from = job.request().from();
        return from == null ? context.control().requireSettings().store() : from;
    }
}
