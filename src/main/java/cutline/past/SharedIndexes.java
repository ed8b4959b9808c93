package cutline.past;

import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.fold.IndexSpecs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;

/**
 * One collection's indexes, from those of the shards that own it. Shards finish a change one by one, and it may fail on
 * some, as a unique index does on the shard with duplicates. So an index counts only as far as it holds on all of them.
 *
 * @param uneven names of the indexes that were not the same on every shard
 */
record SharedIndexes(List<BsonDocument> specs, List<String> uneven) {
    private static final String UNIQUE = "unique";
    private static final String PREPARED = "prepareUnique";

    static SharedIndexes of(List<CatalogEntry> shards) {
        Map<String, List<BsonDocument>> byName = new LinkedHashMap<>();
        shards.forEach(shard -> shard.indexes()
                .forEach(spec -> byName.computeIfAbsent(CatalogEntry.indexName(spec), _ -> new ArrayList<>())
                        .add(spec)));
        SharedIndexes shared = new SharedIndexes(new ArrayList<>(), new ArrayList<>());
        byName.forEach((name, copies) -> {
            boolean everywhere = copies.size() == shards.size();
            if (everywhere && agree(copies)) {
                shared.specs.add(IndexSpecs.repaired(copies.getFirst()));
                return;
            }
            shared.uneven.add(name);
            if (everywhere && agree(copies, UNIQUE, PREPARED, IndexSpecs.TTL, "hidden")) {
                shared.specs.add(
                        weakest(copies.stream().map(IndexSpecs::repaired).toList()));
            }
        });
        return shared;
    }

    private static boolean agree(List<BsonDocument> copies, String... ignored) {
        return copies.stream().skip(1).allMatch(copy -> Definitions.sameIndex(copies.getFirst(), copy, ignored));
    }

    /** It refuses and expires no document that any shard kept. */
    private static BsonDocument weakest(List<BsonDocument> copies) {
        BsonDocument spec = copies.stream()
                .max(Comparator.comparingLong(copy -> copy.containsKey(IndexSpecs.TTL)
                        ? copy.getNumber(IndexSpecs.TTL).longValue()
                        : Long.MAX_VALUE))
                .orElseThrow();
        if (copies.stream().allMatch(copy -> IndexSpecs.isOn(copy, UNIQUE))) {
            return spec;
        }
        boolean prepared =
                copies.stream().allMatch(copy -> IndexSpecs.isOn(copy, UNIQUE) || IndexSpecs.isOn(copy, PREPARED));
        spec.remove(UNIQUE);
        spec.remove(PREPARED);
        return prepared ? spec.append(PREPARED, BsonBoolean.TRUE) : spec;
    }
}
