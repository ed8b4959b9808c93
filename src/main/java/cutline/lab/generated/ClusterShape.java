package cutline.lab.generated;

import cutline.archive.Group;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * What a {@link GeneratedCluster} holds: one sharded collection, with one range on each shard.
 *
 * @param documents in the base of the largest shard
 * @param uneven whether the shards' sizes fall evenly from the first to a quarter of it
 * @param hashed whether the shard key is the hash of {@code _id}, which takes a fourth index
 */
public record ClusterShape(int shards, int documents, int layers, Contents contents, boolean uneven, boolean hashed) {
    /** Also in {@code scripts/fleet}, which finds a shard's store host by it. */
    private static final int FIRST_GROUP = 0xabc000;

    private static final String UNDER_ZSTD = "{storageEngine: {wiredTiger: {configString: 'block_compressor=zstd'}}}";

    public enum Contents {
        /** The load generator's shipments of 1 KB, which compress to a little under half. */
        USUAL,
        /** Shipments of 1 KB with a list of scans for their notes, which compress to a quarter. */
        COMPRESSIBLE,
        /** Few fields with little chance in them, under zstd and with two indexes, so that a full shard's count fits one machine. */
        SMALL
    }

    /** The size of a document in the base, near enough. */
    public static int documentBytes(Contents contents) {
        return contents == Contents.SMALL ? 138 : 980;
    }

    public int documentsOf(int shard) {
        return uneven && shards > 1 ? (int) Math.ceil(documents * (1 - 0.75 * shard / (shards - 1))) : documents;
    }

    public CatalogEntry collection() {
        CatalogEntry plain = GeneratedStore.COLLECTION;
        List<BsonDocument> more =
                hashed ? List.of(Fields.of("v", 2, "key", shardKey(), "name", "_id_hashed")) : List.of();
        boolean isSmall = contents == Contents.SMALL;
        List<BsonDocument> usual = isSmall ? plain.indexes().subList(0, 2) : plain.indexes();
        return new CatalogEntry(
                plain.db(),
                plain.name(),
                plain.uuid(),
                isSmall ? BsonDocument.parse(UNDER_ZSTD) : plain.options(),
                Stream.concat(usual.stream(), more.stream()).toList());
    }

    BsonDocument shardKey() {
        return Fields.of("_id", hashed ? "hashed" : 1);
    }

    /** The lowest hash that the shard owns. */
    long firstHash(int shard) {
        return Long.MIN_VALUE + shard * Long.divideUnsigned(-1, shards);
    }

    public static String nameOf(int shard) {
        return "shard" + shard;
    }

    static Group groupOf(int shard) {
        return new Group("%024x".formatted(FIRST_GROUP + shard), nameOf(shard), nameOf(shard), Group.Role.SHARD);
    }
}
