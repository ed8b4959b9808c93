package cutline.standby.promotion;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import cutline.base.Failure;
import cutline.base.InFlight;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.schema.Balancing;
import cutline.restore.schema.ShardRouting;
import cutline.restore.schema.TtlRules;
import cutline.standby.protocol.StandbyState;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonObjectId;
import org.bson.BsonTimestamp;
import org.bson.types.ObjectId;

/**
 * The routing table of the promotion's time, with new epochs. The config group learns of the collections only from this.
 * Every id in it follows from the promotion, so a successor writes the very same documents.
 */
public record RoutingTable(Hosts hosts, DesiredState desired, StandbyState state) {
    static final String COLLECTIONS = "collections";
    static final String CHUNKS = "chunks";
    static final String PLACEMENTS = "placementHistory";

    private static final int OBJECT_ID_BYTES = 12;
    private static final int CHUNKS_AT_ONCE = 1000;
    private static final int COMMANDS_AT_ONCE = 8;
    private static final int FIRST_TO_TRACK_UNSHARDED = 8;

    static void requireRoutable(Hosts hosts, DesiredState desired) {
        for (Planned planned : desired.collections()) {
            if (!planned.isSharded()
                    && isTracked(desired, planned)
                    && Release.ofFeatures(Release.featuresOf(hosts.leading().server()))
                                    .major()
                            < FIRST_TO_TRACK_UNSHARDED) {
                throw new Refused(
                        Refused.Kind.TIME,
                        "a movePrimary was moving " + planned.name().visible() + " at that time; choose another");
            }
        }
    }

    /** Whether {@code config.collections} must list it: it is sharded, or not on its database's primary. */
    private static boolean isTracked(DesiredState desired, Planned planned) {
        return planned.isSharded()
                || !homeOf(desired, planned)
                        .equals(desired.primaryShards().get(planned.name().db()));
    }

    private static String homeOf(DesiredState desired, Planned planned) {
        return desired.placement().targetOf(planned.source().parts().getFirst().shard());
    }

    public void write() {
        Parallel.forEach(Hosts.SIDE_BY_SIDE, desired.primaryShards().entrySet(), database -> {
            if (hosts.primaryShard(database.getKey()).isEmpty()) {
                BsonDocument create =
                        Fields.of("enableSharding", database.getKey(), "primaryShard", database.getValue());
                Rejected.unless(() -> hosts.router().change(Server.ADMIN, create), ErrorCodes.NAMESPACE_EXISTS);
            }
        });
        Set<String> listed = hosts.config(COLLECTIONS, new BsonDocument()).stream()
                .map(row -> Fields.text(row, "_id"))
                .collect(Collectors.toSet());
        List<Planned> missing = tracked()
                .filter(planned -> !listed.contains(planned.name().toString()))
                .toList();
        // Chunks mean nothing until their collection is listed.
        try (InFlight<Integer> inFlight = new InFlight<>(COMMANDS_AT_ONCE, _ -> {})) {
            Iterables.partition(Iterables.concat(Lists.transform(missing, this::chunksOf)), CHUNKS_AT_ONCE)
                    .forEach(chunks -> inFlight.add(() -> insert(CHUNKS, chunks), chunks.size()));
            inFlight.drain();
        }
        insert(PLACEMENTS, Lists.transform(missing, this::placementOf));
        insert(COLLECTIONS, Lists.transform(missing, this::entryOf));
        desired.primaryShards().forEach(this::correctPrimary);
    }

    /** Until now no range could move, so that every shard has taken up the table as it was written. */
    public void allowMigrations() {
        hosts.fence()
                .write(
                        hosts.leadingPrimary(),
                        tracked()
                                .filter(planned -> Optional.ofNullable(
                                                planned.source().sharding())
                                        .filter(sharding -> Balancing.isPinned(sharding.config()))
                                        .isEmpty())
                                .map(planned -> FencedEdit.update(
                                        new Name(Server.CONFIG, COLLECTIONS),
                                        Fields.of("_id", planned.name()),
                                        new BsonDocument(),
                                        List.of(Balancing.PERMIT)))
                                .toList());
    }

    private void insert(String table, List<BsonDocument> documents) {
        hosts.fence()
                .write(
                        hosts.leadingPrimary(),
                        Lists.transform(
                                documents, document -> FencedEdit.insert(new Name(Server.CONFIG, table), document)));
    }

    /** Even a write that the block refuses creates its database, on a shard of the server's choice. By now a move copies nothing. */
    private void correctPrimary(String db, String shard) {
        String present =
                hosts.primaryShard(db).orElseThrow(() -> new Failure("something else dropped the database " + db));
        if (!present.equals(shard)) {
            Stream.of(present, shard)
                    .forEach(each -> teach(
                            each,
                            hosts.shard(each),
                            planned -> planned.name().db().equals(db)));
            hosts.fence().check();
            hosts.router().run(Server.ADMIN, Fields.of("movePrimary", db, "to", shard));
        }
    }

    /**
     * Has a shard take up its ranges now, where that cannot be left to a router's first request. It costs the server a new
     * table for each collection.
     */
    void teachWhereDue(String shard, Endpoint primary, Set<UUID> withOrphans) {
        teach(
                shard,
                primary,
                // A router that takes the name for unsharded asks only the database's primary.
                planned ->
                        shard.equals(desired.primaryShards().get(planned.name().db()))
                                || withOrphans.contains(planned.source().uuid())
                                // Expiry may be reading the routing table of a moment ago.
                                || !TtlRules.rulesOf(planned.source()).isEmpty()
                                || new ShardRouting(primary).holdsVersionOf(planned.name()));
    }

    /**
     * Asks as a router does. If a client has read a name while it was free, the shard would otherwise go on taking it for
     * unsharded.
     */
    private void teach(String shard, Endpoint primary, Predicate<Planned> due) {
        Parallel.forEach(Hosts.SIDE_BY_SIDE, tracked().filter(due).toList(), planned -> {
            int last = Lists.transform(rangesOf(planned), CollectionAt.Chunk::shard)
                    .lastIndexOf(shard);
            new ShardRouting(primary).teach(entryOf(planned), last < 0 ? new BsonTimestamp() : versionOf(last));
        });
    }

    private Stream<Planned> tracked() {
        return desired.collections().stream().filter(planned -> isTracked(desired, planned));
    }

    private List<CollectionAt.Chunk> rangesOf(Planned planned) {
        return planned.isSharded()
                ? planned.ranges()
                : List.of(new CollectionAt.Chunk(
                        Fields.of("_id", new BsonMinKey()),
                        Fields.of("_id", new BsonMaxKey()),
                        homeOf(desired, planned)));
    }

    private BsonDocument entryOf(Planned planned) {
        CollectionAt source = planned.source();
        BsonDocument entry = Fields.of("_id", planned.name());
        entry.putAll(
                source.sharding() == null
                        ? unsharded(source)
                        : source.sharding().config());
        entry.putAll(Fields.of(
                "_id",
                planned.name(),
                "uuid",
                source.uuid(),
                "lastmodEpoch",
                idOf(planned, -1),
                "timestamp",
                state.namedAt().bson(),
                "lastmod",
                new BsonDateTime(state.namedAt().instant().toEpochMilli())));
        // These belong to a DDL command that was running.
        entry.keySet().removeAll(Set.of("reshardingFields", "allowMigrations"));
        entry.put(Balancing.PERMIT, BsonBoolean.FALSE);
        return entry;
    }

    /** A router may open a change stream only on the shards that this history names. */
    private BsonDocument placementOf(Planned planned) {
        List<String> shards = rangesOf(planned).stream()
                .map(CollectionAt.Chunk::shard)
                .distinct()
                .toList();
        BsonDocument placement = Fields.of(
                "_id",
                idOf(planned, -2),
                "nss",
                planned.name(),
                "uuid",
                planned.source().uuid());
        placement.putAll(Fields.of("timestamp", state.namedAt().bson(), "shards", shards));
        return placement;
    }

    private static BsonDocument unsharded(CollectionAt source) {
        BsonDocument entry = Fields.of("key", Fields.of("_id", 1), "unique", false, "unsplittable", true);
        entry.computeIfAbsent("defaultCollation", _ -> source.options().get("collation"));
        entry.computeIfAbsent("timeseriesFields", _ -> source.options().get("timeseries"));
        return entry;
    }

    private Iterable<BsonDocument> chunksOf(Planned planned) {
        BsonTimestamp since = state.namedAt().bson();
        List<CollectionAt.Chunk> ranges = rangesOf(planned);
        return () -> IntStream.range(0, ranges.size())
                .mapToObj(number -> {
                    CollectionAt.Chunk range = ranges.get(number);
                    BsonDocument chunk = Fields.of(
                            "_id",
                            idOf(planned, number),
                            "uuid",
                            planned.source().uuid(),
                            "min",
                            range.min(),
                            "max",
                            range.max());
                    chunk.putAll(Fields.of(
                            "shard", range.shard(), "lastmod", versionOf(number), "onCurrentShardSince", since));
                    chunk.putAll(Fields.of("history", List.of(Fields.of("validAfter", since, "shard", range.shard()))));
                    return chunk;
                })
                .iterator();
    }

    private static BsonTimestamp versionOf(int range) {
        return new BsonTimestamp(1, range);
    }

    private BsonObjectId idOf(Planned planned, int number) {
        String name = state.promotion().id() + "/" + planned.source().uuid() + "/" + number;
        return new BsonObjectId(new ObjectId(Arrays.copyOf(
                Hashing.sha256().hashString(name, StandardCharsets.UTF_8).asBytes(), OBJECT_ID_BYTES)));
    }
}
