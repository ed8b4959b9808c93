package cutline.diff;

import com.google.common.collect.SetMultimap;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.CollectionAt.Sharding;
import cutline.past.Ownership;
import java.util.List;
import java.util.function.Predicate;

/**
 * What one shard owns now of a kept collection.
 *
 * @param donors the other shards that owned some of that at the time restored
 * @param ownsNow tests a document
 * @param ownedThen tests a document
 */
record OwnedRanges(
        CollectionPair collection, List<Part> donors, Predicate<byte[]> ownsNow, Predicate<byte[]> ownedThen) {
    static OwnedRanges of(CollectionPair collection, String shard) {
        SetMultimap<String, String> moves = collection.then().movesTo(collection.now());
        List<Part> donors = collection.then().parts().stream()
                .filter(part -> moves.containsEntry(part.shard(), shard))
                .toList();
        return new OwnedRanges(collection, donors, owner(collection.now(), shard), owner(collection.then(), shard));
    }

    /** Whether any of it may have been on {@code other} since the time restored, if only on its way. */
    boolean mayHaveComeFrom(String other) {
        Sharding then = collection.then().sharding();
        Sharding now = collection.now().sharding();
        return then == null
                || now == null
                || donors.stream().anyMatch(donor -> donor.shard().equals(other))
                || now.chunks().mayHaveLostChunks(other, then.chunks());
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
