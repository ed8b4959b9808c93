package cutline.search;

import com.google.common.collect.Sets;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** The paths in which two versions of a document differ, as a summary has them: with their ancestors, and no deeper than an array. */
final class ChangedPaths {
    private ChangedPaths() {}

    static void between(byte[] before, byte[] after, Consumer<String> out) {
        compare("", RawDocument.of(before), RawDocument.of(after), out);
    }

    private static void compare(String parent, RawDocument before, RawDocument after, Consumer<String> out) {
        Iterator<Field> olds = before.iterator();
        Iterator<Field> news = after.iterator();
        Map<String, Field> left = new LinkedHashMap<>();
        Map<String, Field> came = new LinkedHashMap<>();
        // Nearly all fields stay in their places, and are passed over with no name decoded.
        while (olds.hasNext() || news.hasNext()) {
            Field old = olds.hasNext() ? olds.next() : null;
            Field now = news.hasNext() ? news.next() : null;
            if (!isSame(old, now)) {
                Stream.ofNullable(old).forEach(field -> left.put(field.name(), field));
                Stream.ofNullable(now).forEach(field -> came.put(field.name(), field));
            }
        }
        for (String name : Sets.union(left.keySet(), came.keySet())) {
            Field old = left.get(name);
            Field now = came.get(name);
            if (!isSame(old, now)) {
                out.accept(parent + name);
                if (old != null && now != null && old.type() == BsonType.DOCUMENT && now.type() == BsonType.DOCUMENT) {
                    compare(parent + name + ".", old.document(), now.document(), out);
                }
            }
        }
    }

    private static boolean isSame(@Nullable Field one, @Nullable Field other) {
        return one != null
                && other != null
                && Arrays.equals(one.bytes(), one.start(), one.end(), other.bytes(), other.start(), other.end());
    }
}
