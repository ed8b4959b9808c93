package cutline.restore.fence;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.mongodb.MongoSecurityException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.control.Control;
import cutline.control.Sealing;
import cutline.mongo.Cluster;
import cutline.mongo.CommandLimit;
import cutline.mongo.Endpoint;
import cutline.mongo.MemberStatus;
import cutline.mongo.NoOp;
import cutline.mongo.OplogSince;
import cutline.mongo.PinnedConnection;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.oplog.Namespaces;
import cutline.past.ChunkTable;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/** The target's servers. A plain replica set's primary stands for all of them. Threads may share it. */
public final class Hosts implements OplogSince.Peers {
    /** How many commands on different collections go out side by side. */
    public static final int SIDE_BY_SIDE = 16;

    /** For one command to each group. They share no server, so a step takes one round trip however many there are. */
    public static final int GROUPS_AT_ONCE = 128;

    /** Calls that wait side by side share one look at their router. */
    private static final Duration ONE_LOOK_FOR = Duration.ofSeconds(8);

    private static final int MOST_ROUTERS = 1000;

    private final Cluster cluster;
    private final Runnable keepAlive;
    private final CommandLimit limit;
    private final CommandFence fence;
    private final Endpoint leading;
    private final Supplier<Endpoint> leadingPrimary;
    private final Supplier<Endpoint> router;
    private final Map<String, Endpoint> primariesBySeeds = new ConcurrentHashMap<>();
    private final Map<String, Shard> everListed = new ConcurrentHashMap<>();
    private volatile List<Shard> lastListed = List.of();

    /** See {@link Cluster#router} for {@code routerHints}, and {@link Endpoint} for {@code keepAlive}. */
    public Hosts(Cluster cluster, List<String> routerHints, Runnable keepAlive) {
        this(cluster, routerHints, keepAlive, () -> {});
    }

    /** For a holder, which can be replaced. See {@link CommandFence} for {@code stillCurrent}. */
    public Hosts(Cluster cluster, List<String> routerHints, Runnable keepAlive, Runnable stillCurrent) {
        this(cluster, routerHints, keepAlive, stillCurrent, CommandLimit.NONE);
    }

    public Hosts(
            Cluster cluster, List<String> routerHints, Runnable keepAlive, Runnable stillCurrent, CommandLimit limit) {
        this.limit = limit;
        this.fence = new CommandFence(stillCurrent);
        this.cluster = cluster;
        this.keepAlive = keepAlive;
        this.leading = endpoint(cluster.config());
        this.leadingPrimary = Suppliers.memoize(() -> Cluster.isRouter(
                        leading.run(Server.ADMIN, Server.command("hello")))
                ? endpoint(cluster.connector().primary(cluster.leadingSeeds().toString()))
                : leading);
        this.router = Suppliers.memoize(() -> chooseRouter(routerHints));
    }

    /** A call that is given up ends the holder's attempt, and the next one chooses anew. */
    private Endpoint chooseRouter(List<String> hints) {
        Server chosen = cluster.router(hints);
        Supplier<Boolean> cutOff = Suppliers.memoizeWithExpiration(() -> cluster.isCutOff(chosen, hints), ONE_LOOK_FOR);
        return new Endpoint(
                        chosen,
                        keepAlive,
                        span -> obstacleSince(span)
                                .or(() -> Optional.of("the router does not reach every shard, and another one does")
                                        .filter(_ -> cutOff.get())))
                .limitedBy(limit);
    }

    private Endpoint endpoint(Server server) {
        return new Endpoint(server, keepAlive).limitedBy(limit);
    }

    private Optional<String> obstacleSince(Duration span) {
        if (!isSharded()) {
            return Optional.empty();
        }
        try {
            // The config group may be the very obstacle, so it is not asked for the list again.
            List<Shard> known = lastListed.isEmpty() ? shards() : lastListed;
            List<Endpoint> groups = Stream.concat(
                            Stream.of(leadingPrimary()), known.stream().map(this::primaryOf))
                    .toList();
            return Parallel.map(groups.size(), groups, group -> group.obstacleSince(span)).stream()
                    .flatMap(Optional::stream)
                    .findFirst();
        } catch (MongoSecurityException _) {
            // A login that only the router knows cannot ask the shards, which is no reason to give its command up.
            return Optional.empty();
        }
    }

    public CommandFence fence() {
        return fence;
    }

    public Control control() {
        return cluster.control();
    }

    public SilentConfigMembers silentConfigMembers() {
        return new SilentConfigMembers(cluster);
    }

    public Sealing sealing() {
        return cluster.sealing();
    }

    public boolean isSharded() {
        return cluster.isSharded();
    }

    /** Whether it keeps a time series as one collection, with no {@code system.buckets}. */
    public boolean hasViewlessSeries() {
        return Endpoint.retrying(leading.server().viewlessSeries()::areInForce);
    }

    public Endpoint router() {
        return router.get();
    }

    /** The addresses of those that have been in use lately. One that is gone costs a wait of seconds. */
    public Set<String> answeringRouters() {
        return isSharded()
                ? cluster.answeringRouters(cluster.connector(), MOST_ROUTERS).keySet()
                : Set.of();
    }

    /** Holds the {@code admin} and {@code config} databases. */
    public Endpoint leading() {
        return leading;
    }

    /** The same, but never by way of a router, which a command may have been given. */
    public Endpoint leadingPrimary() {
        return leadingPrimary.get();
    }

    /** As they are now: no write block keeps a shard from joining or leaving. Empty for a plain replica set. */
    public List<Shard> shards() {
        List<Shard> now =
                config("shards", new BsonDocument()).stream().map(Shard::of).toList();
        now.forEach(shard -> everListed.put(shard.name(), shard));
        lastListed = now;
        return now;
    }

    /** Those of {@code names} that are no longer shards. */
    public Set<String> removedOf(Collection<String> names) {
        return isSharded()
                ? Sets.difference(Set.copyOf(names), Set.copyOf(Lists.transform(shards(), Shard::name)))
                : Set.of();
    }

    public Endpoint shard(String name) {
        if (!isSharded()) {
            return leading;
        }
        if (!everListed.containsKey(name)) {
            shards();
        }
        return primaryOf(Optional.ofNullable(everListed.get(name))
                .orElseThrow(() -> new Failure("shard " + name + " has been removed from the target")));
    }

    private Endpoint primaryOf(Shard shard) {
        Endpoint known = primariesBySeeds.get(shard.seeds());
        if (known != null) {
            return known;
        }
        // Outside the map's lock, which other shards share.
        Server proven = cluster.provenPrimaryOf(shard);
        return primariesBySeeds.computeIfAbsent(shard.seeds(), _ -> endpoint(proven));
    }

    /** The primary of every group that can hold user data now. */
    public List<Endpoint> dataGroups() {
        if (!isSharded()) {
            return List.of(leading);
        }
        List<Shard> shards = shards();
        // The first call connects to each, and logs in.
        List<Optional<Endpoint>> primaries = shards.stream().map(Shard::seeds).allMatch(primariesBySeeds::containsKey)
                ? Lists.transform(shards, this::unlessUnused)
                : Parallel.map(GROUPS_AT_ONCE, shards, this::unlessUnused);
        return primaries.stream().flatMap(Optional::stream).toList();
    }

    /** The names of the shards among those. */
    public List<String> dataShards() {
        return Parallel.flatMap(
                        GROUPS_AT_ONCE,
                        isSharded() ? shards() : List.<Shard>of(),
                        shard -> unlessUnused(shard).map(_ -> shard.name()).stream()
                                .toList())
                .sorted()
                .toList();
    }

    /** A shard is given Cutline's login only after it has joined. Until it is given data too, a restore has nothing to do there. */
    private Optional<Endpoint> unlessUnused(Shard shard) {
        try {
            return Optional.of(primaryOf(shard));
        } catch (MongoSecurityException refused) {
            BsonDocument anyChunk = Fields.of(
                    "find",
                    "chunks",
                    "filter",
                    Fields.of("shard", shard.name(), "uuid", Fields.of("$nin", ownTables())),
                    "limit",
                    1);
            if (config("databases", Fields.of("primary", shard.name())).isEmpty()
                    && leading.all(Server.CONFIG, anyChunk).isEmpty()) {
                return Optional.empty();
            }
            throw refused;
        }
    }

    /** The server shards its table of sessions. */
    private List<BsonBinary> ownTables() {
        return Lists.transform(
                config("collections", Fields.of("_id", "config.system.sessions")), table -> table.getBinary("uuid"));
    }

    /** The other members that hold data, in the group of {@code primary}. */
    @Override
    public List<Endpoint> peersOf(Endpoint primary) {
        return MemberStatus.parse(primary.run(Server.ADMIN, Server.command("replSetGetStatus"))).peers().stream()
                .map(this::direct)
                .toList();
    }

    /** One process, whatever it is. */
    public Endpoint direct(String host) {
        return endpoint(cluster.connector().direct(host));
    }

    /** The caller closes it. */
    public PinnedConnection pin(String host) {
        return new PinnedConnection(cluster.connector(), host);
    }

    public static List<String> userDatabases(Endpoint endpoint) {
        return endpoint
                .run(Server.ADMIN, Fields.of("listDatabases", 1, "nameOnly", true))
                .getArray("databases")
                .stream()
                .map(database -> Fields.text(database.asDocument(), "name"))
                .filter(Namespaces::isUserDatabase)
                .toList();
    }

    /** After every write so far, on any group. */
    public ClusterTime now() {
        return Collections.max(Parallel.map(GROUPS_AT_ONCE, allGroups(), group -> NoOp.write(group.server())));
    }

    public List<Endpoint> allGroups() {
        return Stream.concat(Stream.of(leading), dataGroups().stream())
                .distinct()
                .toList();
    }

    /** The group that holds a database's views and unsharded collections. */
    public Endpoint homeOf(String db) {
        if (!isSharded()) {
            return leading;
        }
        return shard(primaryShard(db).orElseThrow(() -> new Failure("something else dropped the database " + db)));
    }

    public Optional<String> primaryShard(String db) {
        return config("databases", Fields.of("_id", db)).stream()
                .map(database -> Fields.text(database, "primary"))
                .findAny();
    }

    /** Empty if they do not cover every key, as when they changed during the read. */
    public Optional<ChunkTable> chunks(UUID collection) {
        BsonDocument find = Fields.of("find", "chunks", "filter", Fields.of("uuid", collection));
        return Endpoint.retrying(() -> {
            ChunkTable.Builder chunks = new ChunkTable.Builder();
            leading.scan(Server.CONFIG, find, chunk -> chunks.add(RawDocument.of(chunk)));
            return chunks.build();
        });
    }

    /** As {@link ChunkTable#version}, at the cost of reading one chunk. Zero if there is none. */
    public BsonTimestamp chunkVersion(UUID collection) {
        return newestChunk(Fields.of("uuid", collection));
    }

    /** The same among the chunks that {@code shard} owns. */
    public BsonTimestamp chunkVersion(UUID collection, String shard) {
        return newestChunk(Fields.of("uuid", collection, "shard", shard));
    }

    private BsonTimestamp newestChunk(BsonDocument filter) {
        BsonDocument newest =
                Fields.of("find", "chunks", "filter", filter, "sort", Fields.of("lastmod", -1), "limit", 1);
        return leading.all(Server.CONFIG, newest).stream()
                .map(chunk -> chunk.getTimestamp("lastmod"))
                .findAny()
                .orElse(new BsonTimestamp());
    }

    /** Those that are running, {@code moveCollection} included. A finished one stays listed if its client gave it an id. */
    public List<BsonDocument> reshardings() {
        return config("reshardingOperations", Fields.of("state", Fields.of("$ne", "quiesced")));
    }

    /** Empty for a plain replica set. */
    public List<BsonDocument> config(String table, BsonDocument filter) {
        return isSharded() ? leading.find(Server.CONFIG, table, filter) : List.of();
    }
}
