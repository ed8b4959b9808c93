package cutline.rebuild.seed;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.local.Listening;
import cutline.local.LocalCollection;
import cutline.local.LocalRestore;
import cutline.local.PrivateServer;
import cutline.local.ScratchFolder;
import cutline.local.StepProgress;
import cutline.local.StoredPast;
import cutline.mongo.Endpoint;
import cutline.mongo.Failovers;
import cutline.mongo.Server;
import cutline.oplog.LoggedSessions;
import cutline.oplog.Namespaces;
import cutline.past.CatalogSummary;
import cutline.past.CollectionAt;
import cutline.past.FeatureVersions;
import cutline.past.GroupAt;
import cutline.past.Name;
import cutline.rebuild.RebuildRows;
import cutline.rebuild.SeedPlan;
import cutline.rebuild.StaleDocuments;
import cutline.rebuild.StoredGroups;
import cutline.rebuild.StoredRouting;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import cutline.run.KeyRange;
import cutline.standby.promotion.OrphanRanges;
import cutline.store.FreshView;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.RawBsonDocument;

/** Makes the data folder of one member of a lost shard: just what the shard's mended log holds. */
final class ShardSeed {
    private static final String VIEWS = "system.views";
    private static final BsonDocument TRANSACTIONS_INDEX = BsonDocument.parse("""
            {v: 2, key: {parentLsid: 1, '_id.txnNumber': 1, _id: 1}, name: 'parent_lsid',
                partialFilterExpression: {parentLsid: {$exists: true}}}""");

    private final SeedPlan plan;
    private final ObjectStore store;
    private final EmptyMember member;
    private final Clock clock;
    private final Set<UUID> ownTables = new HashSet<>();

    ShardSeed(SeedPlan plan, ObjectStore store, EmptyMember member, Clock clock) {
        this.plan = plan;
        this.store = store;
        this.member = member;
        this.clock = clock;
    }

    /** {@code lastWrites} is asked at the end, and may wait. */
    void build(
            SeedFolder folder,
            Supplier<List<LoggedSessions.LastWrite>> lastWrites,
            SeedSharing sharing,
            StepProgress progress) {
        List<CatalogEntry> catalog = read(plan.shard().shard(), GroupAt::catalog);
        StoredRouting routing = read(Group.CONFIG_SHARD, StoredRouting::of);
        List<CatalogEntry> data = catalog.stream()
                .filter(entry ->
                        Namespaces.isUserDatabase(entry.db()) && !entry.name().equals(VIEWS))
                .toList();
        List<LocalCollection> collections = data.stream().map(this::withOrphans).toList();
        CatalogSummary summary =
                CatalogSummary.of(time(), plan.groups(), Lists.transform(collections, LocalCollection::source));

        folder.begin();
        try (ScratchFolder scratch = ScratchFolder.claim(folder.scratch())) {
            LocalRestore restore = new LocalRestore(
                    scratch,
                    member.program(),
                    Listening.PRIVATE,
                    new StoredPast(plan.store(), store, summary),
                    collections,
                    clock,
                    progress);
            PrivateServer server = restore.run(hosts -> prepare(hosts.leading(), catalog), sharing);

            progress.update("making the shard's own tables", 0, 0);
            Hosts hosts = server.hosts();
            Parallel.forEach(Hosts.SIDE_BY_SIDE, collections, each -> each.completeAsStored(hosts));
            deleteStale(hosts.leading(), data, routing, sharing.rows());
            writeOwnTables(hosts.leading(), catalog, routing, lastWrites.get());
            server.stop();
            folder.keep(server.dataFolder(), sharing.readsAllBack() ? List.of() : restore.swapped());
        }
    }

    /** As if it were not sharded, so that the shard has what its log says. */
    private LocalCollection withOrphans(CatalogEntry entry) {
        BsonDocument options = entry.options().clone();
        options.remove(CatalogEntry.EXCLUDED);
        CollectionAt.Part part = new CollectionAt.Part(plan.shard().shard(), entry.uuid());
        return LocalCollection.whole(
                new CollectionAt(entry.db(), entry.name(), options, entry.indexes(), List.of(), null, List.of(part)));
    }

    /** The feature version decides how the server makes tables, and a time series is changed by its view's name. */
    private void prepare(Endpoint server, List<CatalogEntry> catalog) {
        String version = read(
                plan.shard().shard(),
                shard -> FeatureVersions.among(StoredGroups.table(shard, FeatureVersions.COLLECTION).stream())
                        .orElseThrow());
        server.run(Server.ADMIN, Fields.of("setFeatureCompatibilityVersion", version, "confirm", true));
        catalog.stream().filter(entry -> entry.name().equals(VIEWS)).forEach(views -> copy(server, views));
    }

    /** The leader gives the log the same deletes. */
    private void deleteStale(Endpoint server, List<CatalogEntry> catalog, StoredRouting routing, RebuildRows rows) {
        StaleDocuments stale = Failovers.outlast(() -> rows.stale()
                .fix(() -> FreshView.retrying(
                        () -> StaleDocuments.on(server, plan, new StoredGroups(new Archive(store)), routing))));
        Map<UUID, Name> names = catalog.stream()
                .collect(Collectors.toMap(CatalogEntry::uuid, entry -> new Name(entry.db(), entry.name())));
        new SeedTables(server)
                .applyAll(Lists.transform(
                        stale.ids(),
                        each -> FencedEdit.delete(Objects.requireNonNull(names.get(each.collection())), each.id())));
    }

    private void writeOwnTables(
            Endpoint server,
            List<CatalogEntry> catalog,
            StoredRouting routing,
            List<LoggedSessions.LastWrite> lastWrites) {
        plan.copied().forEach((name, documents) -> write(server, unlogged(name, List.of()), documents));
        write(
                server,
                unlogged("transactions", List.of(TRANSACTIONS_INDEX)),
                Lists.transform(lastWrites, this::sessionRow));

        String shard = plan.shard().shard();
        OrphanRanges orphans = new OrphanRanges(server, shard, time());
        List<BsonDocument> deletions = new ArrayList<>();
        for (CatalogEntry entry : catalog) {
            // The server could not delete from a collection that has no index on its shard key.
            Optional.ofNullable(routing.collections().get(entry.uuid()))
                    .filter(sharding -> !Fields.flag(sharding.config(), "unsplittable", false))
                    .filter(_ -> !server.all(entry.db(), Fields.of("find", entry.name(), "limit", 1))
                            .isEmpty())
                    .ifPresent(sharding -> deletions.addAll(orphans.tasksFor(entry, sharding, shard)));
        }
        write(server, unlogged(OrphanRanges.TASKS, List.of()), deletions);

        routing.collections().forEach((uuid, sharding) -> {
            Name name = StoredRouting.nameOf(sharding);
            if (name.toString().equals("config.system.sessions")
                    && sharding.chunks().shards().contains(shard)) {
                write(server, SeedTables.sessions(uuid), List.of());
            }
        });
        catalog.stream().filter(entry -> !Namespaces.isUserDatabase(entry.db())).forEach(entry -> copy(server, entry));

        SeedTables tables = new SeedTables(server);
        tables.dropOthers(ownTables);
        tables.join(plan.replicaSet(), plan.anchor(), member.oplogBytes());
    }

    /** It names an entry that the oplog lacks, so the server refuses a retry, as it does after an initial sync. */
    private BsonDocument sessionRow(LoggedSessions.LastWrite write) {
        BsonDocument row = Fields.of("_id", write.session(), "txnNum", write.number());
        row.put(
                "lastWriteOpTime",
                Fields.of("ts", time().previous().bson(), "t", plan.anchor().term()));
        row.put("lastWriteDate", new BsonDateTime(time().instant().toEpochMilli()));
        return write.committed() ? row.append("state", new BsonString("committed")) : row;
    }

    private void copy(Endpoint server, CatalogEntry table) {
        write(
                server,
                table,
                read(
                        plan.shard().shard(),
                        shard -> shard.documents(KeyRange.of(table.uuid()))
                                .<BsonDocument>map(document -> new RawBsonDocument(document.bytes()))
                                .toList()));
    }

    private void write(Endpoint server, CatalogEntry table, List<BsonDocument> documents) {
        new SeedTables(server).write(table, documents);
        ownTables.add(table.uuid());
    }

    private CatalogEntry unlogged(String name, List<BsonDocument> indexes) {
        return SeedTables.unlogged(name, plan.anchor(), indexes);
    }

    private <T> T read(String shard, Function<GroupAt, T> reading) {
        return FreshView.retrying(() -> reading.apply(new StoredGroups(new Archive(store)).at(shard, time())));
    }

    private ClusterTime time() {
        return plan.built();
    }
}
