package cutline.standby.mirror;

import cutline.bson.Fields;
import cutline.bson.SortKey;
import cutline.mongo.Endpoint;
import cutline.run.Key;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import org.bson.BsonDocument;

/** Reads a copy's documents by id, in bounded memory however large they turn out to be. */
record CopyReader(Endpoint primary, MirrorCopy copy) {
    private static final int SMALL_BYTES = 16 << 10;
    private static final int SMALL_IN_A_REPLY = 251;

    /** An agent's heap has room for one of the largest documents at a time. */
    private static final Semaphore ONE_LARGE_DOCUMENT = new Semaphore(1);

    /** Visits those of {@code ids} that it holds, and returns the others' keys. Each id is {@code {_id: value}}. */
    Set<Key> visit(Map<Key, byte[]> ids, BiConsumer<Key, byte[]> visitor) {
        Map<Key, byte[]> left = new TreeMap<>(ids);
        find(
                left,
                Fields.of("$expr", Fields.of("$lte", List.of(Fields.of("$bsonSize", "$$ROOT"), SMALL_BYTES))),
                SMALL_IN_A_REPLY,
                visitor);
        if (!left.isEmpty()) {
            ONE_LARGE_DOCUMENT.acquireUninterruptibly();
            try {
                find(left, new BsonDocument(), 1, visitor);
            } finally {
                ONE_LARGE_DOCUMENT.release();
            }
        }
        return left.keySet();
    }

    private void find(Map<Key, byte[]> left, BsonDocument condition, int batchSize, BiConsumer<Key, byte[]> visitor) {
        for (BsonDocument filter : copy.filtersFor(List.copyOf(left.values()))) {
            filter.putAll(condition);
            primary.scan(copy.name().db(), copy.command("find", "filter", filter, "batchSize", batchSize), document -> {
                Key key = Key.of(copy.uuid(), SortKey.ofId(document));
                // Under a collation the server also finds other ids.
                if (left.remove(key) != null) {
                    visitor.accept(key, document);
                }
            });
        }
    }
}
