package cutline.restore.route;

import com.mongodb.MongoException;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.ShardVersion;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonRegularExpression;
import org.bson.BsonTimestamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies of a collection's ranges that shards keep in their {@code config} database. A shard drops one only when it next
 * looks that name up, which nothing makes it do for a staging name.
 */
record RoutingCaches(Hosts hosts) {
    private static final Logger LOG = LoggerFactory.getLogger(RoutingCaches.class);
    private static final BsonDocument OF_STAGING =
            Fields.of("_id", new BsonRegularExpression("\\Q." + Namespaces.STAGING_PREFIX));
    private static final int LIMIT_MILLIS = 2000;

    /** One whose collection still exists stays. What a shard keeps now goes after the next restore. */
    void dropThoseOfStaging() {
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), shard -> {
            try {
                List<BsonDocument> cached = shard.find("config", "cache.collections", OF_STAGING);
                Parallel.forEach(Hosts.SIDE_BY_SIDE, cached, entry -> refresh(shard, entry));
            } catch (MongoException | Failure e) {
                LOG.info("a shard keeps routing caches of staging: {}", e.getMessage());
            }
        });
    }

    /** Reads as a stale router would. {@code _flushRoutingTableCacheUpdates} needs a privilege that the roles do not give. */
    private static void refresh(Endpoint shard, BsonDocument cached) {
        Name name = Name.parse(Fields.text(cached, "_id"));
        BsonDocument read = Fields.of(
                "find", name.collection(), "limit", 1, "projection", Fields.of("_id", 1), "maxTimeMS", LIMIT_MILLIS);
        read.putAll(ShardVersion.of(
                Fields.of("lastmodEpoch", cached.getObjectId("epoch"), "timestamp", cached.getTimestamp("timestamp")),
                new BsonTimestamp(1, 0)));
        try {
            shard.server().run(name.db(), read);
        } catch (MongoException e) {
            if (e.getCode() != ErrorCodes.STALE_CONFIG) {
                throw e;
            }
        }
    }
}
