package cutline.cli;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.SystemClock;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import cutline.control.Drills;
import cutline.control.LiveAgents;
import cutline.control.Machines;
import cutline.control.Operation;
import cutline.control.UnwrittenIndex;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.owner.SameStore;
import cutline.past.ClusterAt;
import cutline.past.Reading;
import cutline.restore.ObviousRoute;
import cutline.restore.RestoreMethod;
import cutline.restore.Restores;
import cutline.restore.deferred.Deferral;
import cutline.restore.deferred.LackingIndexes;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.ErasedLeftOut;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.preflight.LostShards;
import cutline.restore.preflight.Preflight;
import cutline.restore.preflight.RenamedExceptions;
import cutline.restore.preview.ClosedPorts;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Preview;
import cutline.restore.preview.SideEffects;
import cutline.restore.preview.StoreForecast;
import cutline.restore.preview.StoredTarget;
import cutline.restore.preview.UnwrittenIndexes;
import cutline.restore.protocol.UndoPoint;
import cutline.store.FreshView;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = {
            "Put the cluster, or part of it, back as it was, and wait.",
            "It shows its plan first, and a restore can itself be undone."
        },
        footer = {
            "%nExamples:",
            "  cutline restore --time 2027-01-05T14:03:07Z --dry-run",
            "  cutline restore --time 2027-01-05T14:03:07Z --yes",
            "  cutline restore --backup ID --from s3://backups/old-cluster --yes",
            "  cutline restore --time T --only shop.orders --as shop.orders_before --yes"
        })
final class RestoreCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreCommand.class);
    private static final long OWN_STORE_SECONDS = 10;

    enum Method {
        AUTO,
        LOAD,
        REWIND,
        FILES;

        /** Any target can be loaded, so that stands in until the route is chosen. */
        Request.Method asked() {
            return this == AUTO ? Request.Method.LOAD : Request.Method.valueOf(name());
        }
    }

    private record Checked(Request request, DesiredState desired) {}

    private record Chosen(Request request, Forecast forecast) {}

    static final class When {
        @Option(names = "--time", paramLabel = "TIME", description = "Like 2027-01-05T14:03:07Z, or 1799157787,4.")
        @Nullable
        ClusterTime time;

        @Option(names = "--backup", paramLabel = "ID", description = "The time of this backup.")
        @Nullable
        String backup;
    }

    @ArgGroup(multiplicity = "1")
    When when;

    @Mixin
    RestoreScope part;

    @Option(
            names = "--method",
            paramLabel = "auto|load|rewind|files",
            description =
                    "Load everything anew, rewind only what changed, or write the members' files and restart them."
                            + " Default: auto, the fastest safe one.")
    Method method = Method.AUTO;

    @Option(
            names = "--wait-for",
            paramLabel = "all|majority",
            description = "By files: wait for every member that is at work, or let a slow one follow later."
                    + " Default: a majority, or all on a shard where --only leaves 1%% or more of the data alone.")
    Request.@Nullable WaitFor waitFor;

    @Option(
            names = "--defer-indexes",
            paramLabel = "NAME",
            arity = "0..*",
            description = "Open the cluster first, and have the servers build these indexes afterwards."
                    + " With no names: text indexes, and those that cannot be written as files.")
    @Nullable
    List<String> deferIndexes;

    @Option(names = "--users", description = "Restore users and roles too. The agents' own stay as they are.")
    boolean users;

    @Option(names = "--keep-ttl-paused", description = "Let no restored document expire until 'cutline resume-ttl'.")
    boolean keepTtlPaused;

    @Option(names = "--no-undo", description = "Go ahead even if the state being replaced cannot itself be restored.")
    boolean noUndo;

    @Option(
            names = {"--yes", "-y"},
            description = "Go ahead without asking.")
    boolean yes;

    @Option(names = "--dry-run", description = "Show the route and what would change, and change nothing.")
    boolean dryRun;

    @Option(names = "--no-wait", description = "Print the restore's id and return.")
    boolean noWait;

    @Mixin
    Protection protection;

    @Mixin
    LockWait lockWait;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        part.validate();
        if (!part.ids.isEmpty() && (users || keepTtlPaused)) {
            throw new WrongUsage(
                    "--id changes only those documents, so --users and --keep-ttl-paused do not go with it");
        }
        if (deferIndexes != null && (!part.ids.isEmpty() || method == Method.AUTO || method == Method.REWIND)) {
            throw new WrongUsage("--defer-indexes needs --method files or --method load, and does not go with --id");
        }
        StoreAddress from = store.checkedFrom().orElse(null);
        try (OpenStores stores = new OpenStores(store.cluster())) {
            FutureTask<Optional<StoreAddress>> pinning =
                    new FutureTask<>(() -> Optional.ofNullable(from).map(stores::pin));
            Thread.ofPlatform().daemon().start(pinning);
            try (Cluster cluster = store.cluster().connect()) {
                StoreAddress pinned = Parallel.await(pinning).orElse(null);
                return lockWait.outlast(
                        output, () -> attempt(Restores.forOne(cluster, stores, new SystemClock()), pinned));
            }
        }
    }

    private int attempt(Restores restores, @Nullable StoreAddress from) {
        Request request = Failovers.outlast(() -> {
            checkProtection(restores, part.only.isEmpty());
            if (!dryRun) {
                restores.requireIdle();
            }
            new LostShards(restores.cluster(), restores.clock()).requireNone();
            Request asked = request(restores, from);
            // A pattern may have turned out to mean everything.
            checkProtection(restores, asked.scope().wholeButForExceptions());
            return asked;
        });
        if (!yes || dryRun) {
            return checkAndRun(restores, request);
        }
        Future<?> measuring = new MeasuredPlans(restores).beginBeside(request);
        if (noWait || !part.ids.isEmpty() || !part.except.isEmpty()) {
            return checkAndRun(restores, request);
        }
        if (method != Method.AUTO) {
            return Failovers.outlast(() -> restores.isSlowToCheck(request))
                    ? runUnchecked(restores, request, measuring)
                    : checkAndRun(restores, request);
        }
        Optional<ObviousRoute> obvious = Failovers.outlast(() -> ObviousRoute.of(request, restores, hosts(restores)));
        if (obvious.isEmpty()) {
            return checkAndRun(restores, request);
        }
        output.note(RestorePlan.route(Request.Method.FILES, obvious.get().reason()));
        return runUnchecked(restores, obvious.get().request(), measuring);
    }

    /** A refusal then comes from the leader, and so is on record like any other restore's end. */
    private int runUnchecked(Restores restores, Request request, Future<?> measuring) {
        Failovers.outlast(() -> {
            restores.checkBeforeOrder(request);
            return request;
        });
        MeasuredPlans.letBegin(measuring);
        String id = order(restores, request, Optional.empty());
        try {
            noteOmissions(restores, request, FreshView.retrying(() -> restores.desiredBy(request)));
        } catch (Failure | StoreUnavailable | MongoException e) {
            LOG.debug("left to the leader, which reads the same", e);
        }
        return Outcomes.await(output, restores.cluster(), id, null);
    }

    private void noteOmissions(Restores restores, Request request, DesiredState desired) {
        SideEffects.notRestored(
                        request, desired, restores.source(request.from()).contents())
                .forEach(omitted -> output.note("Not restored: " + omitted + "."));
    }

    private int checkAndRun(Restores restores, Request asked) {
        boolean unseen = yes && !dryRun;
        Checked checked = Failovers.outlast(() -> {
            DesiredState desired =
                    unseen && method != Method.AUTO ? restores.check(asked) : restores.checkForPreview(asked);
            new RenamedExceptions(
                            hosts(restores),
                            asked,
                            desired,
                            restores.source(asked.from()).store())
                    .requireNoneStored();

            if (asked.method() != Request.Method.DOCUMENTS) {
                Preflight.checkAsClient(hosts(restores), asked, desired, restores.clock());
            }
            return new Checked(asked, desired);
        });
        if (unseen) {
            noteOmissions(restores, asked, checked.desired());
        }
        if (unseen && method != Method.AUTO) {
            Optional<Forecast> forecast = RestoreMethod.of(checked.request().method())
                    .requireRoom(() -> Failovers.outlast(() -> restores.preview(checked.request(), checked.desired())));
            return run(restores, checked.request(), forecast);
        }
        if (unseen) {
            Chosen chosen = Failovers.outlast(() -> {
                Preview preview = restores.preview(checked.request(), checked.desired());
                Forecast forecast = forecast(restores, checked, preview);
                return new Chosen(preview.requestFor(forecast), forecast);
            });
            output.note(RestorePlan.route(chosen.forecast()));
            RestorePlan.hardware(chosen.forecast()).ifPresent(output::note);
            return run(restores, chosen.request(), Optional.of(chosen.forecast()));
        }
        RestorePlan plan = Failovers.outlast(() -> plan(restores, checked));
        if (dryRun) {
            output.result(plan.json(), plan.text());
            return ExitStatus.DONE;
        }
        plan.confirm(output);
        return run(restores, plan.request(), Optional.of(plan.forecast()));
    }

    private void checkProtection(Restores restores, boolean whole) {
        protection.check(restores.cluster().control().rules(), whole && !dryRun, "a whole restore");
    }

    private Forecast forecast(Restores restores, Checked checked, Preview preview) {
        Request asked = checked.request();
        if (asked.method() == Request.Method.DOCUMENTS) {
            return preview.documents();
        }
        return method == Method.AUTO
                ? preview.best(other -> requirePossible(restores, asked.by(other), checked.desired()))
                : RestoreMethod.of(asked.method()).forecast(preview).because("you asked for it");
    }

    /** The preview itself finds out whether the store allows a rewind. */
    private static void requirePossible(Restores restores, Request other, DesiredState desired) {
        Hosts hosts = hosts(restores);
        if (other.method() != Request.Method.REWIND) {
            restores.checkMethod(other, desired, hosts);
            Preflight.checkAsClient(hosts, other, desired, restores.clock());
        } else if (other.from() == null) {
            Preflight.requireNoneRunning(hosts, other, restores.clock());
        }
    }

    private RestorePlan plan(Restores restores, Checked checked) {
        DesiredState desired = checked.desired();
        Preview preview = new MeasuredPlans(restores).preview(checked.request(), desired);
        Forecast forecast = forecast(restores, checked, preview);
        Request request = preview.requestFor(forecast);
        Optional<StoredTarget> stored = newest(restores);
        Optional<ClusterAt> newest = stored.map(StoredTarget::cluster);
        Archive source = restores.source(request.from());
        Map<String, List<String>> effects = new LinkedHashMap<>(
                SideEffects.of(hosts(restores), request, desired, preview, newest, source.contents()));
        List<String> erased = ErasedLeftOut.in(desired);
        if (request.method() != Request.Method.DOCUMENTS && !erased.isEmpty()) {
            effects.put("erased, so left out", erased);
        }
        LackingIndexes lacking = LackingIndexes.at(desired.past(), source.store());
        List<String> deferred = desired.collections().stream()
                .flatMap(collection -> Deferral.describe(collection.name(), lacking.after(collection)).stream())
                .toList();
        if (request.method() != Request.Method.DOCUMENTS && !deferred.isEmpty()) {
            effects.put("indexes built after the restore", deferred);
        }
        List<UnwrittenIndex> drilled = new UnwrittenIndexes(desired)
                .among(new Drills(restores.cluster().control()).unwritten());
        if (request.method() == Request.Method.FILES && !drilled.isEmpty()) {
            effects.put(
                    "indexes that the server built in the last drill",
                    Lists.transform(drilled, UnwrittenIndex::describe));
        }
        LiveAgents agents = LiveAgents.of(restores.cluster().control());
        Machines machines = Machines.of(restores.cluster().control());
        new ClosedPorts(machines, agents, desired.placement().targets())
                .describe()
                .filter(_ -> forecast.method() == Request.Method.FILES)
                .ifPresent(
                        what -> effects.put("a firewall may be in the way", List.of(what + ". See docs/sharing.md")));
        new StoreForecast(desired, agents, machines)
                .whyBound(forecast)
                .ifPresent(why -> effects.put("the store may be the bound", List.of(why)));
        return new RestorePlan(
                request,
                RestorePlan.describe(restores.cluster()),
                preview.counted(forecast, stored),
                effects,
                newest.map(ClusterAt::time),
                restores.dirty().isPresent());
    }

    /** The target as its own store last saw it. That store may be the very thing that was lost, so it is only tried. */
    private static Optional<StoredTarget> newest(Restores restores) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            ArchiveView own = restores.source(null).view();
                            return Optional.of(new StoredTarget(own, ClusterAt.of(own, Reading.newest(own))));
                        },
                        Thread::startVirtualThread)
                .orTimeout(OWN_STORE_SECONDS, TimeUnit.SECONDS)
                .exceptionally(_ -> Optional.empty())
                .join();
    }

    private Request request(Restores restores, @Nullable StoreAddress from) {
        Archive source = restores.source(from);
        ClusterTime time = TypedTime.settle(source, time(source), output);
        Scope scope = part.scope(restores, from, time);
        List<BsonDocument> ids = part.ids(source, time, scope, undoPoint(restores, from, time));
        return new Request(
                time,
                from == null ? null : SameStore.pinErasures(from, source, time),
                scope,
                ids.isEmpty() ? method.asked() : Request.Method.DOCUMENTS,
                ids,
                users,
                keepTtlPaused,
                !noUndo,
                restores.cluster().connector().hosts(),
                waitFor,
                deferIndexes,
                method == Method.AUTO ? new Request.Auto(List.of()) : null);
    }

    private static Optional<UndoPoint> undoPoint(Restores restores, @Nullable StoreAddress from, ClusterTime time) {
        return from == null
                ? UndoPoint.at(restores.cluster().control(), time)
                        .map(point -> point.opened(restores.cluster().sealing()))
                : Optional.empty();
    }

    private static Hosts hosts(Restores restores) {
        return new Hosts(restores.cluster(), restores.cluster().connector().hosts(), () -> {});
    }

    private ClusterTime time(Archive source) {
        return when.backup == null
                ? Objects.requireNonNull(when.time)
                : Past.timeOfBackup(source.viewOnDemand(), when.backup);
    }

    private int run(Restores restores, Request request, Optional<Forecast> forecast) {
        String id = order(restores, request, forecast);
        return noWait
                ? Outcomes.running(output, id, request.time())
                : Outcomes.await(output, restores.cluster(), id, null);
    }

    private String order(Restores restores, Request request, Optional<Forecast> forecast) {
        Cluster cluster = restores.cluster();
        Request sealed = Failovers.outlast(() -> {
            restores.requireAgents();
            cluster.offerRouters();
            return request.withEachId(cluster.sealing()::seal);
        });
        Operation restore = Restores.operation(sealed, User.on(cluster), Instant.now());
        forecast.ifPresent(
                made -> Failovers.outlast(() -> made.forRestore(restore.id()).save(cluster.control())));
        Orders.place(cluster.control(), restore, request.describe());
        if (!noWait) {
            output.note(
                    "Started restore " + restore.id() + " to " + request.time().describe() + " on "
                            + String.join(",", request.routers()) + ". It goes on if you stop waiting.");
        }
        return restore.id();
    }
}
