package cutline.restore;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.job.Hold;
import cutline.job.Job;
import cutline.job.Site;
import cutline.mongo.Access;
import cutline.past.ClusterAt;
import cutline.past.GroupAt;
import cutline.restore.plan.Blueprint;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.steps.Dirty;
import cutline.restore.steps.Ending;
import cutline.restore.steps.History;
import cutline.restore.steps.Leader;
import cutline.restore.steps.Outlines;
import cutline.restore.steps.Route;
import cutline.restore.steps.State;
import cutline.restore.steps.Worker;
import cutline.restore.target.Assignment;
import cutline.restore.target.Hosts;
import cutline.restore.target.MongoTarget;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One group's part of a restore. The leading group's holder leads it. */
public final class RestoreJob implements Job {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreJob.class);

    private final Site site;
    private final Operation operation;
    private final Request request;
    private final RestoreMethod method;
    private final Restores restores;
    private final List<Route> opened = new ArrayList<>();

    public RestoreJob(Site site, Operation operation) {
        this.site = site;
        this.operation = operation;
        this.request = Records.fromDocument(operation.request(), Request.class);
        this.method = RestoreMethod.of(request.method());
        this.restores = Restores.forOne(site.cluster(), site.archives(), site.clock());
    }

    @Override
    public void run(Hold hold) {
        try {
            serve(hold);
        } finally {
            opened.forEach(Route::close);
        }
    }

    private void serve(Hold hold) {
        Hosts hosts = new Hosts(site.cluster(), request.routers(), hold::progressed, () -> requireCurrent(hold));
        History history = restores.history();
        if (site.group().leads()) {
            Leader.run(
                    hold,
                    request,
                    new MongoTarget(hosts),
                    history,
                    dirty -> hold.waiting(() -> check(hosts, dirty)),
                    state -> new FreshViews(() -> hold.waiting(() -> route(state, hosts, history, hold))));
        } else {
            Thread.startVirtualThread(this::readAhead);
            Worker.run(
                    site.control(),
                    hold,
                    site.clock(),
                    state -> new FreshViews(() -> hold.waiting(() -> route(state, hosts, history, hold))).opened());
        }
    }

    /** A cancel takes no lease away. */
    private void requireCurrent(Hold hold) {
        hold.renew();
        if (State.rows(site.control())
                .value(Rows.ONLY)
                .filter(state -> state.operation().equals(operation.id()) && state.isAtWork())
                .isEmpty()) {
            throw new Fenced("restore " + operation.id() + " has ended", 0);
        }
    }

    /** A shard's holder leaves its failure for the leader, which alone knows what state the cluster is in. */
    @Override
    public void fail(Hold hold, Failure failure) {
        if (site.group().leads()) {
            Hosts hosts = new Hosts(site.cluster(), request.routers(), hold::progressed);
            new Ending(new MongoTarget(hosts), restores.history())
                    .fail(operation, hold.token(), String.valueOf(failure.getMessage()), failure instanceof Refused);
        } else {
            Worker.fail(hold, failure);
        }
    }

    private Placement check(Hosts hosts, @Nullable Dirty dirty) {
        (request.users() ? Access.ACCOUNTS : Access.RESTORE)
                .require(hosts.leading().server());
        Archive source = restores.source(request.from());
        // It reads beside the pin, as it keeps no view. Each route takes its own afterwards.
        Future<Blueprint> checking = source.store().ahead(() -> restores.check(request, hosts, dirty));
        Parallel.forEach(Hosts.SIDE_BY_SIDE, hosts.dataGroups(), group -> Access.RESTORE.require(group.server()));
        if (request.from() == null) {
            source.ledger().pin(operation.id(), request.time());
        }
        method.begin(operation.id(), hosts, site.control());
        Blueprint blueprint = Parallel.await(checking);
        outlines().savePast(blueprint.past());
        return blueprint.placement();
    }

    /** While the leader checks, a shard's holder reads the two catalogs that it will need. It only saves time. */
    private void readAhead() {
        try {
            ArchiveView view = restores.source(request.from()).viewOnDemand();
            view.ledger().groups().stream()
                    .filter(group ->
                            group.leads() || group.shard().equals(site.group().shard()))
                    .flatMap(group -> view.group(group.id()).stream())
                    .forEach(group -> new GroupAt(view.store(), group.sourcesAt(request.time())).catalog());
        } catch (RuntimeException e) {
            LOG.debug("could not read ahead", e);
        }
    }

    private Outlines outlines() {
        return new Outlines(site.control(), operation.id());
    }

    private Route route(State state, Hosts hosts, History history, Hold hold) {
        // Its time was checked at the start. Refusing it now could leave the cluster half restored.
        ArchiveView view = restores.source(request.from()).viewOnDemand().ignoringWithdrawals();
        ClusterAt past = outlines()
                .past()
                .map(outline -> ClusterAt.of(view, outline, new RunReader(view.store())))
                .orElseGet(() -> ClusterAt.of(view, request.time()));
        Blueprint blueprint = Blueprint.of(past, request.scope(), state.placement(), hosts.isSharded());
        Assignment job = new Assignment(request, view, blueprint, hosts, history, site, hold);
        Route route = method.open(job);
        opened.add(route);
        return route;
    }
}
