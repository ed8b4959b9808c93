package cutline.index;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.index.IndexSpec.Order;
import cutline.index.IndexSpec.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Asks one server which keys it makes of some documents, and compares their bytes with ours. The documents travel in a
 * pipeline, so nothing is stored and no privilege is needed. Thread-safe.
 *
 * <p>A pipeline shows neither type bits, record ids nor descending fields. Each member compares those in its own
 * files. See journal/sample-check.md.
 */
public final class SampleCheck {
    private static final HexFormat HEX = HexFormat.of();

    /** One key's values, as an array, in the server's bytes. */
    private static final BsonDocument KEY_BYTES = BsonDocument.parse(
            "{$_internalKeyStringValue: {input: {$map: {input: {$objectToArray: '$$this'}, in: '$$this.v'}}}}");

    private final Function<BsonDocument, List<byte[]>> server;
    private final Map<BsonDocument, Optional<String>> edgeVerdicts = new ConcurrentHashMap<>();

    /** A document that has keys: its {@code _id}, and those keys' fields. */
    private record Keyed(String id, Set<String> keys) {}

    /** @param server runs an {@code aggregate} command on a mongod, and returns all that its cursor has */
    public SampleCheck(Function<BsonDocument, List<byte[]>> server) {
        this.server = server;
    }

    /**
     * Why the server must build this index, going by edge cases and by {@code sample}.
     *
     * @param spec one that {@link Writable} allows
     * @param sample documents of the collection, of a few megabytes in all
     */
    public Optional<String> whyNot(BsonDocument spec, List<byte[]> sample) {
        IndexSpec parsed = IndexSpec.of(spec);
        if (parsed.kind() != IndexSpec.Kind.ORDINARY) {
            return Optional.empty(); // The build compares text and geo keys, and the witnesses a wildcard's.
        }
        BsonDocument comparable = comparable(spec);
        return onEdges(shapeOf(comparable))
                .or(() -> comparable.containsKey(IndexSpec.FILTER) ? onEdges(comparable) : Optional.empty())
                .or(() -> compare(comparable, trimmed(sample, pathsOf(comparable))));
    }

    /** With no filter and with standard names, so that a thousand indexes need only a few trials of edge cases. */
    private static BsonDocument shapeOf(BsonDocument comparable) {
        Map<String, String> names = new HashMap<>();
        UnaryOperator<String> standard = step -> step.equals("_id") || Ints.tryParse(step) != null
                ? step
                : names.computeIfAbsent(step, _ -> "f" + names.size());
        BsonDocument key = new BsonDocument();
        comparable
                .getDocument("key")
                .forEach((path, kind) -> key.put(
                        Splitter.on('.').splitToStream(path).map(standard).collect(Collectors.joining(".")), kind));
        BsonDocument shape = comparable.clone().append("key", key);
        shape.remove(IndexSpec.FILTER);
        return shape;
    }

    /** Only what decides the keys, and with every field ascending, as the server's expression demands. */
    private static BsonDocument comparable(BsonDocument spec) {
        IndexSpec parsed = IndexSpec.of(spec);
        BsonDocument key = new BsonDocument();
        for (Part part : parsed.parts()) {
            key.putAll(Fields.of(part.path(), part.order() == Order.HASHED ? "hashed" : 1));
        }
        BsonDocument comparable = Fields.of("v", 2, "key", key, "name", parsed.isId() ? "_id_" : "sample");
        if (parsed.isSparse()) {
            comparable.putAll(Fields.of("sparse", true));
        }
        if (parsed.isCollated()) {
            comparable.put(IndexSpec.COLLATION, spec.get(IndexSpec.COLLATION));
        }
        if (parsed.filter() != null) {
            comparable.put(IndexSpec.FILTER, spec.get(IndexSpec.FILTER));
        }
        return comparable;
    }

    private Optional<String> onEdges(BsonDocument spec) {
        return edgeVerdicts.computeIfAbsent(
                spec, _ -> compare(spec, EdgeDocuments.onlyIndexable(spec, EdgeDocuments.at(pathsOf(spec)))));
    }

    /** Without the fields that the index does not read. 8.3 refuses a time series' compressed columns in a pipeline. */
    private static List<byte[]> trimmed(List<byte[]> documents, Set<String> paths) {
        ReadFields read = new ReadFields(Sets.union(paths, Set.of("_id")));
        return documents.stream()
                .map(document -> read.of(RawDocument.of(document)))
                .toList();
    }

    private static Set<String> pathsOf(BsonDocument spec) {
        Set<String> paths = new LinkedHashSet<>(spec.getDocument("key").keySet());
        paths.addAll(ReadFields.pathsIn(spec.getDocument(IndexSpec.FILTER, new BsonDocument())));
        return paths;
    }

    private Optional<String> compare(BsonDocument spec, List<byte[]> documents) {
        List<Keyed> ours = new ArrayList<>();
        Set<String> keys = new TreeSet<>();
        // Less the byte that ends the fields.
        IndexEntries entries = new IndexEntries(
                List.of(spec),
                command -> Optional.of(server.apply(command)),
                (_, entry) -> keys.add(HEX.formatHex(entry.bytes(), 0, entry.fieldsEnd() - 1)));
        entries.askAhead(documents);
        for (byte[] document : documents) {
            entries.add(document, 0, 1);
            if (!keys.isEmpty()) {
                ours.add(new Keyed(id(RawDocument.of(document)), new TreeSet<>(keys)));
                keys.clear();
            }
        }
        if (entries.givenUp(0).isPresent()) {
            return entries.givenUp(0);
        }
        return documents.isEmpty() || theirs(spec, documents).equals(ours)
                ? Optional.empty()
                : Optional.of("in a trial the server made other keys than Cutline would");
    }

    private List<Keyed> theirs(BsonDocument spec, List<byte[]> documents) {
        List<Keyed> theirs = new ArrayList<>();
        for (byte[] bytes : server.apply(command(spec, documents))) {
            RawDocument answer = RawDocument.of(bytes);
            Set<String> keys = new TreeSet<>();
            for (Field key : answer.require("keys").document()) {
                // After a binary's length and subtype, the array has one byte before its values and two after them.
                keys.add(HEX.formatHex(bytes, key.valueStart() + Integer.BYTES + 2, key.end() - 2));
            }
            if (!keys.isEmpty()) {
                theirs.add(new Keyed(id(answer), keys));
            }
        }
        return theirs;
    }

    private static BsonDocument command(BsonDocument spec, List<byte[]> documents) {
        BsonDocument keys = Fields.of("$map", Fields.of("input", KeyQuestion.keysOf(spec), "in", KEY_BYTES));
        BsonDocument command = KeyQuestion.command(
                documents,
                List.of(
                        Fields.of("$match", spec.getDocument(IndexSpec.FILTER, new BsonDocument())),
                        Fields.of("$project", Fields.of("keys", keys))));
        return spec.containsKey(IndexSpec.COLLATION)
                ? command.append(IndexSpec.COLLATION, spec.get(IndexSpec.COLLATION))
                : command;
    }

    private static String id(RawDocument document) {
        Field id = document.find("_id");
        return id == null ? "" : HEX.formatHex(SortKey.of(id));
    }
}
