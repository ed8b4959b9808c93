package cutline.rebuild;

import com.google.common.collect.Maps;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.past.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** A time series' view is a document on its database's primary shard, and must follow what has become of the buckets. */
final class MissedViews {
    private static final String SPAN = "bucketMaxSpanSeconds";

    private final Map<String, Optional<CatalogEntry>> changedSeries = new HashMap<>();
    private final Set<String> newNames;

    /** {@code today} is what {@link MissedDefinitions} has made of {@code stored}. */
    MissedViews(List<CatalogEntry> stored, Map<UUID, CatalogEntry> today) {
        Map<String, CatalogEntry> before = Maps.uniqueIndex(stored, CatalogEntry::namespace);
        for (CatalogEntry entry : stored) {
            Name name = new Name(entry.db(), entry.name());
            if (name.holdsBuckets() && !entry.equals(today.get(entry.uuid()))) {
                changedSeries.put(name.visible().toString(), Optional.ofNullable(today.get(entry.uuid())));
            }
        }
        newNames = today.values().stream()
                .map(CatalogEntry::namespace)
                .filter(name -> !before.containsKey(name))
                .collect(Collectors.toSet());
    }

    /**
     * Empty if it is gone.
     *
     * @param view a document of {@code system.views}
     */
    Optional<BsonDocument> follow(BsonDocument view) {
        String name = Fields.text(view, "_id");
        Optional<CatalogEntry> buckets = changedSeries.get(name);
        if (buckets != null
                && Fields.text(view, "viewOn").equals(Name.parse(name).buckets().collection())) {
            return buckets.map(entry -> withSpan(view, entry.options().getDocument("timeseries")));
        }
        if (newNames.contains(name)) {
            throw Rebuilds.beyondRebuild("the view " + name + " was replaced by a collection in the lost seconds");
        }
        return Optional.of(view);
    }

    /** Queries skip buckets by it, so too short a span hides measurements. */
    private static BsonDocument withSpan(BsonDocument view, BsonDocument series) {
        BsonDocument changed = view.clone();
        BsonValue span = series.getNumber(SPAN);
        changed.getArray("pipeline")
                .getFirst()
                .asDocument()
                .getDocument("$_internalUnpackBucket")
                .put(SPAN, span);
        return changed;
    }
}
