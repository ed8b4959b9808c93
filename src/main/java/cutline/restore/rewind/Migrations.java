package cutline.restore.rewind;

import cutline.base.Parallel;
import cutline.diff.CollectionPair;
import cutline.past.CollectionAt.Sharding;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.Balancing;
import java.util.List;

/** The write block does not stop a migration. {@code MetadataRestorer} allows them again, in this restore or the one that repairs it. */
record Migrations(Hosts hosts) {
    /** Stops them for {@code collections}. False if a range has moved since their horizon. */
    boolean stop(List<CollectionPair> collections) {
        return hosts.shards().size() < 2
                || !Parallel.map(Hosts.SIDE_BY_SIDE, collections, this::stop).contains(false);
    }

    private boolean stop(CollectionPair collection) {
        Sharding sharding = collection.now().sharding();
        if (sharding == null) {
            return true;
        }
        new Balancing(hosts).pin(collection.name(), collection.uuid());
        return hosts.chunkVersion(collection.uuid()).getValue()
                        == sharding.chunks().version()
                || hosts.chunks(collection.uuid())
                        .filter(live -> sharding.chunks().movesTo(live).isEmpty())
                        .isPresent();
    }
}
