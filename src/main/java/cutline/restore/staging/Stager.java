package cutline.restore.staging;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSetMultimap;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.ShardKey;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.past.CollectionAt.Chunk;
import cutline.past.CollectionAt.Zone;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.route.MetadataRestorer;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.Balancing;
import cutline.restore.schema.Creation;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.Zones;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Creates empty staging collections, with each range on the shard that will fill it and migrations forbidden. */
final class Stager {
    private static final Duration MIGRATION_PATIENCE = Duration.ofMinutes(30);

    private final RestoreContext job;
    private final Hosts hosts;

    private final Zones zones;
    private final Balancing balancing;
    private final Ranges ranges;
    private final String prefix;
    private final String zonePrefix;
    private final Supplier<Release> release;

    /** Which ranges a collection gets that has more than the server's own command can lay out. */
    enum Ranges {
        ALL,
        /** See {@link ChunkWriter#firstRanges}. */
        FIRST
    }

    Stager(RestoreContext job, String task, Ranges ranges) {
        this.ranges = ranges;
        this.job = job;
        this.hosts = job.hosts();

        this.zones = new Zones(hosts);
        this.balancing = new Balancing(hosts);
        this.prefix = Name.stagingPrefix(job.operation());
        this.zonePrefix = prefix + task + ".";
        this.release = Suppliers.memoize(() -> Release.of(hosts.leading().server()));
    }

    /** {@code present} is what an earlier leader has already created. */
    void stage(List<Planned> collections, Set<Name> present) {
        new MetadataRestorer(job).createDatabases();
        requireShardable(collections);
        new OpenFiles(hosts)
                .requireRoomFor(collections.stream()
                        .filter(collection -> !present.contains(collection.staging(job.operation())))
                        .toList());
        zones.addShards(collections.stream()
                .flatMap(collection -> collection.ranges().stream())
                .map(Chunk::shard)
                .collect(ImmutableSetMultimap.toImmutableSetMultimap(shard -> shard, shard -> zonePrefix + shard)));
        stageAll(collections);
    }

    /** A failure abandons no other command, which could then arrive during the next try. */
    private void stageAll(List<Planned> collections) {
        Creation creation = Creation.askingOnceForEachHome(hosts);
        Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
        Parallel.forEach(Hosts.SIDE_BY_SIDE, collections, collection -> {
            try {
                if (failures.isEmpty()) {
                    stage(collection, creation);
                }
            } catch (Failure | MongoException e) {
                failures.add(e);
            }
        });
        if (!failures.isEmpty()) {
            throw failures.element();
        }
    }

    /** Beside a voter that builds no indexes, a shard tries for ever to index its copy of a new collection's ranges. */
    private void requireShardable(List<Planned> collections) {
        List<Planned> sharded = collections.stream().filter(Planned::isSharded).toList();
        Stream<Endpoint> homes = sharded.stream()
                .map(collection -> collection.name().db())
                .distinct()
                .map(hosts::homeOf);
        Stream<Endpoint> owners = sharded.stream()
                .flatMap(collection -> collection.ranges().stream())
                .map(Chunk::shard)
                .distinct()
                .map(hosts::shard);
        Parallel.forEach(
                Hosts.GROUPS_AT_ONCE,
                Stream.concat(homes, owners).distinct().toList(),
                group -> Indexes.voterWithout(group).ifPresent(member -> {
                    throw new Refused(
                            member
                                    + " votes and builds no indexes, and beside such a member MongoDB cannot shard a collection; give it 'votes: 0' for the restore");
                }));
    }

    /** Once the task is given out, no leader needs its zones again. So a stale leader's late call does no harm. */
    void removeZones() {
        zones.removeStaging(zone -> zone.collection().startsWith(zonePrefix));
    }

    private void stage(Planned collection, Creation creation) {
        Name staging = collection.staging(job.operation());
        if (!collection.isSharded() || collection.source().isCapped()) {
            creation.createToFill(staging, collection.source(), release.get());
            return;
        }
        StagingKey key = new StagingKey(collection.source());
        ChunkWriter chunks = new ChunkWriter(collection.ranges());
        if (hosts.config("collections", Fields.of("_id", staging)).isEmpty()) {
            creation.createToFill(staging, collection.source(), release.get());
            shard(collection, staging, key, chunks.firstRanges());
        }
        zones.clear(staging, () -> true);
        if (!key.takesZones() && !balancing.isPinned(staging)) {
            moveRanges(staging, chunks.firstRanges());
        }
        balancing.pin(staging);
        if (key.hasOutlivedUniqueIndex()) {
            balancing.markUnique(staging);
        }
        if (ranges == Ranges.ALL) {
            chunks.writeTheRest(hosts, staging);
            chunks.awaitShardsCopies(hosts, staging);
        }
    }

    /** Zones that cover every value give exactly those ranges on those shards, and no migration runs. */
    private void shard(Planned collection, Name staging, StagingKey key, List<Chunk> ranges) {
        if (collection.source().isTimeSeries()) {
            dropDefaultIndex(collection, staging);
        }
        key.index(prefix)
                .ifPresent(index -> hosts.homeOf(staging.db())
                        .change(
                                staging.db(),
                                Fields.of("createIndexes", staging.collection(), "indexes", List.of(index))));
        if (key.takesZones()) {
            zones.set(
                    staging,
                    ranges.stream()
                            .map(range -> new Zone(range.min(), range.max(), zonePrefix + range.shard()))
                            .toList());
        }
        hosts.router().change(Server.ADMIN, key.shardCollection(staging));
    }

    /** The server gives a new time series an index, which may stand in the way of the source's own on the same fields. */
    private void dropDefaultIndex(Planned collection, Name staging) {
        Endpoint home = hosts.homeOf(staging.db());
        UUID uuid = LiveCatalog.read(home, staging.db()::equals).collections().get(staging);
        if (uuid != null) {
            new Indexes(home, staging, uuid).dropOthers(Indexes.stagingSpecsOf(collection.source()));
        }
    }

    /** The slow way, for a key that zones cannot lay out: each empty range is split off and moved. */
    private void moveRanges(Name staging, List<Chunk> ranges) {
        TreeMap<byte[], Chunk> wanted = new TreeMap<>(Arrays::compareUnsigned);
        ranges.forEach(range -> wanted.put(ShardKey.ofBound(range.min()), range));
        TreeMap<byte[], Chunk> unsplit = new TreeMap<>(wanted);
        chunks(staging).forEach(chunk -> unsplit.remove(ShardKey.ofBound(chunk.getDocument("min"))));
        for (Chunk range : unsplit.values()) {
            hosts.router().send(Server.ADMIN, Fields.of("split", staging, "middle", range.min()));
        }
        for (BsonDocument chunk : chunks(staging)) {
            BsonDocument min = chunk.getDocument("min");
            String shard = Objects.requireNonNull(wanted.floorEntry(ShardKey.ofBound(min)))
                    .getValue()
                    .shard();
            if (!shard.equals(Fields.text(chunk, "shard"))) {
                move(Fields.of("moveRange", staging, "min", min, "max", chunk.getDocument("max"), "toShard", shard));
            }
        }
    }

    /** A shard takes part in one migration at a time, and another collection's may last long. */
    private void move(BsonDocument moveRange) {
        Clock clock = job.context().clock();
        Duration start = clock.uptime();
        while (true) {
            try {
                hosts.router().change(Server.ADMIN, moveRange);
                return;
            } catch (MongoException e) {
                if (e.getCode() != ErrorCodes.CONFLICTING_OPERATION_IN_PROGRESS) {
                    throw e;
                }
                if (clock.since(start).compareTo(MIGRATION_PATIENCE) > 0) {
                    throw new Refused("other migrations have kept the shards busy for " + Units.span(MIGRATION_PATIENCE)
                            + "; stop the balancer, and restore again");
                }
                job.heldLease().note("waiting for another collection's migration");
                hosts.fence().check();
            }
        }
    }

    private List<BsonDocument> chunks(Name staging) {
        BsonDocument tracked =
                hosts.config("collections", Fields.of("_id", staging)).getFirst();
        return hosts.config("chunks", Fields.of("uuid", tracked.getBinary("uuid")));
    }
}
