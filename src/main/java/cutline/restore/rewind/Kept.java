package cutline.restore.rewind;

import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.restore.plan.Name;
import cutline.restore.plan.Planned;
import java.util.List;
import java.util.UUID;

/** A collection that has lasted since the time restored, and is rewound where it is. */
public record Kept(Planned wanted, CollectionAt now, ClusterAt present) {
    public UUID uuid() {
        return now.uuid();
    }

    /** The name that it has now. */
    public Name name() {
        return new Name(now.db(), now.name());
    }

    public boolean isRenamed() {
        return !name().equals(wanted.name());
    }

    /** Those that own a part of it now. */
    public List<String> shards() {
        return now.parts().stream().map(CollectionAt.Part::shard).toList();
    }

    public IndexChanges indexChanges(String shard) {
        return IndexChanges.between(
                then(), present.group(shard).collection(uuid()).orElseThrow());
    }

    CollectionAt then() {
        return wanted.source();
    }

    /** Whether one document can stand in the way of another with a different key. */
    boolean hasRivalValues() {
        return hasCollation()
                || then().indexes().stream()
                        .anyMatch(spec -> spec.containsKey("unique") || spec.containsKey("prepareUnique"));
    }

    /**
     * A capped collection's order counts, and a transaction cannot write to it. An index that is only becoming unique
     * refuses the duplicates that it already held.
     */
    public boolean takesDocumentsBack() {
        return !now.isCapped() && then().indexes().stream().noneMatch(spec -> spec.containsKey("prepareUnique"));
    }

    /** Whether it can still be rewound after one of its ranges has moved between shards whose logs are whole. */
    boolean followsMoves() {
        return !hasCollation() && takesDocumentsBack();
    }

    /** Under a collation an id can find another document, and the server keeps its own rules for updating buckets. */
    boolean takesReplacements() {
        return !hasCollation() && !now.isTimeSeries();
    }

    boolean hasCollation() {
        return now.options().containsKey("collation");
    }

    boolean isClustered() {
        return now.options().containsKey("clusteredIndex");
    }
}
