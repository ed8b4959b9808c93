package cutline.restore.preflight;

import cutline.base.Clock;
import cutline.base.Parallel;
import cutline.mongo.Access;
import cutline.restore.plan.Blueprint;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.steps.Crew;
import cutline.restore.target.Assignment;
import cutline.restore.target.Catalog;
import cutline.restore.target.Hosts;
import cutline.restore.target.LostCollections;
import java.time.Duration;
import java.util.List;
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

    private final Assignment job;
    private final Hosts hosts;
    private final Blueprint blueprint;
    private final CatalogRehearsal rehearsal;

    public Preflight(Assignment job) {
        this.job = job;
        this.hosts = job.hosts();
        this.blueprint = job.blueprint();
        this.rehearsal = new CatalogRehearsal(job);
    }

    /** What a command can find out through a router, with its own login. It changes nothing. */
    public static void checkAsClient(Hosts hosts, Request request, Blueprint blueprint, Clock clock) {
        Catalog live = Catalog.read(hosts, blueprint.scope()::touches);
        new Privileges(level(request), request.method(), blueprint, live).requireOfInstalledRole(hosts.leading());
        ViewGraph.check(blueprint, live.views());
        requireNoneRunning(hosts, request, clock);
    }

    /** The part of {@link #checkAsClient} that depends on the route. */
    public static void requireNoneRunning(Hosts hosts, Request request, Clock clock) {
        new RunningOperations(hosts, List.of(hosts.router()), request).awaitEnd(clock, A_MOMENT, _ -> {});
    }

    public void atStart(Crew crew) {
        check(crew, A_MOMENT);
        rehearsal.expiryTimes();
        new LostCollections(hosts, blueprint.scope()).recreate();
    }

    /** For indexes that will be built on a live collection. */
    public void rehearse(Planned collection, List<BsonDocument> indexes) {
        rehearsal.indexes(collection, indexes);
    }

    public void oncePrepared(Crew crew) {
        check(crew, ONCE_PREPARED);
    }

    /** A whole restore has writes blocked by now, and leaves no view alone, so it has less to look at. */
    public void atLastMoment(Crew crew) {
        if (blueprint.scope().whole()) {
            awaitRunning(crew, A_MOMENT);
        } else {
            check(crew, A_MOMENT);
        }
    }

    private void check(Crew crew, Duration patience) {
        Catalog live = Catalog.read(hosts, blueprint.scope()::touches);
        new Privileges(level(job.request()), job.request().method(), blueprint, live)
                .requireOfLogin(hosts.leading(), "the cluster");
        Privileges onShards = new Privileges(Access.RESTORE, job.request().method(), blueprint, live);
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                hosts.shards(),
                shard -> onShards.requireOfLogin(hosts.shard(shard.name()), "shard " + shard.name()));
        ViewGraph.check(blueprint, live.views());
        rehearsal.views(ViewGraph.changedViews(blueprint, live.views()));
        awaitRunning(crew, patience);
    }

    private void awaitRunning(Crew crew, Duration patience) {
        new RunningOperations(hosts, hosts.dataGroups(), job.request())
                .awaitEnd(job.site().clock(), patience, running -> {
                    job.hold().note("waiting for " + running);
                    crew.check();
                });
    }

    private static Access level(Request request) {
        return request.users() ? Access.ACCOUNTS : Access.RESTORE;
    }
}
