package cutline.restore.rewind;

import com.google.common.collect.Maps;
import cutline.bson.Fields;
import cutline.diff.CollectionPair;
import cutline.fold.CatalogEntry;
import cutline.past.CollectionAt;
import cutline.restore.schema.Indexes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.BsonDocument;

/**
 * How one shard's indexes of a collection differ from those it had. Expiry times are settled elsewhere.
 *
 * @param surplus names of indexes to drop
 * @param missing what to build
 * @param toggled whether each of these, by name, must be hidden
 * @param redefined names that now stand for another index
 */
public record IndexChanges(
        List<String> surplus, List<BsonDocument> missing, Map<String, Boolean> toggled, List<String> redefined) {
    private static final String HIDDEN = "hidden";

    public static IndexChanges of(CollectionPair collection, String shard) {
        return between(
                collection.then(),
                collection.present().definitionOn(shard, collection.uuid()).orElseThrow());
    }

    private static IndexChanges between(CollectionAt wanted, CatalogEntry present) {
        Map<String, BsonDocument> unmatched = new HashMap<>();
        present.indexes().forEach(spec -> unmatched.put(CatalogEntry.indexName(spec), spec));
        unmatched.remove(CatalogEntry.ID_INDEX);
        IndexChanges changes =
                new IndexChanges(new ArrayList<>(), new ArrayList<>(), new HashMap<>(), new ArrayList<>());
        for (BsonDocument spec : Indexes.specsOf(wanted)) {
            String name = CatalogEntry.indexName(spec);
            BsonDocument namesake = unmatched.remove(name);
            if (namesake == null) {
                changes.missing.add(spec);
            } else if (!Indexes.isSame(visible(spec), visible(namesake))) {
                changes.redefined.add(name);
            } else if (isHidden(spec) != isHidden(namesake)) {
                changes.toggled.put(name, isHidden(spec));
            }
        }
        changes.surplus.addAll(unmatched.keySet());
        return changes;
    }

    Set<String> toHide() {
        return Maps.filterValues(toggled, hidden -> hidden).keySet();
    }

    Set<String> toUnhide() {
        return Maps.filterValues(toggled, hidden -> !hidden).keySet();
    }

    public boolean isEmpty() {
        return surplus.isEmpty() && missing.isEmpty() && toggled.isEmpty() && redefined.isEmpty();
    }

    private static boolean isHidden(BsonDocument spec) {
        return Fields.flag(spec, HIDDEN, false);
    }

    private static BsonDocument visible(BsonDocument spec) {
        BsonDocument copy = spec.clone();
        copy.remove(HIDDEN);
        return copy;
    }
}
