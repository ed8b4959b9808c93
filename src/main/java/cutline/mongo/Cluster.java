package cutline.mongo;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.client.model.Filters;
import cutline.base.Refused;
import cutline.control.Control;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A sharded cluster, or a plain replica set, as an agent or a command sees it. */
public final class Cluster implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Cluster.class);
    private static final Duration PROBE = Duration.ofSeconds(2);

    private final Connector connector;
    private final Server config;
    private final boolean sharded;
    private final Control control;

    public Cluster(Connector connector, Server config, boolean sharded) {
        this.connector = connector;
        this.config = config;
        this.sharded = sharded;
        this.control = new Control(new MongoTable(config), new MongoBulletin(config));
    }

    /** Connects as a client does: through routers, or to a plain replica set. */
    public static Cluster connect(ConnectionString uri) {
        Connector connector = new Connector(uri);
        try {
            BsonDocument hello = connector.asGiven().run(Server.ADMIN, Server.command("hello"));
            if (!hello.containsKey("setName")) {
                if (!isRouter(hello)) {
                    throw new Refused("this server is a standalone mongod, which keeps no oplog; give the address of"
                            + " a mongos or a replica set");
                }
                return new Cluster(connector, connector.asGiven(), true);
            }
            return Member.at(connector, hello.getString("me").getValue())
                    .locate()
                    .orElseThrow(() -> new Refused("this shard is in no cluster yet; give the address of a mongos"))
                    .cluster();
        } catch (RuntimeException e) {
            connector.close();
            throw e;
        }
    }

    public Control control() {
        return control;
    }

    public Connector connector() {
        return connector;
    }

    /** Reaches the {@code admin} and {@code config} databases of the leading group's primary, perhaps by a router. */
    public Server config() {
        return config;
    }

    public boolean isSharded() {
        return sharded;
    }

    /** Empty for a plain replica set. */
    public List<Shard> shards() {
        return config.find(Server.CONFIG, "shards", Filters.empty()).stream()
                .map(Shard::of)
                .toList();
    }

    public Server primaryOf(Shard shard) {
        return connector.primary(shard.seeds());
    }

    /**
     * Where a client's commands go: a router that answers and belongs to this cluster, or a plain set's primary.
     * {@code hints} are tried first, then the routers that have reported to the config group.
     */
    public Server router(List<String> hints) {
        if (!sharded) {
            return config;
        }
        BsonValue clusterId = clusterId(config);
        Stream<String> reported = config.find(Server.CONFIG, "mongos", Filters.empty()).stream()
                .sorted((a, b) -> b.getDateTime("ping").compareTo(a.getDateTime("ping")))
                .map(router -> router.getString("_id").getValue());
        return Stream.concat(hints.stream(), reported)
                .map(connector::direct)
                .filter(candidate -> routesFor(candidate, clusterId))
                .findFirst()
                .orElseThrow(() -> new MongoException("no mongos of this cluster answers"));
    }

    @Override
    public void close() {
        connector.close();
    }

    private static boolean routesFor(Server candidate, BsonValue clusterId) {
        try {
            return isRouter(candidate.run(Server.ADMIN, Server.command("hello"), PROBE))
                    && clusterId(candidate).equals(clusterId);
        } catch (MongoException e) {
            LOG.debug("passing over a router", e);
            return false;
        }
    }

    public static boolean isRouter(BsonDocument hello) {
        return hello.isString("msg") && hello.getString("msg").getValue().equals("isdbgrid");
    }

    private static BsonValue clusterId(Server server) {
        return server.find(Server.CONFIG, "version", Filters.empty()).getFirst().getObjectId("clusterId");
    }
}
