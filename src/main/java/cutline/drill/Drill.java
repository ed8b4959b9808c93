package cutline.drill;

import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.bson.Fingerprint;
import cutline.drill.DrillResult.DeferredIndex;
import cutline.fold.CatalogEntry;
import cutline.job.Faults;
import cutline.local.BuildCost;
import cutline.local.Listening;
import cutline.local.LocalCollection;
import cutline.local.LocalRestore;
import cutline.local.MongodProgram;
import cutline.local.PrivateServer;
import cutline.local.ScratchFolder;
import cutline.local.StepProgress;
import cutline.local.StoredPast;
import cutline.mongo.Rejected;
import cutline.past.ClusterAt;
import cutline.past.DatabaseAt;
import cutline.past.Name;
import cutline.past.ViewAt;
import cutline.restore.deferred.LackingIndexes;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Scope;
import cutline.restore.schema.Views;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** Restores all that one shard owned at one time, and checks it. */
public record Drill(ScratchFolder folder, MongodProgram program, Clock clock, StepProgress progress) {
    /**
     * Whatever keeps the shard from being proved is in the result, such as a damaged object.
     *
     * @throws Refused if it was never tried, as when the disk is too small
     */
    public DrillResult run(StoreAddress address, ObjectStore store, DrillTarget target) {
        Duration began = clock.uptime();
        try {
            requireSoundChains(new Archive(store), target.shard());
            return prove(new StoredPast(address, store, target.time()), store, target.shard(), began);
        } catch (RuntimeException e) {
            if (folder.wasInterrupted()) {
                throw new Failure("the drill was interrupted", e);
            }
            if (e instanceof Refused) {
                throw e;
            }
            return new DrillResult(
                    target.shard(),
                    target.time(),
                    0,
                    0,
                    0,
                    0,
                    clock.since(began),
                    Duration.ZERO,
                    BuildCost.NONE,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(Faults.describe(e)));
        }
    }

    private DrillResult prove(StoredPast past, ObjectStore store, String shard, Duration began) {
        List<LocalCollection> collections = past.read(cluster -> collectionsOn(shard, cluster));
        LocalRestore restore = new LocalRestore(folder, program, Listening.PRIVATE, past, collections, clock, progress);
        PrivateServer server = restore.run();
        List<ViewAt> views = past.read(cluster -> viewsOn(shard, cluster));
        views.forEach(view -> Views.add(server.hosts(), new Name(view.db(), view.name()), view.definition()));
        Duration restoring = clock.since(began);

        past.forget();
        DrillCheck check = new DrillCheck(past, server.hosts(), progress, DrillCheck.PIECE_BYTES);
        try {
            Fingerprint stored = check.run(collections);
            check.compareViews(past.read(cluster -> viewsOn(shard, cluster)));
            List<DeferredIndex> deferred =
                    buildDeferred(past.read(cluster -> LackingIndexes.at(cluster, store)), collections, server.hosts());
            return new DrillResult(
                    shard,
                    past.time(),
                    collections.size(),
                    views.size(),
                    stored.documents(),
                    stored.bytes(),
                    clock.since(began),
                    restoring,
                    restore.buildCost(),
                    restore.loaded(),
                    restore.unwritten(),
                    deferred,
                    check.differences());
        } catch (RuntimeException e) {
            server.requireAlive();
            throw e;
        }
    }

    /** Last, as after a real restore. The comparison would take them for indexes too many. */
    private List<DeferredIndex> buildDeferred(LackingIndexes lacking, List<LocalCollection> collections, Hosts hosts) {
        List<DeferredIndex> tried = new ArrayList<>();
        for (LocalCollection collection : collections) {
            Name name = collection.name().visible();
            for (BsonDocument spec : lacking.of(collection.source())) {
                progress.update("building a deferred index of " + name, 0, 0);
                boolean built = true;
                try {
                    collection.addPlainIndex(hosts, spec);
                } catch (Rejected _) {
                    built = false;
                }
                tried.add(new DeferredIndex(name, CatalogEntry.indexName(spec), built));
            }
        }
        return tried;
    }

    /** A reader does without a chain's newest link if that is damaged, so the drill would pass over it. */
    private static void requireSoundChains(Archive archive, String shard) {
        archive.view().groups().stream()
                .filter(each -> each.group().leads() || each.group().shard().equals(shard))
                .forEach(GroupView::requireSound);
    }

    /** A database's primary shard keeps its views. */
    private static List<ViewAt> viewsOn(String shard, ClusterAt cluster) {
        Set<String> databases = cluster.databases().stream()
                .filter(database -> database.primaryShard().equals(shard))
                .map(DatabaseAt::name)
                .collect(Collectors.toSet());
        return cluster.viewsIn(databases::contains).stream()
                .filter(view ->
                        Scope.EVERYTHING.place(new Name(view.db(), view.name())).isPresent())
                .toList();
    }

    /** Those that a restore of everything brings back. */
    static List<LocalCollection> collectionsOn(String shard, ClusterAt cluster) {
        return LocalCollection.on(
                List.of(shard),
                cluster.withCatalogsRead()
                        .collections((db, name) ->
                                Scope.EVERYTHING.place(new Name(db, name)).isPresent()));
    }
}
