package cutline.restore.rewind;

import com.google.common.collect.RangeSet;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.CollectionAt.Sharding;
import cutline.past.Ownership;
import cutline.run.Key;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What one shard owns now of a kept collection.
 *
 * @param donors the other shards that owned some of {@code ranges} at the time restored
 * @param ownsNow tests a document
 * @param ownedThen tests a document
 */
record Share(
        Kept collection,
        RangeSet<Key> ranges,
        List<Part> donors,
        Predicate<byte[]> ownsNow,
        Predicate<byte[]> ownedThen) {
    static Share of(Kept collection, String shard) {
        RangeSet<Key> ranges = Ranges.of(collection.now()).of(shard);
        Set<String> formerOwners = Ranges.of(collection.then()).ownersOf(ranges);
        List<Part> donors = collection.then().parts().stream()
                .filter(part -> !part.shard().equals(shard) && formerOwners.contains(part.shard()))
                .toList();
        return new Share(collection, ranges, donors, owner(collection.now(), shard), owner(collection.then(), shard));
    }

    private static Predicate<byte[]> owner(CollectionAt collection, String shard) {
        Sharding sharding = collection.sharding();
        if (sharding == null) {
            return _ -> true;
        }
        Ownership ownership = new Ownership(sharding);
        return document -> ownership.shardOf(document).equals(shard);
    }
}
