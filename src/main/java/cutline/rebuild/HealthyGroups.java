package cutline.rebuild;

import com.google.common.collect.Iterables;
import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.Endpoint;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.past.FeatureVersions;
import cutline.past.Name;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** The primaries of the config group, and of every shard but the lost one. Any of them can take part in a transaction. */
public final class HealthyGroups implements AutoCloseable {
    private static final int AT_ONCE = 16;

    private static final String OWN_DATABASES = "shard.catalog.databases";

    private final Connector connector;
    private final String lost;
    private final Map<String, Endpoint> primaries = new LinkedHashMap<>();

    HealthyGroups(Cluster cluster, String lost, Runnable keepAlive) {
        this.lost = lost;
        this.connector = cluster.connector().another();
        primaries.put(Group.CONFIG_SHARD, new Endpoint(cluster.config(), keepAlive));
        cluster.shards().stream()
                .filter(shard -> !shard.name().equals(lost))
                .forEach(shard ->
                        primaries.putIfAbsent(shard.name(), new Endpoint(connector.primary(shard.seeds()), keepAlive)));
    }

    Endpoint config() {
        return primaryOf(Group.CONFIG_SHARD);
    }

    Endpoint primaryOf(String shard) {
        Endpoint primary = primaries.get(shard);
        if (primary == null) {
            throw Rebuilds.beyondRebuild(shard + " has left the cluster");
        }
        return primary;
    }

    /** By name, the tables of {@code config} that {@code shard} needs, and that no log has. */
    Map<String, List<BsonDocument>> tablesFor(String shard) {
        Endpoint peer = Iterables.getLast(primaries.values());
        Map<String, List<BsonDocument>> tables = new TreeMap<>();
        for (String alike : List.of("clusterParameters", "user_writes_critical_sections")) {
            tables.put(alike, peer.find(Server.CONFIG, alike, new BsonDocument()));
        }
        // From MongoDB 8.2 on, a shard does not ask the config group which databases are its own.
        if (FeatureVersions.isNewer(Release.featuresOf(config().server()), "8.1")) {
            tables.put(OWN_DATABASES, config().find(Server.CONFIG, "databases", Fields.of("primary", shard)));
        }
        tables.values().removeIf(List::isEmpty);
        return tables;
    }

    /** {@code ask} gets a group's shard name and its primary. */
    <T> List<T> fromEach(BiFunction<String, Endpoint, List<T>> ask) {
        return Parallel.flatMap(AT_ONCE, primaries.entrySet(), group -> ask.apply(group.getKey(), group.getValue()))
                .toList();
    }

    /** The rows of one of the tables in {@code config}, on all of them. A write first proves each primary. */
    List<BsonDocument> find(String table, BsonDocument filter) {
        return fromEach((_, primary) -> {
            primary.awaitMajority();
            return primary.find(Server.CONFIG, table, filter);
        });
    }

    void requireAnswering() {
        List<String> silent = fromEach((name, primary) -> {
            try {
                primary.awaitMajority();
                return List.of();
            } catch (MongoException _) {
                return List.of(name);
            }
        });
        if (!silent.isEmpty()) {
            throw new Refused(Units.some(silent) + " cannot commit a write either; a rebuild needs every other shard");
        }
    }

    /** Describes one with which nobody knows how far the lost shard had got. */
    Optional<String> commandUnderWay() {
        List<BsonDocument> commands =
                find(Name.parse(Namespaces.DDL_COORDINATORS).collection(), new BsonDocument());
        for (BsonDocument command : commands) {
            if (!WaitingCommands.mayGoOn(command, lost)) {
                return Optional.of("the cluster is in the middle of " + describeCommand(command));
            }
        }
        for (BsonDocument resharding : config().find(Server.CONFIG, "reshardingOperations", new BsonDocument())) {
            if (!Set.of("done", "quiesced").contains(Fields.text(resharding, "state"))) {
                return Optional.of(Fields.text(resharding, "ns") + " is being resharded or moved");
            }
        }
        for (BsonDocument section : find("collection_critical_sections", new BsonDocument())) {
            String command = section.getDocument("reason", new BsonDocument())
                    .getString("command", new BsonString("a command"))
                    .getValue();
            if (!command.equals("recvChunk")
                    && !command.startsWith("drop")
                    && commands.stream().noneMatch(waiting -> WaitingCommands.holds(waiting, section))) {
                return Optional.of(Fields.text(section, "_id") + " is blocked by " + command);
            }
        }
        return Optional.empty();
    }

    /** {@code coordinator} is a row of {@link Namespaces#DDL_COORDINATORS}. */
    public static String describeCommand(BsonDocument coordinator) {
        return kindOf(coordinator) + " on " + Fields.text(coordinator.getDocument("_id"), "namespace");
    }

    /** The server adds a version to some. */
    public static String kindOf(BsonDocument coordinator) {
        return Fields.text(coordinator.getDocument("_id"), "operationType").replaceFirst("_V\\d+$", "");
    }

    @Override
    public void close() {
        connector.close();
    }
}
