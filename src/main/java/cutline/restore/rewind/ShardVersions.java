package cutline.restore.rewind;

import cutline.bson.Fields;
import cutline.diff.CollectionPair;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.ShardVersion;
import cutline.restore.fence.Hosts;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/**
 * The {@link ShardVersion} for each collection that one shard rewrites. It is read from the cluster, as a migration that
 * fails raises it too. It is given only while the shard owns what it owned at the survey. Threads may share it.
 */
final class ShardVersions {
    private final Hosts hosts;
    private final String shard;
    private final Map<UUID, BsonDocument> known = new ConcurrentHashMap<>();

    ShardVersions(Hosts hosts, String shard) {
        this.hosts = hosts;
        this.shard = shard;
    }

    /** Throws {@link Rejected} if the survey no longer holds for {@code collection}. */
    BsonDocument of(CollectionPair collection) {
        if (!hosts.isSharded()) {
            return new BsonDocument();
        }
        BsonDocument version = known.get(collection.uuid());
        if (version == null) {
            version = read(collection)
                    .orElseThrow(() -> new Rejected("it was moved during the rewrite", ErrorCodes.STALE_CONFIG));
            known.put(collection.uuid(), version);
        }
        return version;
    }

    /** For when the shard has called it stale. */
    void forget(CollectionPair collection) {
        known.remove(collection.uuid());
    }

    private Optional<BsonDocument> read(CollectionPair collection) {
        Optional<BsonDocument> tracked = config("collections", collection.name().toString());
        if (tracked.isEmpty()) {
            return config("databases", collection.name().db())
                    .filter(database -> Fields.text(database, "primary").equals(shard))
                    .map(ShardVersion::ofUntracked);
        }
        // Before the ranges are compared, so that a move in between makes it stale.
        BsonTimestamp lastmod = hosts.chunkVersion(collection.uuid(), shard);
        return tracked.filter(entry -> entry.getBinary("uuid").asUuid().equals(collection.uuid()))
                .filter(_ -> lastmod.getValue() != 0 && new Migrations(hosts).isUnmoved(collection))
                .map(entry -> ShardVersion.of(entry, lastmod));
    }

    private Optional<BsonDocument> config(String table, String id) {
        return hosts.config(table, Fields.of("_id", id)).stream().findAny();
    }
}
