package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.control.CopySpeed;
import cutline.fold.CatalogEdit;
import cutline.fold.LargeValidators;
import cutline.image.ClientWatch;
import cutline.image.ImageCopy;
import cutline.image.ImageRequest;
import cutline.image.ImageRequest.Times;
import cutline.image.Lag;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.LogWait;
import cutline.job.PollBackoff;
import cutline.log.Joining;
import cutline.mongo.Connector;
import cutline.mongo.NoOp;
import cutline.mongo.RawCursor;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.mongo.Uptime;
import cutline.oplog.ExcludedNames;
import cutline.oplog.Namespaces;
import cutline.oplog.Unsupported;
import cutline.owner.Lineage;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** The real database. */
public record MongoSource(AgentContext context, Archive archive) implements Source {
    private static final int EVERY_ROUTER = Integer.MAX_VALUE;
    private static final BsonDocument SHARDED_SERIES =
            BsonDocument.parse("{unsplittable: {$ne: true}, timeseriesFields: {$exists: true}}");

    @Override
    public Group group() {
        return context.group();
    }

    @Override
    public ClusterTime freshTime() {
        return NoOp.write(context.place().primary());
    }

    @Override
    public ClusterTime confirmedTime(HeldLease heldLease) {
        PollBackoff backoff = new PollBackoff(heldLease, context.clock());
        return NoOp.commit(context.place().primary(), () -> backoff.pause("waiting for the log of " + group().name()));
    }

    @Override
    public void requireRestorable(HeldLease heldLease) {
        Release.of(context.member().server()).requireKnown();
        BsonDocument list = BsonDocument.parse("{aggregate: 1, pipeline: [{$listCatalog: {}}], cursor: {}}");
        ExcludedNames excluded = archive.exclusions().read();
        LargeValidators.Tally validators = new LargeValidators.Tally();
        boolean readsBuckets = context.place().primary().viewlessSeries().arePossible();
        try (RawCursor catalog = context.place().primary().open(Server.ADMIN, list)) {
            catalog.forEach(listed -> {
                Unsupported.refuse(new RawBsonDocument(listed), excluded, validators);
                if (!readsBuckets) {
                    Unsupported.refuseViewless(new RawBsonDocument(listed));
                }
                heldLease.progressed();
            });
        }
        validators.requireRoom();
        if (group().role() == Group.Role.CONFIG
                && !Release.of(context.place().primary()).shardsDollarSeries()) {
            context.place().primary().find(Server.CONFIG, "collections", SHARDED_SERIES).stream()
                    .filter(series -> !excluded.contains(Fields.text(series, "_id")))
                    .forEach(Unsupported::refuseDollarSeries);
        }
    }

    @Override
    public List<String> compareCatalog(HeldLease heldLease) {
        return new BackupCatalogs(context, archive, heldLease).compareOwn();
    }

    @Override
    public boolean catalogsAgree(ClusterTime cut, Supplier<List<CutShare>> shares, HeldLease heldLease) {
        return new BackupCatalogs(context, archive, heldLease).agreeAt(cut, shares.get());
    }

    @Override
    public List<String> omissions() {
        return Omissions.on(context.place().primary(), group().leads());
    }

    @Override
    public Base copy(ImageRequest request, HeldLease heldLease) {
        Duration began = context.clock().uptime();
        try (ClientWatch clients =
                request.givesWayToClients() ? ClientWatch.start(context, heldLease) : ClientWatch.none()) {
            Base base = copy(request, heldLease, clients);
            if (request.bytesPerSecond() == 0 && heldLease.token() == 1 && !clients.hasGivenWay()) {
                CopySpeed.note(
                        heldLease.patientControl(),
                        group(),
                        base.rawBytes(),
                        context.clock().since(began));
            }
            return base;
        }
    }

    private Base copy(ImageRequest request, HeldLease heldLease, ClientWatch clients) {
        while (true) {
            ExcludedNames excluded = archive.exclusions().read();
            boolean logLacksWrites = request.atNotBefore()
                    && excluded.version() != 0
                    && !hasLoggedAllSince(request.notBefore(), heldLease);
            Base base = ImageCopy.run(
                    context,
                    archive,
                    heldLease,
                    request.excluding(excluded).serving(logLacksWrites ? Times.BOTH : request.times()),
                    clients);
            awaitLogged(base, heldLease);
            // The image is sound only if the log followed the same list while it was read.
            if (archive.exclusions().read().equals(excluded)) {
                return base;
            }
            heldLease.post("copying " + group().name() + " again, as the excluded names have changed");
        }
    }

    @Override
    public boolean joinedAt(ClusterTime time) {
        return !group().leads() && Joining.timeOf(group(), archive).equals(Optional.of(time));
    }

    @Override
    public boolean hasRunSince(ClusterTime time) {
        return Uptime.reaches(context.member().server(), time, freshTime());
    }

    /** Whether no list of excluded names, which may have been replaced since, has kept a write out of the log. */
    private boolean hasLoggedAllSince(ClusterTime time, HeldLease heldLease) {
        LogWait.untilSettled(context, archive, freshTime(), heldLease);
        KeyRange catalog = KeyRange.of(Key.CATALOG);
        GroupView stored = archive.group(group(), archive.contents());
        if (stored.log().isSplitAt(time)) {
            // A collection that was marked before the split is not marked again.
            return false;
        }
        List<RunRef> runs = stored.logRuns(time, ClusterTime.MAX).in(catalog);
        try (Cursor<Version> marks =
                new RunReader(archive.store()).scan(runs, catalog).filter(CatalogEdit::isExclusion)) {
            return !marks.hasNext();
        }
    }

    @Override
    public long exclusionsVersion() {
        return archive.exclusions().read().version();
    }

    @Override
    public boolean lacksIncludedCollection(ClusterTime time, HeldLease heldLease) {
        ExcludedNames excluded = archive.exclusions().read();
        if (excluded.version() == 0) {
            return false;
        }
        LogWait.untilSettled(context, archive, time, heldLease);
        GroupView stored = archive.group(group(), archive.contents());
        ClusterTime settled = stored.log().settled();
        return stored.coverage().baseFor(settled).isPresent()
                && heldLease.waiting(() -> new GroupAt(archive.store(), stored.sourcesAt(settled)).catalog()).stream()
                        .anyMatch(entry -> entry.isExcluded()
                                && !excluded.contains(entry.namespace())
                                && !Namespaces.isWorking(entry.namespace()));
    }

    @Override
    public void requireNoMisroute() {
        if (archive.ledger().read().lastDone().isPresent()) {
            return; // The cut finds it, and has times to withdraw.
        }
        try (Connector connector = context.cluster().connector().another()) {
            new ClientViewReader(context, connector, EVERY_ROUTER)
                    .misroutes().stream()
                            .filter(ClientView.Misroute::answers)
                            .findFirst()
                            .ifPresent(misroute -> {
                                throw CutProof.failureFor(misroute);
                            });
        }
    }

    /** Routers differ only once a name has been used again. Until then the quickest speaks for all, and a dead one costs nothing. */
    @Override
    public ClientView clientViewAt(ClusterTime time) {
        LedgerState ledger = archive.ledger().read();
        boolean mayDiffer = ledger.groups().stream().anyMatch(group -> CutProof.hasNamesake(group, ledger));
        try (Connector connector = context.cluster().connector().another()) {
            ClientViewReader reader = new ClientViewReader(context, connector, mayDiffer ? EVERY_ROUTER : 1);
            List<ClientView.Misroute> misroutes = reader.misroutes();
            return new ClientView(reader.collectionsAt(time), misroutes);
        }
    }

    @Override
    public List<String> shards() {
        return context.cluster().shards().stream().map(Shard::name).toList();
    }

    /**
     * Waits until the stored log has passed the image, on the timeline that was read. A fork after that ends the epoch,
     * where an earlier one would go unnoticed. An epoch that has ended is left to the cut.
     */
    private void awaitLogged(Base base, HeldLease heldLease) {
        PollBackoff backoff = new PollBackoff(heldLease, context.clock());
        while (true) {
            LogState log = archive.log(base.group()).tail().state();
            LogPosition end = log.position();
            if (end == null || log.epochs().getLast().number() != base.epoch()) {
                return;
            }
            if (!end.time().isBefore(base.time())) {
                if (awaitCommitted(end, heldLease) == Lineage.LACKS) {
                    throw new StoreUnavailable("the stored log does not end in this member's oplog yet", null);
                }
                return;
            }
            backoff.pause("waiting for the log of " + group().name());
        }
    }

    /** The log's member may have heard of one commit more. While the majority lags too, a takeover gains nothing. */
    private Lineage awaitCommitted(LogPosition entry, HeldLease heldLease) {
        Lag lag = new Lag(context);
        return Lineage.await(context.member().server(), entry, context.clock(), () -> {
            heldLease.note("waiting for the log of " + group().name());
            if (lag.isKnownToKeepUp()) {
                heldLease.progressed();
            }
        });
    }
}
