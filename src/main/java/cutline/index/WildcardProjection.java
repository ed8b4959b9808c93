package cutline.index;

import com.google.common.base.Splitter;
import cutline.base.Lossless;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** Cuts a document down to what a wildcard index covers. The server does too, so a parent that is left empty has a key. */
final class WildcardProjection {
    static final String OPTION = "wildcardProjection";
    private static final String ID = "_id";

    private final Step root = new Step("");
    private final boolean keepsNamed;

    /** A named path ends at a step that has no next ones. */
    private static final class Step {
        private final byte[] name;
        private final Map<String, Step> next = new LinkedHashMap<>();

        Step(String name) {
            this.name = Lossless.bytes(name);
        }

        @Nullable
        Step to(Field field) {
            for (Step each : next.values()) {
                if (field.isNamed(each.name)) {
                    return each;
                }
            }
            return null;
        }
    }

    /** @param wildcard the index's own path, which ends in {@code $**} */
    WildcardProjection(String wildcard, BsonDocument spec) {
        Map<String, Boolean> kept = new HashMap<>();
        if (wildcard.equals(IndexSpec.ANY_PATH)) {
            flatten("", spec.getDocument(OPTION, new BsonDocument()), kept);
        } else {
            kept.put(wildcard.substring(0, wildcard.lastIndexOf('.')), true);
        }
        if (kept.keySet().stream().anyMatch(path -> path.startsWith(ID + "."))) {
            throw new NotWritable("it is a wildcard index that names a part of _id");
        }
        boolean keepsId = kept.getOrDefault(ID, false);
        kept.remove(ID);
        keepsNamed = kept.isEmpty() ? keepsId : kept.containsValue(true);
        if (keepsId == keepsNamed) {
            kept.put(ID, keepsId);
        }
        for (String path : kept.keySet()) {
            Step step = root;
            for (String name : Splitter.on('.').split(path)) {
                step = step.next.computeIfAbsent(name, Step::new);
            }
        }
    }

    /** The elements of an array keep their old names. */
    void apply(RawDocument document, BsonOutput out) {
        copyFields(document, root, out);
    }

    private void copyFields(RawDocument document, Step step, BsonOutput out) {
        int start = out.startDocument();
        Set<Step> met = new HashSet<>();
        for (Field field : document) {
            Step named = step.to(field);
            if (named != null && !met.add(named)) {
                throw new NotWritable("two fields of one name");
            }
            if (named != null && !named.next.isEmpty()) {
                copyPartOf(field, false, named, out);
            } else if ((named != null) == keepsNamed) {
                out.put(field.bytes(), field.start(), field.end());
            }
        }
        out.endDocument(start);
    }

    private void copyPartOf(Field field, boolean isElement, Step step, BsonOutput out) {
        if (field.type() == BsonType.DOCUMENT) {
            out.put(field.bytes(), field.start(), field.valueStart());
            copyFields(field.document(), step, out);
        } else if (field.type() == BsonType.ARRAY && !isElement) {
            out.put(field.bytes(), field.start(), field.valueStart());
            int start = out.startDocument();
            field.document().forEach(element -> copyPartOf(element, true, step, out));
            out.endDocument(start);
        } else if (!keepsNamed) {
            out.put(field.bytes(), field.start(), field.end());
        }
    }

    private static void flatten(String prefix, BsonDocument projection, Map<String, Boolean> kept) {
        projection.forEach((name, value) -> {
            if (value.isDocument()) {
                flatten(prefix + name + ".", value.asDocument(), kept);
            } else if (value.isBoolean() || value.isNumber()) {
                kept.put(prefix + name, Fields.flag(projection, name, false));
            } else {
                throw new NotWritable("its projection has a value that is neither true nor false");
            }
        });
    }
}
