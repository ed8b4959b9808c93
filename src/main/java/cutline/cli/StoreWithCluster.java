package cutline.cli;

import com.google.common.base.Suppliers;
import cutline.archive.Archive;
import cutline.archive.HeedingStore;
import cutline.archive.Withdrawal;
import cutline.base.Damaged;
import cutline.base.SystemClock;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.restore.ClusterDecisions;
import cutline.restore.Restores;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store that a command reads, with the decisions of the cluster that it was given. Closing it closes both. */
final class StoreWithCluster extends HeedingStore {
    private static final Logger LOG = LoggerFactory.getLogger(StoreWithCluster.class);

    private final Cluster cluster;

    private StoreWithCluster(
            ObjectStore store, Cluster cluster, @Nullable StoreAddress from, List<Withdrawal> withdrawn) {
        super(
                store,
                () -> withdrawn,
                Suppliers.memoize(() -> ask(cluster, decisions -> decisions.erasuresFor(from, new Archive(store)))));
        this.cluster = cluster;
    }

    /** @param from null for the cluster's own store. Any other can be read without the cluster, which may be what was lost */
    static ObjectStore of(ObjectStore store, ClusterOption option, @Nullable StoreAddress from, Consumer<String> note) {
        if (!option.isGiven()) {
            return store;
        }
        try {
            return connected(store, option.connect(), from, note);
        } catch (RuntimeException e) {
            if (from == null || e instanceof StoreUnavailable || e instanceof Damaged) {
                store.close();
                throw e;
            }
            note.accept("The cluster cannot be asked, so only this store's own withdrawals and erasures are heeded.");
            LOG.debug("cannot ask the cluster", e);
            return store;
        }
    }

    private static ObjectStore connected(
            ObjectStore store, Cluster cluster, @Nullable StoreAddress from, Consumer<String> note) {
        try {
            return new StoreWithCluster(
                    RewindFirst.on(store, cluster.control(), new SystemClock(), note),
                    cluster,
                    from,
                    ask(cluster, decisions -> decisions.withdrawalsFor(from, new Archive(store))));
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    private static <T> T ask(Cluster cluster, Function<ClusterDecisions, T> question) {
        try (OpenStores stores = new OpenStores()) {
            return Failovers.read(
                    () -> question.apply(new ClusterDecisions(new Restores(cluster, stores, new SystemClock()))));
        }
    }

    @Override
    public void close() {
        try (cluster) {
            super.close();
        }
    }
}
