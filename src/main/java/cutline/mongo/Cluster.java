package cutline.mongo;

import com.google.common.collect.Streams;
import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.client.model.Filters;
import com.mongodb.connection.ServerDescription;
import cutline.archive.Group;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.control.ClusterErasures;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Sealing;
import cutline.control.StoreApproval;
import cutline.control.Table;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A sharded cluster, or a plain replica set, as an agent or a command sees it. */
public final class Cluster implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Cluster.class);
    private static final Duration PROBE = Duration.ofSeconds(2);
    private static final String PROOFS = "proof/";
    private static final Duration PROOFS_KEPT = Duration.ofHours(1);
    /** One that is gone costs a probe each time. */
    private static final int ROUTERS_KEPT = 4;

    private static final int OTHER_ROUTERS_TRIED = 8;

    /** A router reports every 10 s. */
    private static final BsonDocument REPORTED_LATELY =
            BsonDocument.parse("{$expr: {$gt: ['$ping', {$subtract: ['$$NOW', 300000]}]}}");

    public record UsedRouters(List<String> addresses) {}

    private final Connector connector;
    private final Server config;
    private final boolean sharded;
    private final Control control;

    public Cluster(Connector connector, Server config, boolean sharded) {
        this.connector = connector;
        this.config = config;
        this.sharded = sharded;
        this.control = new Control(new MongoTable(config), new MongoCappedTables(config));
    }

    /** Connects as a client does: through routers, or to a plain replica set. */
    public static Cluster connect(ConnectionString uri) {
        Connector connector = new Connector(uri);
        try {
            BsonDocument hello = greet(connector.asGiven());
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

    /** A replica set that has no primary is waited for. A wrong address is not. */
    private static BsonDocument greet(Server given) {
        Supplier<BsonDocument> hello = () -> given.run(Server.ADMIN, Server.command("hello"));
        try {
            return hello.get();
        } catch (MongoException e) {
            if (!ServerErrors.isOutage(e)
                    || given.client().getClusterDescription().getServerDescriptions().stream()
                            .noneMatch(ServerDescription::isSecondary)) {
                throw e;
            }
            return Failovers.outlast(hello);
        }
    }

    public Control control() {
        return control;
    }

    public StoreApproval storeApproval() {
        return new StoreApproval(approvalsTable(), () -> !Login.on(config).anonymous());
    }

    /** The operator's role reads it, and cannot write it. */
    private MongoTable approvalsTable() {
        return new MongoTable(config, "cutline.approvals");
    }

    public ClusterErasures erasures() {
        return new ClusterErasures(hiddenTable(), control);
    }

    public SealingKeys sealingKeys() {
        return new SealingKeys(hiddenTable(), approvalsTable(), control);
    }

    /** It remembers the keys, so keep it for one task. */
    public Sealing sealing() {
        return sealingKeys().sealing();
    }

    /** Agents of every level can write it, and the operator's role cannot read it. */
    private Table hiddenTable() {
        return new MongoTable(config, "cutline.erasures");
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

    /** The same, but refused if the shard answers to another config group: a copy may still list the original's shards. */
    public Server provenPrimaryOf(Shard shard) {
        Server primary = primaryOf(shard);
        if (!shard.name().equals(Group.CONFIG_SHARD)) {
            Seeds its = Seeds.parse(primary.find(Server.ADMIN, "system.version", Filters.eq("shardIdentity")).stream()
                    .findAny()
                    .orElseThrow(() -> new Refused(shard.seeds() + " is not a shard of any cluster"))
                    .getString("configsvrConnectionString")
                    .getValue());
            if (Collections.disjoint(its.members(), leadingSeeds().members())) {
                throw new Refused("shard " + shard.seeds() + " belongs to another cluster, whose config group is " + its
                        + "; correct config.shards");
            }
        }
        return primary;
    }

    /** The config group, or the plain replica set. Hidden members are left out. */
    public Seeds leadingSeeds() {
        BsonDocument hello = config.run(Server.ADMIN, Server.command("hello"));
        if (!hello.containsKey("setName")) {
            BsonDocument map = config.run(Server.ADMIN, Server.command("getShardMap"));
            return Seeds.parse(map.getDocument("map").getString("config").getValue());
        }
        return Seeds.in(hello);
    }

    /**
     * Where a client's commands go: a router that answers and reaches this config group, or a plain set's primary.
     * {@code hints} are tried first, then the addresses that commands have used, then the routers that have reported to
     * the config group. One that cannot reach every shard is taken only if no other can.
     */
    public Server router(List<String> hints) {
        if (!sharded) {
            return config;
        }
        Stream<String> reported = reportedRouters(Filters.empty());
        Row<BsonDocument> proof = newProof();
        try {
            Iterator<String> addresses = Streams.concat(hints.stream(), usedRouters().stream(), reported)
                    .distinct()
                    .iterator();
            while (addresses.hasNext()) {
                Server first = connector.direct(addresses.next());
                if (shows(first, proof)) {
                    return !addresses.hasNext() || reachesShards(first)
                            ? first
                            : anyReachingShards(addresses, proof).orElse(first);
                }
            }
            throw new MongoException("no mongos of this cluster answers");
        } finally {
            control.table().delete(proof);
        }
    }

    /** Whether {@code router} fails to reach a group that another router reaches. Without such a peer, it is best waited for. */
    public boolean isCutOff(Server router, List<String> hints) {
        if (!sharded || reachesShards(router)) {
            return false;
        }
        try {
            Server other = router(hints);
            return !other.equals(router) && reachesShards(other);
        } catch (MongoException e) {
            LOG.debug("found no other router", e);
            return false;
        }
    }

    /**
     * Up to {@code wanted} routers of this cluster, by address, and reached through {@code via}. It asks those that have been
     * in use lately all at once, so the ones that are gone cost a single wait.
     */
    public Map<String, Server> answeringRouters(Connector via, int wanted) {
        List<String> addresses = Stream.concat(usedRouters().stream(), reportedRouters(REPORTED_LATELY))
                .distinct()
                .limit((long) wanted + OTHER_ROUTERS_TRIED)
                .toList();
        Row<BsonDocument> proof = newProof();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            CompletionService<Optional<String>> probes = new ExecutorCompletionService<>(threads);
            for (String address : addresses) {
                Server candidate = via.direct(address);
                Future<?> _ = probes.submit(() -> Optional.of(address).filter(_ -> shows(candidate, proof)));
            }
            Map<String, Server> found = new LinkedHashMap<>();
            for (int left = addresses.size(); left > 0 && found.size() < wanted; left--) {
                Parallel.await(probes.take()).ifPresent(address -> found.put(address, via.direct(address)));
            }
            return found;
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        } finally {
            threads.shutdownNow();
            control.table().delete(proof);
        }
    }

    private Stream<String> reportedRouters(Bson filter) {
        return config.find(Server.CONFIG, "mongos", filter).stream()
                .sorted((a, b) -> b.getDateTime("ping").compareTo(a.getDateTime("ping")))
                .map(router -> router.getString("_id").getValue());
    }

    /** A copy of a cluster has the original's id and its list of routers, but not a row that is written now. */
    private Row<BsonDocument> newProof() {
        return control.table()
                .insert(PROOFS + UUID.randomUUID(), new BsonDocument())
                .orElseThrow();
    }

    /**
     * Tells the agents where this command reached a router. A router reports only its host name, which they may be unable
     * to resolve, or which its certificate may lack.
     */
    public void offerRouters() {
        if (!sharded || !isRouter(config.run(Server.ADMIN, Server.command("hello")))) {
            return;
        }
        List<String> known = usedRouters();
        List<String> latestFirst = Stream.concat(connector.hosts().stream(), known.stream())
                .distinct()
                .limit(ROUTERS_KEPT)
                .toList();
        if (!latestFirst.equals(known)) {
            routerRows().put(Rows.ONLY, new UsedRouters(latestFirst));
        }
    }

    private List<String> usedRouters() {
        return routerRows().value(Rows.ONLY).map(UsedRouters::addresses).orElse(List.of());
    }

    private Rows<UsedRouters> routerRows() {
        return new Rows<>(control.table(), "routers", UsedRouters.class);
    }

    /** Removes the rows that processes left behind which died while they looked for a router. */
    public void forgetOldProofs() {
        control.table().list(List.of(PROOFS)).stream()
                .filter(row -> row.age().compareTo(PROOFS_KEPT) > 0)
                .forEach(control.table()::delete);
    }

    @Override
    public void close() {
        connector.close();
    }

    /** A few at once, as all of them wait in vain while a shard has no primary. */
    private Optional<Server> anyReachingShards(Iterator<String> addresses, Row<?> proof) {
        List<Server> others = Streams.stream(addresses)
                .limit(OTHER_ROUTERS_TRIED)
                .map(connector::direct)
                .toList();
        return Parallel.map(
                        others.size(),
                        others,
                        other -> Optional.of(other).filter(_ -> shows(other, proof) && reachesShards(other)))
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** For a command: whether the router that it was given has an answer from every shard at once. */
    public boolean reachesShards() {
        return reachesShards(config);
    }

    /** A router asks every shard's primary for this list. */
    private static boolean reachesShards(Server router) {
        try {
            router.run(Server.ADMIN, BsonDocument.parse("{listDatabases: 1, nameOnly: true}"), PROBE);
            return true;
        } catch (MongoException e) {
            LOG.debug("a router does not reach every shard", e);
            return false;
        }
    }

    private static boolean shows(Server candidate, Row<?> proof) {
        try {
            return isRouter(candidate.run(Server.ADMIN, Server.command("hello"), PROBE))
                    && new MongoTable(candidate).get(proof.id()).isPresent();
        } catch (MongoException e) {
            LOG.debug("passing over a router", e);
            return false;
        }
    }

    public static boolean isRouter(BsonDocument hello) {
        return hello.isString("msg") && hello.getString("msg").getValue().equals("isdbgrid");
    }
}
