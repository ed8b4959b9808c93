package cutline.restore.preflight;

import cutline.base.Clock;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.mongo.Access;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.RunningWrite;
import cutline.restore.fence.RunningWrites;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.LostCollections;
import cutline.restore.schema.ShardCatalogs;
import cutline.restore.schema.ShardCatalogs.Stray;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Refuses a restore that the live cluster would stop half-way: for want of a privilege, because of a definition that it
 * does not accept, or because of a running command. These can change while a restore prepares, so the leader asks at the
 * start, before it blocks writes, and just before the point of no return.
 */
public final class Preflight {
    /** Long enough for an ordinary create, drop or rename to end. */
    private static final Duration A_MOMENT = Duration.ofSeconds(5);
    /** A refusal now throws away all that was prepared. */
    private static final Duration ONCE_PREPARED = Duration.ofMinutes(1);

    private static final int SIGHTINGS_OF_A_STRAY = 3;

    private final RestoreContext job;
    private final Hosts hosts;
    private final DesiredState desired;
    private final CatalogRehearsal rehearsal;
    private final RenamedExceptions renamedExceptions;
    private final EarlierWrites earlierWrites;

    public Preflight(RestoreContext job) {
        this.job = job;
        this.hosts = job.hosts();
        this.desired = job.desired();
        this.earlierWrites = new EarlierWrites(job);
        this.rehearsal = new CatalogRehearsal(job);
        this.renamedExceptions = new RenamedExceptions(
                hosts, job.request(), desired, job.source().store());
    }

    /** What a command can find out through a router, with its own login. It changes nothing. */
    public static void checkAsClient(Hosts hosts, Request request, DesiredState desired, Clock clock) {
        LiveCatalog live = LiveCatalog.read(hosts, desired.scope()::touches);
        new Privileges(level(request), request.method(), desired, live).requireOfInstalledRole(hosts.leading());
        ViewGraph.check(desired, live.views());
        requireNoneRunning(hosts, request, clock);
    }

    /** The part of {@link #checkAsClient} that could refuse files and allow a load. It needs nothing from the store. */
    public static void checkRestartsAsClient(Hosts hosts, Request request) {
        new Privileges(level(request)).requireOfInstalledRole(hosts.leading());
    }

    /** The part of {@link #checkAsClient} that depends on the route. */
    public static void requireNoneRunning(Hosts hosts, Request request, Clock clock) {
        new RunningOperations(
                        hosts,
                        List.of(hosts.router()),
                        request.scope(),
                        mayBlock(request),
                        new RunningWrites(hosts)::throughRouter)
                .awaitEnd(clock, A_MOMENT, _ -> {});
    }

    public void atStart(TaskDispatcher dispatcher) {
        check(dispatcher, A_MOMENT);
        rehearsal.expiryTimes();
        desired.collections().stream()
                .filter(collection -> !collection.deferred().isEmpty())
                .forEach(collection -> rehearse(collection, collection.deferred()));
        new LostCollections(hosts, desired.scope()).recreate();
    }

    /** For indexes that will be built on a live collection. */
    public void rehearse(Planned collection, List<BsonDocument> indexes) {
        rehearsal.indexes(collection, indexes);
    }

    public void oncePrepared(TaskDispatcher dispatcher) {
        earlierWrites.findRouters();
        check(dispatcher, ONCE_PREPARED);
    }

    /** For a partial restore that turns out to need the write block. */
    public void beforeBlock(TaskDispatcher dispatcher) {
        awaitRunning(dispatcher, ONCE_PREPARED, true);
    }

    /** A whole restore has writes blocked by now, and leaves no view alone, so it has less to look at. */
    public void atLastMoment(TaskDispatcher dispatcher) {
        if (desired.scope().whole() && desired.scope().except().isEmpty()) {
            awaitRunning(dispatcher, A_MOMENT, true);
            requireNoStrays(dispatcher, A_MOMENT);
        } else {
            check(dispatcher, A_MOMENT);
        }
        job.requireTimeOffered();
        earlierWrites.endAll(dispatcher::prove);
    }

    /** A command that began during the switch may have read what that has discarded since. */
    public void afterLastChange(TaskDispatcher dispatcher) {
        earlierWrites.endAll(dispatcher::prove);
        if (dispatcher.state().block().asked()) {
            earlierWrites.dropWorkingCollections(dispatcher::prove);
        }
    }

    /** For {@code --id}. The rest of the collection is its clients', so their long commands are waited for and never ended. */
    public void beforeDocuments(TaskDispatcher dispatcher) {
        RunningOperations.awaitEndOf(
                () -> runningWrites().stream()
                        .filter(write -> write.kind() != RunningWrite.Kind.CHANGES_FEW && earlierWrites.isDoomed(write))
                        .toList(),
                job.context().clock(),
                A_MOMENT,
                running -> noteWait(dispatcher, running));
    }

    /** For the operator, once the restore has succeeded. */
    public List<String> remarks() {
        return earlierWrites.ended().isEmpty()
                ? List.of()
                : List.of("It ended a client's " + Units.some(earlierWrites.ended()) + ".");
    }

    private void check(TaskDispatcher dispatcher, Duration patience) {
        LiveCatalog live = LiveCatalog.read(hosts, desired.scope()::touches);
        new Privileges(level(job.request()), job.request().method(), desired, live)
                .requireOfLogin(hosts.leading(), "the cluster");
        Privileges onShards = new Privileges(Access.RESTORE, job.request().method(), desired, live);
        Parallel.forEach(
                Hosts.GROUPS_AT_ONCE,
                hosts.shards(),
                shard -> onShards.requireOfLogin(hosts.shard(shard.name()), "shard " + shard.name()));
        ViewGraph.check(desired, live.views());
        requireNamesFreeForCopy(live);
        rehearsal.views(ViewGraph.changedViews(desired, live.views()));
        awaitRunning(dispatcher, patience, mayBlock(job.request()));
        requireNoStrays(dispatcher, patience);
        job.heldLease().waiting(() -> {
            renamedExceptions.requireNone();
            return true;
        });
    }

    /** One counts only if it outlasts the DDL commands that were running, as those pass through such a state. */
    private void requireNoStrays(TaskDispatcher dispatcher, Duration patience) {
        Set<Stray> strays = new HashSet<>(strays());
        for (int sightings = 1; sightings < SIGHTINGS_OF_A_STRAY && !strays.isEmpty(); sightings++) {
            awaitRunning(dispatcher, patience, false);
            strays.retainAll(strays());
        }
        if (!strays.isEmpty()) {
            throw new Refused(
                    Units.some(strays.stream().map(Stray::describe).sorted().toList())
                            + " is not the collection that the cluster knows by that name, as its UUID differs. No backup has its"
                            + " documents, and no switch could replace it. Stop its clients, save what you need of it, drop it on"
                            + " that shard directly, and restore again");
        }
    }

    /** Under the block of a whole restore, a plain collection is renamed on its own shard alone. */
    private Set<Stray> strays() {
        Set<Name> renamedByAll = desired.collections().stream()
                .filter(each -> !desired.scope().whole()
                        || each.isSharded()
                        || each.name().holdsBuckets())
                .map(Planned::name)
                .collect(Collectors.toSet());
        return Set.copyOf(ShardCatalogs.read(hosts, desired.scope()).strays(renamedByAll::contains));
    }

    /** A copy that fails in the switch stays, so a name that a client has taken meanwhile is refused before that. */
    private void requireNamesFreeForCopy(LiveCatalog live) {
        if (desired.scope().as() != null) {
            Stream.concat(
                            desired.views().keySet().stream(),
                            desired.collections().stream()
                                    .map(planned -> planned.name().visible()))
                    .filter(name ->
                            live.views().containsKey(name) || live.collections().containsKey(name))
                    .findFirst()
                    .ifPresent(taken -> {
                        throw Swap.neverOverwritten(taken);
                    });
        }
    }

    private void awaitRunning(TaskDispatcher dispatcher, Duration patience, boolean blocking) {
        new RunningOperations(hosts, hosts.dataGroups(), desired.scope(), blocking, this::runningWrites)
                .awaitEnd(job.context().clock(), patience, running -> noteWait(dispatcher, running));
    }

    private List<RunningWrite> runningWrites() {
        return job.heldLease().waiting(new RunningWrites(hosts)::onMembers);
    }

    private void noteWait(TaskDispatcher dispatcher, String running) {
        job.heldLease().note("waiting for " + running);
        dispatcher.check();
    }

    /** Any rewind may have to block writes when it is too late to refuse. */
    private static boolean mayBlock(Request request) {
        return request.scope().whole() || request.method() == Request.Method.REWIND;
    }

    private static Access level(Request request) {
        return request.users() ? Access.ACCOUNTS : Access.RESTORE;
    }
}
