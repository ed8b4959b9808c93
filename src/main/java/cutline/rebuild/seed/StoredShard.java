package cutline.rebuild.seed;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.local.BuildSharing;
import cutline.local.Listening;
import cutline.local.LocalCollection;
import cutline.local.LocalRestore;
import cutline.local.PrivateServer;
import cutline.local.ScratchFolder;
import cutline.local.StepProgress;
import cutline.local.StoredPast;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.past.CatalogSummary;
import cutline.past.CollectionAt;
import cutline.past.FeatureVersions;
import cutline.past.GroupAt;
import cutline.past.StoredGroups;
import cutline.restore.fence.Hosts;
import cutline.run.KeyRange;
import cutline.store.FreshView;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/**
 * What one shard's log holds at one time, orphans included, and its restore into a private server.
 *
 * @param store {@code address}, opened
 * @param groups the config group, and then the shard
 * @param definitions turns the stored catalog into the one to build
 */
record StoredShard(
        StoreAddress address,
        ObjectStore store,
        List<Group> groups,
        ClusterTime time,
        UnaryOperator<List<CatalogEntry>> definitions) {
    private static final String VIEWS = "system.views";

    List<CatalogEntry> catalog() {
        return definitions.apply(read(name(), GroupAt::catalog));
    }

    /** For a small table. */
    List<BsonDocument> documentsOf(CatalogEntry table) {
        return read(
                name(),
                shard -> shard.documents(KeyRange.of(table.uuid()))
                        .<BsonDocument>map(document -> new RawBsonDocument(document.bytes()))
                        .toList());
    }

    <T> T read(String shard, Function<GroupAt, T> reading) {
        return FreshView.retrying(() -> reading.apply(new StoredGroups(new Archive(store)).at(shard, time)));
    }

    /**
     * Leaves {@code folder} complete.
     *
     * @param readsAllBack asked after the build, whether that has read every block back
     * @param finish gets the server once it has the users' databases, to write its own tables
     */
    void restoreInto(
            SeedFolder folder,
            EmptyMember member,
            BuildSharing sharing,
            BooleanSupplier readsAllBack,
            Clock clock,
            StepProgress progress,
            Consumer<Endpoint> finish) {
        List<CatalogEntry> catalog = catalog();
        List<LocalCollection> collections = catalog.stream()
                .filter(entry ->
                        Namespaces.isUserDatabase(entry.db()) && !entry.name().equals(VIEWS))
                .map(this::withOrphans)
                .toList();
        CatalogSummary summary = CatalogSummary.of(time, groups, Lists.transform(collections, LocalCollection::source));

        folder.begin();
        try (ScratchFolder scratch = ScratchFolder.claim(folder.scratch())) {
            LocalRestore restore = new LocalRestore(
                    scratch,
                    member.program(),
                    Listening.PRIVATE,
                    new StoredPast(address, store, summary),
                    collections,
                    clock,
                    progress);
            PrivateServer server = restore.run(hosts -> prepare(hosts.leading(), catalog), sharing);

            progress.update("making the shard's own tables", 0, 0);
            Hosts hosts = server.hosts();
            Parallel.forEach(Hosts.SIDE_BY_SIDE, collections, each -> each.completeAsStored(hosts));
            finish.accept(hosts.leading());
            server.stop();
            folder.keep(server.dataFolder(), readsAllBack.getAsBoolean() ? List.of() : restore.swapped());
        }
    }

    /** As if it were not sharded, so that the shard has what its log says. */
    private LocalCollection withOrphans(CatalogEntry entry) {
        BsonDocument options = entry.options().clone();
        options.remove(CatalogEntry.EXCLUDED);
        CollectionAt.Part part = new CollectionAt.Part(name(), entry.uuid());
        return LocalCollection.whole(
                new CollectionAt(entry.db(), entry.name(), options, entry.indexes(), List.of(), null, List.of(part)));
    }

    /** The feature version decides how the server makes tables, and a time series is changed by its view's name. */
    private void prepare(Endpoint server, List<CatalogEntry> catalog) {
        String version = read(
                name(),
                shard -> FeatureVersions.among(StoredGroups.table(shard, FeatureVersions.COLLECTION).stream())
                        .orElseThrow());
        server.run(Server.ADMIN, Fields.of("setFeatureCompatibilityVersion", version, "confirm", true));
        catalog.stream()
                .filter(entry -> entry.name().equals(VIEWS))
                .forEach(views -> new SeedTables(server).write(views, documentsOf(views)));
    }

    private String name() {
        return groups.getLast().shard();
    }
}
