package cutline.restore.schema;

import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts the index builds that hold up a rename. With no write block, a client can begin one after the restore's last
 * check, and the rename would wait for it with the collection's reads and writes queued behind. Each abort names a UUID
 * that loses its name in that rename, so a late one does nothing.
 */
public final class BuildAborter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BuildAborter.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

    private final Hosts hosts;
    private final Map<Name, UUID> collections;
    private final CountDownLatch closed = new CountDownLatch(1);

    private BuildAborter(Hosts hosts, Map<Name, UUID> collections) {
        this.hosts = hosts;
        this.collections = collections;
    }

    /** Watches both sides of a rename until it is closed. It sends nothing if that is soon. */
    public static BuildAborter start(Hosts hosts, Map<Name, UUID> collections) {
        BuildAborter aborter = new BuildAborter(hosts, collections);
        Thread.startVirtualThread(aborter::watch);
        return aborter;
    }

    @Override
    public void close() {
        closed.countDown();
    }

    private void watch() {
        try {
            while (!closed.await(LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS)) {
                Parallel.forEach(
                        Hosts.SIDE_BY_SIDE,
                        groups(),
                        group -> collections.forEach((name, uuid) -> abort(group, name, uuid)));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private List<Endpoint> groups() {
        try {
            return hosts.dataGroups();
        } catch (RuntimeException e) {
            LOG.debug("could not list the shards", e);
            return List.of();
        }
    }

    /** Most shards may not have the collection, and the rename may be done by now. */
    private static void abort(Endpoint group, Name name, UUID uuid) {
        try {
            for (String index : new Indexes(group, name, uuid).building()) {
                group.change(
                        name.db(), Fields.of("dropIndexes", name.collection(), "index", index, "collectionUUID", uuid));
            }
        } catch (RuntimeException e) {
            LOG.debug("could not abort an index build on {}", name, e);
        }
    }
}
