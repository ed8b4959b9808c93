package cutline.checker.record;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Documents by key. {@code twice} lists the keys that were found more than once. */
public record State(Map<Key, Seen> documents, List<Key> twice) {
    public Seen at(Key key) {
        return documents.getOrDefault(key, Seen.ABSENT);
    }

    public State only(Predicate<Key> wanted) {
        return new State(
                Maps.filterKeys(documents, wanted::test),
                twice.stream().filter(wanted).toList());
    }

    public List<String> differencesTo(State actual) {
        return Sets.union(documents.keySet(), actual.documents.keySet()).stream()
                .filter(key -> !at(key).equals(actual.at(key)) || twice.contains(key) != actual.twice.contains(key))
                .map(key -> key + " should be " + at(key) + " but is " + actual.at(key)
                        + (actual.twice.contains(key) ? ", twice" : ""))
                .toList();
    }

    @Override
    public String toString() {
        return documents.size() + " documents";
    }
}
