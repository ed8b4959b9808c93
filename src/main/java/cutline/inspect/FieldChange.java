package cutline.inspect;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** One difference between two versions of a document. A side is null where the field was absent. */
public record FieldChange(
        String path, @Nullable BsonValue before, @Nullable BsonValue after) {
    /** The deepest fields that differ. Empty if only the order of fields did. */
    public static List<FieldChange> between(BsonDocument before, BsonDocument after) {
        List<FieldChange> changes = new ArrayList<>();
        compareFields("", before, after, changes);
        return changes;
    }

    private static void compareFields(String prefix, BsonDocument before, BsonDocument after, List<FieldChange> out) {
        for (String name : Sets.union(before.keySet(), after.keySet())) {
            compare(prefix + name, before.get(name), after.get(name), out);
        }
    }

    private static void compare(
            String path, @Nullable BsonValue before, @Nullable BsonValue after, List<FieldChange> out) {
        if (before instanceof BsonDocument old && after instanceof BsonDocument now) {
            compareFields(path + ".", old, now, out);
        } else if (before instanceof BsonArray old && after instanceof BsonArray now) {
            for (int i = 0; i < Math.max(old.size(), now.size()); i++) {
                compare(path + "." + i, i < old.size() ? old.get(i) : null, i < now.size() ? now.get(i) : null, out);
            }
        } else if (before == null || !before.equals(after)) {
            out.add(new FieldChange(path, before, after));
        }
    }
}
