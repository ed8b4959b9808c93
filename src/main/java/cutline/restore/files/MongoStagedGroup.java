package cutline.restore.files;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.mongodb.MongoException;
import cutline.archive.Fill;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.control.BuildCheck;
import cutline.control.BuildChecks;
import cutline.control.Operation;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltCollection;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.CollectionRequest;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.OpenTransactions;
import cutline.mongo.OplogSize;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.ValidatorSyntax;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.restore.plan.Request;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.staging.StagingCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The real {@link StagedGroup}. */
final class MongoStagedGroup implements StagedGroup {
    private static final Set<Integer> DOCUMENT_TOO_LARGE = Set.of(10334, 17419);
    private static final int STAY_DOWN_SECONDS = 20;
    private static final int BRAKE_BATCHES = 10;
    private static final int UPDATES_IN_A_BATCH = 60;

    private final RestoreContext job;
    private final Endpoint group;
    private final GroupMembers members;
    private final List<StagingCopy> copies;
    private final Consumer<ClusterTime> onSearched;
    private final RunningOutputs outputs;
    private ClusterTime searchedTo;

    /**
     * @param copies those that take files here
     * @param searchedTo how far earlier holders have searched the oplog, if at all; {@code onSearched} gets each later time
     */
    MongoStagedGroup(
            RestoreContext job,
            Endpoint group,
            List<StagingCopy> copies,
            @Nullable ClusterTime searchedTo,
            Consumer<ClusterTime> onSearched) {
        this.job = job;
        this.group = group;
        this.members = new GroupMembers(job.context(), job.heldLease());
        this.copies = copies;
        this.searchedTo = searchedTo == null ? ClusterTime.MIN : searchedTo;
        this.onSearched = onSearched;
        this.outputs = new RunningOutputs(job, group, this::builtBytes);
    }

    @Override
    public Membership membership() {
        return members.read();
    }

    @Override
    public Optional<String> whyNotArm(Set<String> haveFiles) {
        return members.readiness().without(haveFiles).whyNotArm(job.request().auto() != null);
    }

    @Override
    public FileSwapPlan insertTripwire(BuiltFiles built) {
        String election = group.election();
        Parallel.forEach(Hosts.SIDE_BY_SIDE, copies, copy -> insertWitnesses(copy, built));
        ClusterTime now = group.awaitMajority();
        ClusterTime undecided =
                OpenTransactions.oldestStart(group.server()).orElse(now).min(now);
        Name tripwire = Tripwire.name(job.operation());
        UUID uuid = create(tripwire);
        BsonDocument insert = Fields.of(
                "insert", tripwire.collection(), "documents", List.of(Tripwire.withBallast()), "collectionUUID", uuid);
        group.change(tripwire.db(), insert, Set.of(ErrorCodes.DUPLICATE_KEY));
        ClusterTime tripwireAt = group.awaitMajority();
        if (!group.election().equals(election)) {
            throw new MongoException("an election may have undone the witnesses");
        }
        new StagingWatch(job.hosts(), group, copies, undecided.previous()).requireNoneUncommitted();
        List<Destination> destinations = new ArrayList<>(Parallel.map(
                Hosts.SIDE_BY_SIDE,
                copies,
                copy -> destination(new FileChoice(copy.planned()).nameInBuild(), copy.name(), copy.uuid())));
        destinations.add(destination(Tripwire.NAME_IN_BUILD, tripwire, uuid));
        destinations.forEach(destination -> requireBuiltFor(destination, built));
        return new FileSwapPlan(job.operation(), built.digest(), tripwireAt, destinations);
    }

    @Override
    public void requireUnchanged(FileSwapPlan plan) {
        StagingWatch watch = new StagingWatch(job.hosts(), group, copies, searchedTo.max(plan.tripwireAt()));
        watch.searchBeforeArm(plan);
        searchedTo = watch.searchedTo();
        onSearched.accept(searchedTo);
    }

    ClusterTime searchedTo() {
        return searchedTo;
    }

    /** Where other data stays live, its safety comes first. And a late member cannot come back without the control tables. */
    @Override
    public boolean mayLeaveSlowMembers() {
        Request request = job.request();
        if (request.waitFor() != null) {
            return request.waitFor() == Request.WaitFor.MAJORITY;
        }
        return !job.context().group().leads() && (request.scope().whole() || replacesNearlyAll());
    }

    @Override
    public OplogSize oplog() {
        return job.heldLease().waiting(() -> Endpoint.retrying(() -> OplogSize.of(group.server())));
    }

    @Override
    public void brake(FileSwapPlan plan) {
        Destination tripwire = plan.tripwire();
        Name name = tripwire.name();
        List<BsonDocument> updates = IntStream.range(0, UPDATES_IN_A_BATCH)
                .mapToObj(number ->
                        Fields.of("q", Tripwire.withoutBallast(), "u", Fields.of("$set", Tripwire.braking(number))))
                .toList();
        String separator = name.collection() + ".brake";
        Rejected.unless(
                () -> {
                    for (int batch = 0; batch < BRAKE_BATCHES; batch++) {
                        // A secondary applies a command alone, and its stable time moves only between batches.
                        group.changeUnlessDone(name.db(), Fields.of("create", separator), ErrorCodes.NAMESPACE_EXISTS);
                        group.changeUnlessDone(name.db(), Fields.of("drop", separator), ErrorCodes.NAMESPACE_NOT_FOUND);
                        group.change(
                                name.db(),
                                Fields.of(
                                        "update",
                                        name.collection(),
                                        "updates",
                                        updates,
                                        "collectionUUID",
                                        tripwire.uuid()));
                    }
                },
                ErrorCodes.UUID_MISMATCH);
    }

    @Override
    public Arming arm(FileSwapPlan plan) {
        Destination tripwire = plan.tripwire();
        BsonDocument fields = Tripwire.arming();
        fields.append(Fill.ARM_FIELD, Fill.toArray(fills()));
        BsonDocument update = Fields.of("q", Tripwire.withoutBallast(), "u", Fields.of("$set", fields));
        BsonDocument command = Fields.of(
                "update", tripwire.name().collection(), "updates", List.of(update), "collectionUUID", tripwire.uuid());
        try {
            BsonDocument reply = group.change(tripwire.name().db(), command);
            return reply.getNumber("n").intValue() == 1 ? Arming.ARMED : Arming.NOTHING_TO_ARM;
        } catch (Rejected rejected) {
            if (rejected.code() == ErrorCodes.UUID_MISMATCH) {
                return Arming.NOTHING_TO_ARM;
            }
            if (DOCUMENT_TOO_LARGE.contains(rejected.code())) {
                return Arming.PRIMARY_LACKS_FILES;
            }
            throw rejected;
        }
    }

    @Override
    public boolean isTakingOutput() {
        return outputs.areInTheWay();
    }

    @Override
    public void stepDown() {
        outputs.awaitNone();
        group.send(Server.ADMIN, Fields.of("replSetStepDown", STAY_DOWN_SECONDS));
    }

    private boolean replacesNearlyAll() {
        return RestoredShare.isNearlyAll(group, job.request().scope(), builtBytes());
    }

    private long builtBytes() {
        return rows().built().value().stream()
                .flatMap(built -> built.collections().stream())
                .mapToLong(BuiltCollection::bytes)
                .sum();
    }

    private FilesRows rows() {
        return new FilesRows(
                job.context().control(), job.operation(), job.context().group());
    }

    /** It goes by what the members were asked to leave out. This holder may know of later erasures. */
    private List<Fill> fills() {
        BuildRequest request = rows().buildRequest()
                .value()
                .orElseThrow(() -> new Fenced("restore " + job.operation() + " has ended", 0));
        Map<String, CollectionRequest> built = Maps.uniqueIndex(request.collections(), CollectionRequest::name);
        return Lists.transform(
                copies,
                copy -> fill(copy, Objects.requireNonNull(built.get(new FileChoice(copy.planned()).nameInBuild()))));
    }

    /** Has the agents compare what was built with a second fold, once the restore has ended. */
    void askForSecondFold(ClusterTime armedBy) {
        Map<String, BuiltCollection> built = Maps.uniqueIndex(
                rows().built().value().map(BuiltFiles::collections).orElse(List.of()), BuiltCollection::name);
        List<BuildChecks.Built> sums = Streams.zip(
                        copies.stream(),
                        fills().stream(),
                        (copy, fill) -> Optional.ofNullable(built.get(new FileChoice(copy.planned()).nameInBuild()))
                                .flatMap(BuiltCollection::sum)
                                .map(sum -> new BuildChecks.Built(
                                        copy.planned().name().toString(), fill, sum)))
                .flatMap(Optional::stream)
                .toList();
        if (!sums.isEmpty()) {
            new BuildChecks(job.context().control())
                    .begin(
                            new BuildCheck(
                                    Operation.Kind.RESTORE,
                                    job.operation(),
                                    job.context().group(),
                                    job.request().time(),
                                    armedBy),
                            sums);
        }
    }

    private Fill fill(StagingCopy copy, CollectionRequest built) {
        List<BsonDocument> erased = Objects.requireNonNull(built.source()).erased();
        return FillHistory.fill(
                job.operation(), job.request(), job.desired(), copy.planned(), job.shard(), copy.uuid(), erased);
    }

    /** They make the server record each index's multikey paths, which the files do not hold. */
    private void insertWitnesses(StagingCopy copy, BuiltFiles built) {
        BuiltCollection collection = built.collection(new FileChoice(copy.planned()).nameInBuild());
        collection.forEachWitness(
                large -> job.heldLease()
                        .waiting(() -> large.readFrom(
                                job.desired().past(),
                                copy.planned().source(),
                                job.desired().partsFor(copy.planned(), job.shard()))),
                witness -> copy.insert(List.of(witness), false));
    }

    private UUID create(Name tripwire) {
        Rejected.unless(
                () -> group.change(tripwire.db(), Fields.of("create", tripwire.collection())),
                ErrorCodes.NAMESPACE_EXISTS);
        return LiveCatalog.uuid(group, tripwire).orElseThrow(() -> dropped(tripwire));
    }

    private Destination destination(String built, Name name, UUID uuid) {
        BsonDocument options = LiveCatalog.options(group, name, uuid).orElseThrow(() -> dropped(name));
        options.remove(ValidatorSyntax.OPTION); // Every member holds the whole plan in memory.
        return new Destination(
                built, name, uuid, options, group.all(name.db(), Fields.of("listIndexes", name.collection())));
    }

    private static void requireBuiltFor(Destination destination, BuiltFiles built) {
        BuiltIndexes indexes = new BuiltIndexes(built.collection(destination.built()));
        if (!destination.indexes().stream().allMatch(indexes::covers)) {
            throw new Failure("a client changed the indexes of " + destination.name());
        }
    }

    private static Failure dropped(Name name) {
        return new Failure("something else dropped or renamed " + name);
    }
}
