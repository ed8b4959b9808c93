package cutline.lab.generated;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.Layer;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.run.Packing;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;

/**
 * The store of a sharded cluster, with the documents and traffic of a {@link GeneratedStore} on each shard. Each shard's part
 * lies in its group's folder and needs no other, so that as many hosts can write them.
 */
public record GeneratedCluster(ObjectStore store) {
    private static final Group CONFIG = new Group("c0", "config", "config", Group.Role.CONFIG);
    private static final BsonTimestamp CREATED = new BsonTimestamp((int) DrawnWrites.START.seconds() - 9, 1);

    /** Written after its runs, so that it also shows that they are whole. */
    public record Part(ClusterShape shape, Base base, List<Layer> layers, Expected expected) {
        public long storedBytes() {
            return base.storedBytes()
                    + layers.stream().mapToLong(Layer::storedBytes).sum();
        }
    }

    public Optional<Part> part(int shard) {
        return store.get(partKey(shard)).map(bytes -> Records.fromBytes(bytes, Part.class));
    }

    /** Generates the shard's part, unless it is there. */
    public Part writePart(ClusterShape shape, int shard) {
        Part part = part(shard).orElseGet(() -> {
            Part written = new GeneratedShard(store, shape, shard).write();
            GeneratedShard.put(store, partKey(shard), Records.toBytes(written));
            return written;
        });
        if (!part.shape().equals(shape)) {
            throw new Refused(ClusterShape.nameOf(shard) + " was generated with other options: " + part.shape());
        }
        return part;
    }

    /** Adds the config group and the chains, which make a store of all the parts. Returns its newest restorable time. */
    public ClusterTime join(List<Part> parts) {
        ClusterShape shape = parts.getFirst().shape();
        ClusterTime end = DrawnWrites.end(shape.layers());
        Archive archive = new Archive(store);
        if (archive.outcome(GeneratedRecords.BACKUP).isPresent()) {
            return end;
        }
        List<RunRef> tables = GeneratedShard.putRuns(
                store, CONFIG, "tables", routingTables(shape).sorted().iterator(), Packing.BASE);
        List<Base> bases = new ArrayList<>(List.of(
                GeneratedRecords.base(CONFIG, GeneratedShard.putManifest(store, CONFIG, "base", tables), tables)));
        List<Membership> shards = each(
                        shape, shard -> new Membership(ClusterShape.nameOf(shard), ClusterTime.MIN, ClusterTime.MAX))
                .toList();
        GeneratedRecords.commitLog(archive, CONFIG, end, List.of(), shards);
        for (int shard = 0; shard < parts.size(); shard++) {
            Part part = parts.get(shard);
            GeneratedRecords.commitLog(archive, ClusterShape.groupOf(shard), end, part.layers(), List.of());
            bases.add(part.base());
        }
        GeneratedRecords.commitBackup(archive, bases);
        return end;
    }

    private static String partKey(int shard) {
        return GeneratedShard.keyOf(ClusterShape.groupOf(shard), "part");
    }

    private static Stream<Version> routingTables(ClusterShape shape) {
        CatalogEntry collection = shape.collection();
        BsonBinary uuid = new BsonBinary(collection.uuid());
        BsonDocument version = Fields.of("uuid", uuid, "timestamp", CREATED, "lastMod", 1);
        BsonDocument database =
                Fields.of("_id", collection.db(), "primary", ClusterShape.nameOf(0), "version", version);
        BsonDocument sharded = Fields.of("_id", collection.db() + "." + collection.name(), "uuid", uuid)
                .append("timestamp", CREATED)
                .append("key", shape.shardKey())
                .append("unique", BsonBoolean.FALSE);
        return Stream.of(
                        GeneratedRecords.featureVersion(),
                        GeneratedRecords.table("config", "shards", 2, each(shape, GeneratedCluster::shardRow)),
                        GeneratedRecords.table("config", "databases", 3, Stream.of(database)),
                        GeneratedRecords.table("config", "collections", 4, Stream.of(sharded)),
                        GeneratedRecords.table("config", "chunks", 5, each(shape, shard -> rangeRow(shape, shard))))
                .flatMap(table -> table);
    }

    private static BsonDocument shardRow(int shard) {
        String name = ClusterShape.nameOf(shard);
        return Fields.of("_id", name, "host", name + "/127.0.0.1:1", "state", 1);
    }

    private static BsonDocument rangeRow(ClusterShape shape, int shard) {
        return Fields.of("_id", ShardDocuments.firstId(shard), "shard", ClusterShape.nameOf(shard))
                .append("uuid", new BsonBinary(shape.collection().uuid()))
                .append("lastmod", new BsonTimestamp(1, shard))
                .append("min", Fields.of("_id", boundBefore(shape, shard)))
                .append("max", Fields.of("_id", boundBefore(shape, shard + 1)));
    }

    private static BsonValue boundBefore(ClusterShape shape, int shard) {
        if (shard == 0 || shard == shape.shards()) {
            return shard == 0 ? new BsonMinKey() : new BsonMaxKey();
        }
        return shape.hashed() ? new BsonInt64(shape.firstHash(shard)) : ShardDocuments.firstId(shard);
    }

    private static <T> Stream<T> each(ClusterShape shape, IntFunction<T> ofShard) {
        return IntStream.range(0, shape.shards()).mapToObj(ofShard);
    }
}
