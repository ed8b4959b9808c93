package cutline.lab.judge;

import com.google.common.base.Ascii;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import cutline.lab.judge.Contents.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.RawBsonDocument;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;

/** Puts the differences between two snapshots into words. */
final class Differences {
    private static final int MOST_DOCUMENTS_NAMED = 5;
    private static final int MOST_CHARS_SHOWN = 2_000;
    private static final JsonWriterSettings EXACT =
            JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

    private Differences() {}

    static List<String> between(Snapshot expected, Snapshot actual) {
        List<String> differences = new ArrayList<>();
        for (String namespace : new TreeSet<>(
                Sets.union(expected.namespaces().keySet(), actual.namespaces().keySet()))) {
            Contents wanted = expected.namespaces().get(namespace);
            Contents found = actual.namespaces().get(namespace);
            if (wanted == null) {
                differences.add(namespace + ": should not exist");
            } else if (found == null) {
                differences.add(namespace + ": is missing");
            } else {
                facts(wanted, found).forEach(text -> differences.add(namespace + ": " + text));
                documents(wanted, found).forEach(text -> differences.add(namespace + ": " + text));
            }
        }
        return differences;
    }

    private static List<String> facts(Contents wanted, Contents found) {
        MapDifference<String, String> facts = Maps.difference(wanted.facts(), found.facts());
        List<String> texts = new ArrayList<>();
        Maps.filterKeys(facts.entriesOnlyOnLeft(), name -> !name.equals(Snapshot.IDLE_BAN))
                .forEach((name, value) -> texts.add(name + " is missing: " + value));
        facts.entriesOnlyOnRight().forEach((name, value) -> texts.add(name + " should not exist: " + value));
        facts.entriesDiffering()
                .forEach((name, values) ->
                        texts.add(name + " should be " + values.leftValue() + " but is " + values.rightValue()));
        return texts;
    }

    private static List<String> documents(Contents wanted, Contents found) {
        if (wanted.count() == found.count() && wanted.digest().equals(found.digest())) {
            return wanted.order().equals(found.order()) ? List.of() : List.of("the documents are in another order");
        }
        List<String> texts = new ArrayList<>();
        texts.add("the documents differ (%,d expected, %,d found)".formatted(wanted.count(), found.count()));
        if (wanted.witnesses().size() == wanted.count() && found.witnesses().size() == found.count()) {
            Map<String, String> lost = unmatched(wanted, found);
            Map<String, String> gained = unmatched(found, wanted);
            Sets.union(lost.keySet(), gained.keySet()).stream()
                    .limit(MOST_DOCUMENTS_NAMED)
                    .forEach(id -> texts.add("%s should be %s but is %s"
                            .formatted(id, lost.getOrDefault(id, "absent"), gained.getOrDefault(id, "absent"))));
        }
        return texts;
    }

    /** The documents that only {@code these} has, by {@code _id}. */
    private static Map<String, String> unmatched(Contents these, Contents others) {
        Set<Long> matched = others.witnesses().stream().map(Witness::hash).collect(Collectors.toSet());
        Map<String, String> byId = new TreeMap<>();
        for (Witness witness : these.witnesses()) {
            if (!matched.contains(witness.hash())) {
                RawBsonDocument evidence = new RawBsonDocument(witness.evidence());
                String shown = evidence.size() == 1
                        ? "bytes with hash %016x".formatted(witness.hash())
                        : Ascii.truncate(evidence.toJson(EXACT), MOST_CHARS_SHOWN, "...");
                byId.put(new BsonDocument("_id", evidence.get("_id", BsonNull.VALUE)).toJson(), shown);
            }
        }
        return byId;
    }
}
