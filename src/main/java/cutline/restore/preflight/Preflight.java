package cutline.restore.preflight;

import cutline.base.Clock;
import cutline.base.Parallel;
import cutline.mongo.Access;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.LostCollections;
import java.time.Duration;
import java.util.List;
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

    private final RestoreContext job;
    private final Hosts hosts;
    private final DesiredState desired;
    private final CatalogRehearsal rehearsal;
    private final RenamedExceptions renamedExceptions;

    public Preflight(RestoreContext job) {
        this.job = job;
        this.hosts = job.hosts();
        this.desired = job.desired();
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

    /** The part of {@link #checkAsClient} that depends on the route. */
    public static void requireNoneRunning(Hosts hosts, Request request, Clock clock) {
        new RunningOperations(hosts, List.of(hosts.router()), request.scope(), mayBlock(request), restarts(request))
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
        } else {
            check(dispatcher, A_MOMENT);
        }
        job.requireTimeOffered();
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
        job.heldLease().waiting(() -> {
            renamedExceptions.requireNone();
            return true;
        });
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
        boolean restarting =
                restarts(job.request()) && dispatcher.state().tasks().isEmpty();
        new RunningOperations(hosts, hosts.dataGroups(), desired.scope(), blocking, restarting)
                .awaitEnd(job.context().clock(), patience, running -> {
                    job.heldLease().note("waiting for " + running);
                    dispatcher.check();
                });
    }

    /** Any rewind may have to block writes when it is too late to refuse. */
    private static boolean mayBlock(Request request) {
        return request.scope().whole() || request.method() == Request.Method.REWIND;
    }

    private static boolean restarts(Request request) {
        return request.method() == Request.Method.FILES;
    }

    private static Access level(Request request) {
        return request.users() ? Access.ACCOUNTS : Access.RESTORE;
    }
}
