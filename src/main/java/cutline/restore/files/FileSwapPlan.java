package cutline.restore.files;

import cutline.base.ClusterTime;
import cutline.past.Name;
import cutline.restore.fence.Tripwire;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;

/**
 * What a member's data folder must show before built files may go into it. It is written once for each group.
 *
 * @param digest of the only build that may be adopted
 * @param tripwireAt when the tripwire was inserted; all of {@code collections} were ready by then
 * @param collections those of the build that are adopted, the tripwire too
 */
public record FileSwapPlan(String operation, String digest, ClusterTime tripwireAt, List<Destination> collections) {
    /**
     * A collection whose files are replaced.
     *
     * @param built its name in the build
     * @param options as {@code listCollections} showed them on this group
     * @param indexes as {@code listIndexes} showed them on this group; the build has each, and may have more
     */
    public record Destination(String built, Name name, UUID uuid, BsonDocument options, List<BsonDocument> indexes) {}

    /** For a group that gives up before it has a plan. No files match it, and the members stop building. */
    static FileSwapPlan none(String operation) {
        return new FileSwapPlan(operation, "", ClusterTime.MIN, List.of());
    }

    public Destination tripwire() {
        Name name = Tripwire.name(operation);
        return collections.stream()
                .filter(collection -> collection.name().equals(name))
                .findAny()
                .orElseThrow();
    }
}
