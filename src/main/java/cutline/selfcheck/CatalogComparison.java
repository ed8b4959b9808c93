package cutline.selfcheck;

import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.past.Comparables;
import cutline.past.GroupAt;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Compares one group's folded catalog with its server's, at the same time: which collections there are, and their names,
 * options and indexes. What was changed on members while they ran on their own is in no log, and shows only here.
 */
public final class CatalogComparison {
    private final GroupAt stored;
    private final Set<UUID> listed = new HashSet<>();
    private final Map<UUID, Difference> differences = new HashMap<>();

    /** @param scopes the names, on either side, that a withdrawal must have */
    public record Difference(String sentence, List<String> scopes) {}

    public CatalogComparison(GroupAt stored) {
        this.stored = stored;
    }

    /** Takes one collection that {@link MemberSnapshot#listCatalog} gave. */
    public void add(BsonDocument listing) {
        entryIn(listing).ifPresent(this::compare);
    }

    /** Empty for a member's own tables, which have no UUID. */
    public static Optional<CatalogEntry> entryIn(BsonDocument listing) {
        return Optional.of(listing)
                .filter(each -> each.getDocument("md").getDocument("options").containsKey("uuid"))
                .map(CatalogEntry::fromListCatalog);
    }

    void compare(CatalogEntry live) {
        if (Comparables.isRestored(live)) {
            listed.add(live.uuid());
            stored.collection(live.uuid())
                    .map(folded -> difference(live, folded))
                    .orElse(Optional.of("is not in the store"))
                    .ifPresent(how -> note(live, how));
        }
    }

    /** Each collection that differs. Ask once all have been added. */
    public Map<UUID, Difference> differences() {
        stored.catalog().stream()
                .filter(folded -> Comparables.isRestored(folded) && !listed.contains(folded.uuid()))
                .forEach(folded -> note(folded, "is only in the store"));
        return differences;
    }

    private void note(CatalogEntry collection, String how) {
        List<String> scopes = Stream.concat(Stream.of(collection), stored.collection(collection.uuid()).stream())
                .flatMap(side -> Stream.ofNullable(ClusterCheck.scopeOf(side)))
                .toList();
        differences.put(collection.uuid(), new Difference(collection.namespace() + " " + how, scopes));
    }

    private static Optional<String> difference(CatalogEntry live, CatalogEntry folded) {
        // Nearly all are the same to the byte, which is far cheaper to see.
        if (Arrays.equals(live.toBytes(), folded.toBytes())) {
            return Optional.empty();
        }
        if (!live.namespace().equals(folded.namespace())) {
            return Optional.of("is stored as " + folded.namespace());
        }
        return Definitions.differentOption(
                        (folded.isExcluded() ? live.markedExcluded() : live).options(), folded.options())
                .map(option -> "differs from the store in its option " + option)
                .or(() -> Definitions.differentIndex(live.indexes(), folded.indexes())
                        .map(index -> "differs from the store in its index " + index));
    }
}
