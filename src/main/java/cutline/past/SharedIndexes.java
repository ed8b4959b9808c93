package cutline.past;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.fold.IndexSpecs;
import cutline.past.UnevenIndex.Copy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * One collection's indexes, from those of the shards that own it. Shards finish a change one by one, and it may fail on
 * some, as a unique index does on the shard with duplicates.
 *
 * @param specs each index as far as it holds on all of them
 */
record SharedIndexes(List<BsonDocument> specs, List<UnevenIndex> uneven) {
    private static final String UNIQUE = "unique";
    private static final String PREPARED = "prepareUnique";

    static SharedIndexes of(Map<String, CatalogEntry> byShard) {
        Map<String, List<Copy>> byName = new LinkedHashMap<>();
        byShard.forEach((shard, entry) -> entry.indexes()
                .forEach(spec -> byName.computeIfAbsent(CatalogEntry.indexName(spec), _ -> new ArrayList<>())
                        .add(new Copy(shard, spec))));
        boolean series = byShard.values().stream().anyMatch(CatalogEntry::isTimeSeries);
        SharedIndexes shared = new SharedIndexes(new ArrayList<>(), new ArrayList<>());
        byName.forEach((name, copies) -> {
            List<BsonDocument> specs = Lists.transform(copies, Copy::spec);
            boolean everywhere = copies.size() == byShard.size();
            if (everywhere && agree(specs)) {
                shared.specs.add(IndexSpecs.repaired(specs.getFirst()));
                return;
            }
            Optional<BsonDocument> common = everywhere ? common(specs) : Optional.empty();
            common.ifPresent(shared.specs::add);
            // A time series' TTL index is built last, from one definition for all shards.
            List<Copy> kept = series && specs.stream().allMatch(spec -> spec.containsKey(IndexSpecs.TTL))
                    ? copies.stream()
                            .flatMap(copy -> common.map(spec -> new Copy(copy.shard(), spec)).stream())
                            .toList()
                    : withLongestExpiry(copies);
            boolean asItWas = kept.size() == copies.size()
                    && Streams.zip(kept.stream(), specs.stream(), (copy, spec) -> agree(List.of(copy.spec(), spec)))
                            .allMatch(same -> same);
            shared.uneven.add(new UnevenIndex(name, kept, asItWas));
        });
        return shared;
    }

    /** The one index that can stand for all of {@code copies}, which have one name. */
    static Optional<BsonDocument> common(List<BsonDocument> copies) {
        return agree(copies, UNIQUE, PREPARED, IndexSpecs.TTL, "hidden")
                ? Optional.of(weakest(copies.stream().map(IndexSpecs::repaired).toList()))
                : Optional.empty();
    }

    /** A restore pauses and resumes expiry by an index's name, on all shards alike. */
    private static List<Copy> withLongestExpiry(List<Copy> copies) {
        List<Copy> repaired = copies.stream()
                .map(copy -> new Copy(copy.shard(), IndexSpecs.repaired(copy.spec())))
                .toList();
        BsonValue longest = longestLived(Lists.transform(repaired, Copy::spec)).get(IndexSpecs.TTL);
        repaired.forEach(copy -> copy.spec().compute(IndexSpecs.TTL, (_, _) -> longest));
        return repaired;
    }

    private static BsonDocument longestLived(List<BsonDocument> copies) {
        return copies.stream()
                .max(Comparator.comparingLong(copy -> copy.containsKey(IndexSpecs.TTL)
                        ? copy.getNumber(IndexSpecs.TTL).longValue()
                        : Long.MAX_VALUE))
                .orElseThrow();
    }

    private static boolean agree(List<BsonDocument> copies, String... ignored) {
        return copies.stream().skip(1).allMatch(copy -> Definitions.sameIndex(copies.getFirst(), copy, ignored));
    }

    /** It refuses and expires no document that any shard kept. */
    private static BsonDocument weakest(List<BsonDocument> copies) {
        BsonDocument spec = longestLived(copies);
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
