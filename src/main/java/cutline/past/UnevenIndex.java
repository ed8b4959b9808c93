package cutline.past;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;

/**
 * An index that the shards of one collection did not agree on.
 *
 * @param copies what each shard that had finished one by this name gets back. All have the longest expiry among them
 * @param asItWas false if that, or any other limit on expiry, has changed or left out a copy
 */
public record UnevenIndex(String name, List<Copy> copies, boolean asItWas) {
    public record Copy(String shard, BsonDocument spec) {}

    /** What holds for the documents of all of {@code shards} together. */
    Optional<BsonDocument> heldBy(Set<String> shards) {
        List<BsonDocument> specs = copies.stream()
                .filter(copy -> shards.contains(copy.shard()))
                .map(Copy::spec)
                .toList();
        return specs.size() == shards.size() ? SharedIndexes.common(specs) : Optional.empty();
    }
}
