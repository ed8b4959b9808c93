package cutline.restore;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.EarlierStores;
import cutline.control.Expectation;
import cutline.control.FailedAttempts;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.job.NoProgress;
import cutline.job.RingWait;
import cutline.mongo.Access;
import cutline.mongo.CommandLimit;
import cutline.mongo.Endpoint;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.restore.fence.ConfigReadWatch;
import cutline.restore.fence.CoordinatorWatch;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.ErasedLeftOut;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.preview.Calibration;
import cutline.restore.preview.Forecast;
import cutline.restore.protocol.Dirty;
import cutline.restore.protocol.Leader;
import cutline.restore.protocol.LostStore;
import cutline.restore.protocol.RestoreFinisher;
import cutline.restore.protocol.Route;
import cutline.restore.protocol.SharedCatalogSummary;
import cutline.restore.protocol.State;
import cutline.restore.protocol.StoreWatch;
import cutline.restore.protocol.TargetArchive;
import cutline.restore.protocol.Worker;
import cutline.restore.route.MongoTarget;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.IndexBuilds;
import cutline.restore.schema.LiveCatalog;
import cutline.run.RunReader;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One group's part of a restore. The leading group's holder leads it. */
public final class RestoreJob implements Job {
    /** While clients may be waiting for the restore. */
    private static final Duration LONGEST_COMMAND = Duration.ofMinutes(5);

    private static final Logger LOG = LoggerFactory.getLogger(RestoreJob.class);

    /** A restore that ends sooner needs no time left, and should not pay for one. */
    private static final Duration FORECAST_AFTER = Duration.ofSeconds(8);

    private final AgentContext context;
    private final Operation operation;
    private final Request request;

    /** With its ids in the clear, so it must not be saved. */
    private final Supplier<Request> unsealed;

    private final RestoreMethod method;
    private final Restores restores;
    private final List<Route> opened = new ArrayList<>();
    private final AtomicReference<@Nullable ClusterAt> readEarly = new AtomicReference<>();
    private final CountDownLatch ended = new CountDownLatch(1);
    private final AtomicBoolean hasOpenedRoute = new AtomicBoolean();

    public RestoreJob(AgentContext context, Operation operation) {
        this.context = context;
        this.operation = operation;
        this.request = Records.fromDocument(operation.request(), Request.class);
        this.unsealed =
                Suppliers.memoize(() -> request.withEachId(context.cluster().sealing()::open));
        this.method = RestoreMethod.of(request.method());
        this.restores = Restores.forOne(context.cluster(), context.archives(), context.clock());
    }

    @Override
    public void run(HeldLease heldLease) {
        try {
            serve(heldLease);
        } finally {
            ended.countDown();
            opened.forEach(Route::close);
        }
    }

    /**
     * Once it has begun, it waits for the store. Before the first live change the block is lifted meanwhile, and after that
     * change failing would lift nothing.
     */
    @Override
    public Duration patienceWith(FailedAttempts attempts) {
        boolean waits = attempts.metStoreOutage()
                && State.rows(context.control())
                        .value(Rows.ONLY)
                        .filter(state -> state.operation().equals(operation.id()) && state.isAtWork())
                        .isPresent();
        return waits ? LONGEST_STORE_OUTAGE : Job.super.patienceWith(attempts);
    }

    private void serve(HeldLease heldLease) {
        Hosts hosts = new Hosts(
                context.cluster(),
                request.routers(),
                heldLease::progressed,
                () -> requireCurrent(heldLease),
                new CommandLimit(LONGEST_COMMAND, () -> State.holdsUpClients(context.control())));
        TargetArchive history = restores.history();
        if (heldLease.lease().failedAttempts().endedInDeath() && isBuildingIndexes(heldLease)) {
            // The server goes on with a build, which shows no bytes. So that death has held nothing up.
            heldLease.advanced();
        }
        if (hosts.isSharded()) {
            Thread.startVirtualThread(() -> new ConfigReadWatch(context, hosts, heldLease).until(ended));
            Thread.startVirtualThread(() -> new CoordinatorWatch(context, hosts, heldLease).until(ended));
        }
        if (request.method() == Request.Method.REWIND) {
            // No other route needs the store once it changes live data.
            Thread.startVirtualThread(() -> new StoreWatch(history, heldLease, StoreWatch.PATIENCE).until(ended));
        }
        if (context.group().leads()) {
            Leader.run(
                    heldLease,
                    request,
                    new MongoTarget(hosts),
                    history,
                    dirty -> heldLease.waiting(() -> check(hosts, dirty)),
                    state ->
                            new ReopeningRoute(() -> heldLease.waiting(() -> route(state, hosts, history, heldLease))));
        } else {
            Thread.startVirtualThread(this::readAhead);
            Worker.run(
                    heldLease.patientControl(),
                    heldLease,
                    () -> new RingWait(heldLease, context.clock(), context.controlSnapshot())::pause,
                    state -> new ReopeningRoute(() -> heldLease.waiting(() -> route(state, hosts, history, heldLease)))
                            .opened());
        }
    }

    private boolean isBuildingIndexes(HeldLease heldLease) {
        Endpoint group = new Endpoint(context.place().primary(), heldLease::progressed);
        Set<UUID> building = IndexBuilds.runningOn(group);
        Scope scope = request.scope();
        return !building.isEmpty()
                && LiveCatalog.read(group, scope::touches).collections().entrySet().stream()
                        .filter(collection -> building.contains(collection.getValue()))
                        .anyMatch(collection -> collection.getKey().inStaging() || scope.covers(collection.getKey()));
    }

    /** A cancel takes no lease away. */
    private void requireCurrent(HeldLease heldLease) {
        heldLease.renew();
        if (State.rows(context.control())
                .value(Rows.ONLY)
                .filter(state -> state.operation().equals(operation.id()) && state.isAtWork())
                .isEmpty()) {
            throw new Fenced("restore " + operation.id() + " has ended", 0);
        }
    }

    /** A shard's holder leaves its failure for the leader, which alone knows what state the cluster is in. */
    @Override
    public void fail(HeldLease heldLease, Failure failure) {
        if (failure instanceof NoProgress && heldLease.lease().failedAttempts().metStoreOutage()) {
            LostStore.note(context.control(), operation.id());
        }
        if (context.group().leads()) {
            Hosts hosts = new Hosts(context.cluster(), request.routers(), heldLease::progressed);
            new RestoreFinisher(new MongoTarget(hosts), restores.history())
                    .fail(operation, heldLease.token(), String.valueOf(failure.getMessage()), Refused.kindOf(failure));
        } else {
            Worker.fail(heldLease, failure);
        }
    }

    private Placement check(Hosts hosts, @Nullable Dirty dirty) {
        (request.users() ? Access.ACCOUNTS : Access.RESTORE)
                .require(hosts.leading().server());
        Archive source = restores.source(request.from());
        // It reads beside the pin, as each route takes its own view of a pinned store afterwards.
        Future<DesiredState> checking = source.store().ahead(() -> restores.check(unsealed.get(), hosts, dirty));
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), group -> Access.RESTORE.require(group.server()));
        if (request.from() == null) {
            source.ledger().pin(operation.id(), request.time());
        } else {
            StoreAddress from = request.from();
            source.ledger()
                    .read()
                    .leadingGroup()
                    .ifPresent(leading -> new EarlierStores(context.control()).noteReading(from, leading));
        }
        method.begin(operation.id(), hosts, context.control());
        DesiredState desired = Parallel.await(checking);
        outlines().savePast(desired.past().catalogsOf(request.scope()::readsFrom));
        readEarly.set(desired.past());
        return desired.placement();
    }

    /** While the leader checks, a shard's holder reads the two catalogs that it will need. It only saves time. */
    private void readAhead() {
        try {
            Archive source = restores.source(request.from());
            String shard = context.group().shard();
            ClusterAt early = Reading.ahead(source, request.time(), shard, readerOf(source.store()));
            readEarly.set(early);
            if (request.method() == Request.Method.FILES) {
                early.readAheadOfDocuments(shard);
            } else {
                early.readAhead(shard);
            }
        } catch (RuntimeException e) {
            LOG.debug("could not read ahead", e);
        }
    }

    /** A command that is given the route starts it without a forecast. The restore does not depend on this one. */
    private void forecastIfLong(DesiredState desired) {
        try {
            if (List.of(Request.Method.LOAD, Request.Method.FILES).contains(request.method())
                    && !Uninterruptibles.awaitUninterruptibly(ended, FORECAST_AFTER)
                    && lacksForecast()) {
                Forecast forecast = restores.preview(request, desired).staged(request.method());
                if (context.control().operations().isRunning(operation.id())) {
                    forecast.forRestore(operation.id()).save(context.control());
                }
            }
        } catch (RuntimeException e) {
            LOG.debug("could not forecast", e);
        }
    }

    /** The agents may have measured their machines since the command made its own. Only that one knows of loaded shards. */
    private boolean lacksForecast() {
        boolean oneRoute =
                request.auto() == null || request.auto().loadedShards().isEmpty();
        return Expectation.of(context.control(), operation.id())
                .map(made -> oneRoute
                        && !made.measured()
                                .equals(Calibration.of(context.control()).measured()))
                .orElse(true);
    }

    private SharedCatalogSummary outlines() {
        return new SharedCatalogSummary(context.control(), operation.id());
    }

    private RunReader readerOf(ObjectStore store) {
        return switch (request.method()) {
            case LOAD, FILES -> RunReader.forLoad(store);
            case REWIND, DOCUMENTS -> new RunReader(store);
        };
    }

    private Route route(State state, Hosts hosts, TargetArchive history, HeldLease heldLease) {
        // Only once, as a route is opened again if an object of that earlier view has gone.
        Optional<ClusterAt> early =
                Optional.ofNullable(hasOpenedRoute.getAndSet(true) ? null : readEarly.getAndSet(null));
        // Another store is not pinned, so a view of it is none the safer for being taken after the leader's check.
        ArchiveView view = early.filter(_ -> context.group().leads() && request.from() != null)
                .map(Reading::underWay)
                .orElseGet(() -> Reading.underWay(restores.source(request.from())));
        ClusterAt stored = Reading.at(view, request.time(), outlines().past().orElse(null), readerOf(view.store()));
        early.ifPresent(stored::reusingCatalogsOf);
        ClusterAt past = new HeededErasures(restores, request).leaveOutOf(stored, HeededErasures.FOR_WRITING);
        DesiredState desired = DesiredState.of(past, request.scope(), state.placement(), hosts.isSharded())
                .withSeries(hosts.hasViewlessSeries())
                .deferring(request);
        if (context.group().leads()) {
            // Its result names them, and they are not to be looked up while writes are blocked.
            List<String> _ = ErasedLeftOut.in(desired);
            Thread.startVirtualThread(() -> forecastIfLong(desired));
        }
        RestoreContext job = new RestoreContext(unsealed.get(), view, desired, hosts, history, context, heldLease);
        Route route = method.open(job);
        opened.add(route);
        return route;
    }
}
