package cutline.diff;

import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import java.util.List;
import java.util.UUID;

/** One collection at an earlier time and now, under the same UUID. */
public record CollectionPair(Name wantedName, CollectionAt then, CollectionAt now, ClusterAt present) {
    public UUID uuid() {
        return now.uuid();
    }

    /** The name that it has now. */
    public Name name() {
        return new Name(now.db(), now.name());
    }

    public boolean isRenamed() {
        return !name().equals(wantedName);
    }

    /** Those that own a part of it now. */
    public List<String> shards() {
        return now.parts().stream().map(CollectionAt.Part::shard).toList();
    }

    /** Whether one document can stand in the way of another with a different key. */
    public boolean hasRivalValues() {
        return hasCollation()
                || then.indexes().stream()
                        .anyMatch(spec -> spec.containsKey("unique") || spec.containsKey("prepareUnique"));
    }

    /**
     * A capped collection's order counts, and a transaction cannot write to it. An index that is only becoming unique
     * refuses the duplicates that it already held.
     */
    public boolean takesDocumentsBack() {
        return !now.isCapped() && then.indexes().stream().noneMatch(spec -> spec.containsKey("prepareUnique"));
    }

    /** Whether it can still be rewound after one of its ranges has moved between shards whose logs are whole. */
    public boolean followsMoves() {
        return !hasCollation() && takesDocumentsBack();
    }

    /** Under a collation an id can find another document, and the server keeps its own rules for updating buckets. */
    public boolean takesReplacements() {
        return !hasCollation() && !now.isTimeSeries();
    }

    public boolean hasCollation() {
        return now.options().containsKey("collation");
    }

    public boolean isClustered() {
        return now.options().containsKey("clusteredIndex");
    }
}
