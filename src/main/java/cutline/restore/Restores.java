package cutline.restore;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.LedgerState;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.OldestRelease;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.mongo.Cluster;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Shard;
import cutline.oplog.ExcludedNames;
import cutline.owner.Standing;
import cutline.owner.StoreOwnership;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.files.FilePlacement;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.plan.Unstored;
import cutline.restore.preflight.ChosenNames;
import cutline.restore.preflight.SparedNames;
import cutline.restore.preflight.TargetFit;
import cutline.restore.preview.Calibration;
import cutline.restore.preview.Preview;
import cutline.restore.protocol.Acceptance;
import cutline.restore.protocol.Backlog;
import cutline.restore.protocol.Dirty;
import cutline.restore.protocol.Phase;
import cutline.restore.protocol.RestoreFinisher;
import cutline.restore.protocol.State;
import cutline.restore.protocol.TargetArchive;
import cutline.restore.protocol.UndoPoint;
import cutline.restore.protocol.Verdicts;
import cutline.restore.rewind.PrimarySnapshot;
import cutline.restore.rewind.Rewindable;
import cutline.restore.route.MongoTarget;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.ZoneLayout;
import cutline.restore.ttl.TtlResumption;
import cutline.restore.verify.SourceComparison;
import cutline.store.FreshView;
import cutline.store.RememberingStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What commands and agents do about restores without holding a lease. {@code archives} opens a store and keeps it open. */
public record Restores(Cluster cluster, Function<StoreAddress, Archive> archives, Clock clock) {
    private static final long USUAL_LAG_SECONDS = 10;

    private static final Duration AGENT_PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration AGENTS_START_WITHIN = Duration.ofSeconds(15);
    private static final Duration AGENTS_AT_WORK = Duration.ofSeconds(5);
    private static final int MOST_GROUPS_QUICKLY_CHECKED = 8;
    private static final int MOST_DATABASES_QUICKLY_CHECKED = 500;
    private static final long MOST_BYTES_QUICKLY_CHECKED = 1L << 30;

    /** For one restore, which looks at the same links, manifests and catalogs many times. */
    public static Restores forOne(Cluster cluster, Function<StoreAddress, Archive> archives, Clock clock) {
        Map<StoreAddress, Archive> opened = new ConcurrentHashMap<>();
        return new Restores(
                cluster,
                address -> opened.computeIfAbsent(
                        address,
                        _ -> new Archive(
                                new RememberingStore(archives.apply(address).store()))),
                clock);
    }

    /** Refuses what the leader would refuse, and changes nothing. The result is what the target would hold. */
    public DesiredState check(Request request) {
        return check(request, _ -> {});
    }

    /** The same, and it reads meanwhile what a {@link #preview} of a whole restore begins with. */
    public DesiredState checkForPreview(Request request) {
        return request.scope().wholeButForExceptions() ? check(request, Preview::readAhead) : check(request);
    }

    private DesiredState check(Request request, Consumer<ClusterAt> meanwhile) {
        Future<DesiredState> checking = source(request.from())
                .store()
                .ahead(() -> check(request, hosts(request.routers()), dirty().orElse(null), meanwhile));
        checkOwnStore(request);
        return Parallel.await(checking);
    }

    /** Whether {@link #check} would hold a restore up for seconds. The leader makes the same check, and far sooner. */
    public boolean isSlowToCheck(Request request) {
        LedgerState ledger = source(request.from()).contents();
        return ledger.groups().size() > MOST_GROUPS_QUICKLY_CHECKED
                || ledger.backups().stream()
                        .flatMap(backup -> backup.bases().stream())
                        .map(Base::rawBytes)
                        .anyMatch(bytes -> bytes > MOST_BYTES_QUICKLY_CHECKED)
                || LiveCatalog.databases(hosts(request.routers())).size() > MOST_DATABASES_QUICKLY_CHECKED;
    }

    /** The part of {@link #check} that cannot be left to the leader. */
    public void checkBeforeOrder(Request request) {
        checkOwnStore(request);
        requireSupport(request);
    }

    private void checkOwnStore(Request request) {
        boolean readsOwnStore = request.from() == null;
        if (readsOwnStore) {
            new StoreOwnership(cluster, control().requireSettings().store(), source(null)).require();
        }
        if (owesWayBack(request)) {
            // With --from, the cluster's own store may be the very thing that was lost.
            if (readsOwnStore) {
                Unstored.requireNoneIn(request.scope(), Unstored.lastLoggedIn(source(null)));
            }
            Unstored.requireNoEncryptedIn(
                    request.scope(), LiveCatalog.encrypted(hosts(request.routers()), request.scope()::touches));
        }
    }

    /** As the leader will judge it. A cluster that was never given a store keeps no history. */
    private boolean owesWayBack(Request request) {
        return request.undoable()
                && request.scope().as() == null
                && dirty().isEmpty()
                && control().settings().get(Rows.ONLY).isPresent();
    }

    /** What a restore that has been ordered will leave. It checks nothing of the target, which may be changing. */
    public DesiredState desiredBy(Request request) {
        Hosts hosts = hosts(request.routers());
        ClusterAt past = ClusterAt.of(request.narrow(source(request.from()).view()), request.time());
        return DesiredState.of(past, request.scope(), new ZoneLayout(hosts).place(past, request), hosts.isSharded());
    }

    /** {@code asked}, less what is excluded from the backups. It costs two small reads if nothing ever was. */
    public Scope sparingExcluded(Scope asked, @Nullable StoreAddress from, ClusterTime time) {
        Archive source = source(from);
        ExcludedNames ofSource = source.exclusions().read();
        List<String> ofTarget =
                from == null ? ofSource.names() : control().rules().excluded();
        if (ofSource.version() == 0 && ofTarget.isEmpty()) {
            return asked;
        }
        return new SparedNames(
                        ClusterAt.of(asked.narrow(source.view()), time),
                        ofSource.names(),
                        ofTarget,
                        from == null ? Unstored.lastLoggedIn(source) : List.of(),
                        () -> LiveCatalog.read(hosts(cluster.connector().hosts()), asked::touches)
                                .collections(),
                        control(),
                        source.store())
                .applyTo(asked);
    }

    /** The part of {@link #check} that depends on the method. */
    public void checkMethod(Request request, DesiredState desired, Hosts hosts) {
        requireSupport(request);
        RestoreMethod.of(request.method()).check(request, desired, hosts, this);
    }

    void requireSupport(Request request) {
        LiveAgents agents = LiveAgents.of(control());
        agents.requireUpgraded();
        agents.requireSupport(LiveAgents.restoreBy(request.method().name()));
    }

    /** {@code desired} is what {@link #check} gave for {@code request}. */
    public Preview preview(Request request, DesiredState desired) {
        // Only a rewind reads the groups' logs, and none is made from another store.
        ArchiveView source = request.from() == null
                ? source(null).view()
                : source(request.from()).viewOnDemand();
        Hosts hosts = hosts(request.routers());
        return new Preview(
                request.narrow(source),
                desired,
                request,
                () -> LiveCatalog.read(hosts, desired.scope()::touches),
                FilePlacement.planned(desired, hosts),
                LiveAgents.of(control()),
                Calibration.of(control()),
                shard -> desired.past().groups().stream()
                        .filter(group -> group.shard().equals(shard))
                        .flatMap(group -> source.group(group.id()).stream())
                        .anyMatch(group -> PrimarySnapshot.isLikelyOn(
                                () -> hosts.shard(shard).server(), group, request.time(), clock)),
                () -> control().agents().list(),
                () -> {
                    dirty().ifPresent(left -> left.requireRewindableTo(request.time()));
                    return Rewindable.check(request, source, desired);
                },
                () -> backlogBeside(request, source, hosts));
    }

    private Duration backlogBeside(Request request, ArchiveView source, Hosts hosts) {
        long now = clock.now().getEpochSecond();
        return request.from() != null
                ? Duration.ZERO
                : new Backlog(new MongoTarget(hosts), request)
                        .standInForThePresent(source, ClusterTime.of(now - USUAL_LAG_SECONDS, 0))
                        .map(newest -> Duration.ofSeconds(now - newest.seconds()))
                        .orElse(Duration.ZERO);
    }

    /** Sets the cluster against what {@code request} would leave, so without what has been erased since. */
    public SourceComparison comparison(Request request) {
        Hosts hosts = hosts(request.routers());
        ArchiveView source = source(request.from()).view();
        ClusterAt stored = ClusterAt.of(request.narrow(source), request.time());
        ClusterAt past = heeded(request, source, stored, HeededErasures.FOR_WRITING);
        return new SourceComparison(
                hosts,
                request,
                DesiredState.of(past, request.scope(), Placement.unmoved(past), false)
                        .withSeries(hosts.hasViewlessSeries()),
                source(request.from()).store());
    }

    /** Once this holds the lock, the agents do the rest. */
    public static Operation operation(Request request, String startedBy, Instant now) {
        return new Operation(
                        Operation.newId(now), Operation.Kind.RESTORE, startedBy, now, Records.toDocument(request), null)
                .needingWriter(OldestRelease.WRITER_VERSION);
    }

    /** A conflict is the first thing to tell the operator, and the quickest to find. Only taking the lock decides it. */
    public void requireIdle() {
        control().operations().requireIdle();
    }

    /** Refuses unless every group has a running agent. */
    public void requireAgents() {
        Duration start = clock.uptime();
        // An agent that has just been started may not have reported yet.
        while (!groupsWithoutAgent().isEmpty() && clock.since(start).compareTo(AGENTS_START_WITHIN) < 0) {
            clock.sleep(POLL);
        }
        List<String> lacking = groupsWithoutAgent();
        if (!lacking.isEmpty()) {
            throw new Refused("no agent is running for " + Units.some(lacking)
                    + "; start one beside each mongod, and see 'cutline status'");
        }
    }

    /** Leaves the cluster as it was and frees the lock. It is refused once live data has begun to change. */
    public Result cancel(Operation restore, String cancelledBy) {
        RestoreFinisher ending = ending(Records.fromDocument(restore.request(), Request.class));
        Verdicts verdicts = new Verdicts(control());
        boolean cancelled = verdicts.cancel(restore, "cancelled by " + cancelledBy);
        // The agents do the rest, as this user may lack their privileges. If they are away, it does what it can.
        if (awaitResult(restore.id(), AGENTS_AT_WORK).isEmpty()) {
            verdicts.reportUntidied(restore.id());
        }
        Result result = awaitResult(restore.id(), AGENT_PATIENCE)
                .or(() -> completeAlone(ending, restore.id()))
                .orElseThrow(() -> new Failure("restore " + restore.id()
                        + " has ended, but no agent has lifted its write block yet; see 'cutline status'"));
        // A restore that failed by itself may have changed live data.
        if (!result.done() && !cancelled) {
            throw new Refused("restore " + restore.id() + " failed first: " + result.reason());
        }
        return result;
    }

    /** See {@link RestoreFinisher#repair}. It costs a few small reads when there is nothing to do. */
    public void repair() {
        if (Acceptance.isAsked(control())) {
            new Acceptance(new MongoTarget(hosts(List.of())), history()).carryOut();
        }
        Optional<State> latest = State.rows(control()).value(Rows.ONLY);
        latest.ifPresent(state -> ending(state.request()).repair());
        // A restore that is ending resumes expiry itself, once it has lifted its block.
        if (latest.filter(state -> state.phase().compareTo(Phase.ENDED) < 0).isEmpty()) {
            expiry().resumeDue();
        }
    }

    /** Says what a restore has left mixed, if anything. */
    public Optional<String> mixture() {
        return Acceptance.mixture(history());
    }

    /** Has the agents take the mixed state for a proper one, and waits for them. */
    public void acceptDirty(String acceptedBy) {
        cluster.offerRouters();
        Acceptance.ask(control(), acceptedBy, clock);
    }

    public void pin(String name, ClusterTime time) {
        history().archive().ifPresent(own -> own.ledger().pin(name, time));
    }

    public void unpin(String name) {
        history().archive().ifPresent(own -> own.ledger().unpinEnded(name::equals));
    }

    /** See {@link TargetArchive#unpinEnded}. */
    public void unpinEnded() {
        history().unpinEnded();
    }

    /** Lets the documents of the {@code chosen} collections expire again. Returns those on which expiry was paused. */
    public List<Name> resumeExpiry(Predicate<Name> chosen) {
        requireIdle();
        cluster.offerRouters();
        return expiry().askAndAwait(chosen, clock);
    }

    /** See {@link TtlResumption#endOrphans}. */
    public void tidyExpiryPauses() {
        expiry().endOrphans();
    }

    /** The store to read: {@code from}, or else the cluster's own. */
    public Archive source(@Nullable StoreAddress from) {
        return new ClusterDecisions(this)
                .heededIn(
                        from,
                        archives.apply(
                                from == null ? control().requireSettings().store() : from));
    }

    DesiredState check(Request request, Hosts hosts, @Nullable Dirty dirty) {
        return check(request, hosts, dirty, _ -> {});
    }

    private DesiredState check(Request request, Hosts hosts, @Nullable Dirty dirty, Consumer<ClusterAt> meanwhile) {
        return FreshView.retrying(() -> checkOnce(request, hosts, dirty, meanwhile));
    }

    TargetArchive history() {
        return new TargetArchive(
                control(),
                control()
                        .settings()
                        .value(Rows.ONLY)
                        .filter(_ -> Standing.refusal(control()).isEmpty())
                        .map(own -> archives.apply(own.store())),
                clock);
    }

    private ClusterAt heeded(Request request, ArchiveView source, ClusterAt stored, Duration patience) {
        Future<ClusterAt> catalogs = source.store().ahead(stored::withCatalogsRead);
        // It only has the store remember what is read for that. Whoever needs the version asks again.
        Future<String> _ = source.store().ahead(stored::version);
        ClusterAt heeding = new HeededErasures(this, request).leaveOutOf(stored, patience);
        ClusterAt _ = Parallel.await(catalogs);
        return heeding;
    }

    private DesiredState checkOnce(Request request, Hosts hosts, @Nullable Dirty dirty, Consumer<ClusterAt> meanwhile) {
        ArchiveView source = source(request.from()).view();
        ClusterAt stored = ClusterAt.of(request.narrow(source), request.time());
        Future<?> _ = source.store().ahead(() -> {
            meanwhile.accept(stored);
            return stored;
        });
        ClusterAt past = heeded(request, source, stored, HeededErasures.FOR_A_PLAN);
        DesiredState desired = new TargetFit(hosts, request, past).check(dirty);
        checkMethod(request, desired, hosts);
        RestoreMethod.of(request.method()).checkStore(request, desired, source);
        ChosenNames.requireExisted(
                desired,
                request.from() == null && !request.scope().whole()
                        ? UndoPoint.at(control(), request.time())
                        : Optional.empty());
        return desired;
    }

    private List<String> groupsWithoutAgent() {
        List<Group> staffed =
                LiveAgents.of(control()).all().stream().map(AgentInfo::group).toList();
        Set<String> lacking = new TreeSet<>(Lists.transform(cluster.shards(), Shard::name));
        staffed.forEach(group -> lacking.remove(group.shard()));
        if (staffed.stream().noneMatch(Group::leads)) {
            lacking.add(cluster.isSharded() ? Group.CONFIG_SHARD : "this replica set");
        }
        return List.copyOf(lacking);
    }

    private Optional<Result> awaitResult(String id, Duration patience) {
        Duration start = clock.uptime();
        while (!control().operations().hasEnded(id) && clock.since(start).compareTo(patience) < 0) {
            clock.sleep(POLL);
        }
        return control().operations().result(id);
    }

    private Optional<Result> completeAlone(RestoreFinisher ending, String id) {
        Rejected.unless(() -> ending.complete(id), ErrorCodes.UNAUTHORIZED);
        return control().operations().result(id);
    }

    /** What a restore that failed has left half done. */
    public Optional<Dirty> dirty() {
        return State.rows(control()).value(Rows.ONLY).map(State::dirty);
    }

    private RestoreFinisher ending(Request request) {
        return new RestoreFinisher(new MongoTarget(hosts(request.routers())), history());
    }

    private TtlResumption expiry() {
        return new TtlResumption(hosts(cluster.connector().hosts()));
    }

    private Hosts hosts(List<String> routers) {
        return new Hosts(cluster, routers, () -> {});
    }

    private Control control() {
        return cluster.control();
    }
}
