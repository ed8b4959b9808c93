package cutline.restore.audit;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.OplogSince;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.Descent;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Scope;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonRegularExpression;

/**
 * Finds the copies that {@code movePrimary} has made, which passes the write block. It creates each unsharded collection on
 * another shard, under a new UUID, and only then drops the original. No other command gives two collections one name.
 */
public record PrimaryMoves(Hosts hosts) {
    private static final String CREATE = "create";
    private static final String COLLECTIONS = "collections";

    /** The old primary shard has a row there for as long as the move runs. */
    private static final String COORDINATORS = "system.sharding_ddl_coordinators";

    private static final BsonRegularExpression MOVE = new BsonRegularExpression("^movePrimary");

    /** Those that were made after {@code time}. */
    public Copies copiesSince(ClusterTime time) {
        Descent descent = hosts.isSharded() ? LoggedNames.since(hosts, time) : new Descent();
        return new Copies(descent);
    }

    /** A move also creates each sharded collection on the new primary, under the UUID that it has had since {@code time} or before. */
    public boolean createsSharded(DefinitionChange change, ClusterTime time) {
        if (!hosts.isSharded() || !change.verb().equals(CREATE)) {
            return false;
        }
        BsonDocument older =
                Fields.of("uuid", change.collection().orElseThrow(), "timestamp", Fields.of("$lte", time.bson()));
        BsonDocument then = Fields.of("find", COLLECTIONS, "filter", older, "readConcern", Server.snapshotAt(time));
        try {
            // The restore may have dropped it since.
            return !hosts.config(COLLECTIONS, older).isEmpty()
                    || !hosts.leadingPrimary().all(Server.CONFIG, then).isEmpty();
        } catch (MongoException | Rejected tooLongAgo) {
            return false;
        }
    }

    public boolean isRunning(Predicate<String> databases) {
        BsonDocument filter = Fields.of("_id.operationType", MOVE);
        return namesAny(databases, group -> group.find(Server.CONFIG, COORDINATORS, filter));
    }

    /** Whether or not it succeeded. */
    public boolean hasEndedSince(ClusterTime time, Predicate<String> databases) {
        BsonDocument filter = Fields.of("op", "d", "ns", new Name(Server.CONFIG, COORDINATORS));
        filter.putAll(Fields.of("o._id.operationType", MOVE));
        return namesAny(
                databases,
                group -> Lists.transform(
                        new OplogSince(hosts, group, time).stillOnPrimary(filter), entry -> entry.getDocument("o")));
    }

    private boolean namesAny(Predicate<String> databases, Function<Endpoint, List<BsonDocument>> coordinators) {
        return Parallel.flatMap(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), coordinators)
                .map(coordinator -> Scope.db(Fields.text(coordinator.getDocument("_id"), "namespace")))
                .anyMatch(databases);
    }
}
