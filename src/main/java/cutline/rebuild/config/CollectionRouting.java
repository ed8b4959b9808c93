package cutline.rebuild.config;

import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.past.ChunkTable;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/**
 * What the config group said of one collection at some time, as the store or a shard's cache has it.
 *
 * @param entry its document in {@code config.collections}
 * @param version the highest {@code lastmod} of its chunks
 * @param chunks its documents in {@code config.chunks}. Only the newest routing's are ever fetched
 */
record CollectionRouting(BsonDocument entry, BsonTimestamp version, Supplier<List<BsonDocument>> chunks) {
    /** Those of a cache's fields that {@code config.collections} has under the same name. */
    static final List<String> CACHED_FIELDS = List.of(
            "_id", "timestamp", "uuid", "key", "defaultCollation", "unique", "timeseriesFields", "unsplittable");

    static final Comparator<CollectionRouting> OLDEST_FIRST =
            Comparator.comparing(CollectionRouting::generation).thenComparing(CollectionRouting::version);

    static CollectionRouting of(BsonDocument entry, List<BsonDocument> chunks) {
        BsonTimestamp version = chunks.stream()
                .map(chunk -> chunk.getTimestamp("lastmod"))
                .max(Comparator.naturalOrder())
                .orElseGet(BsonTimestamp::new);
        return new CollectionRouting(entry, version, () -> chunks);
    }

    /** Empty unless {@code chunks} cover every key once. */
    static Optional<ChunkTable> tableOf(List<BsonDocument> chunks) {
        ChunkTable.Builder table = new ChunkTable.Builder();
        chunks.forEach(chunk -> table.add(RawDocument.of(chunk)));
        return table.build();
    }

    String namespace() {
        return Fields.text(entry, "_id");
    }

    UUID uuid() {
        return entry.getBinary("uuid").asUuid();
    }

    /** True of a collection that has routing only because it was moved. Routers take it to have one range. */
    boolean isUnsharded() {
        return Fields.flag(entry, "unsplittable", false);
    }

    /** A rename or a new shard key starts another, and so does sharding one that was moved. */
    BsonTimestamp generation() {
        return entry.getTimestamp("timestamp");
    }
}
