package cutline.filebuild;

import cutline.index.IndexEntries;
import cutline.index.KeyServer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/**
 * The documents of one collection in which some thread first met a multikey path. The paths follow from them alone. Of large
 * documents it keeps only the paths, so an index with one that no small document shows is left to the server.
 */
final class MultikeyWitnesses {
    /** The witnesses of all collections are in memory at once, and travel through the control tables. */
    static final int LARGEST_BYTES = 64 << 10;

    private final Set<String> arraysInLarge = new TreeSet<>();
    private final List<BsonDocument> specs;
    private final KeyServer server;
    private List<byte[]> documents = new ArrayList<>();

    record Multikey(boolean isSet, BsonDocument paths) {}

    /** @param documents between them they make {@code indexes} what they are */
    record Proof(List<BsonBinary> documents, List<Multikey> indexes) {}

    MultikeyWitnesses(List<BsonDocument> specs, KeyServer server) {
        this.specs = specs;
        this.server = server;
    }

    /** Every thread finds its own, so those that add nothing are dropped at once. */
    synchronized void add(byte[] document) {
        documents.add(document);
        documents.sort(Comparator.comparingInt(each -> each.length));
        IndexEntries entries = entriesOf(specs);
        documents = needed(entries);
        // A server may refuse what it answered before. That index has lost its witnesses, and none can make up for it.
        IntStream.range(0, specs.size())
                .filter(index -> entries.givenUp(index).isPresent())
                .forEach(index -> arraysInLarge.add(index + " lost"));
    }

    synchronized List<BsonBinary> fewest() {
        return documents.stream().map(BsonBinary::new).toList();
    }

    /** {@code large} has been given documents that are too large to be witnesses. */
    synchronized void addArraysOf(IndexEntries large) {
        IntStream.range(0, specs.size()).forEach(index -> arraysInLarge.addAll(arrays(large, index)));
    }

    synchronized void addArraysInLarge(List<String> saved) {
        arraysInLarge.addAll(saved);
    }

    synchronized List<String> arraysInLarge() {
        return List.copyOf(arraysInLarge);
    }

    /** The indexes that have an array for which there is no witness. */
    synchronized List<Integer> unproven() {
        IndexEntries witnessed = entriesOf(specs);
        needed(witnessed);
        return IntStream.range(0, specs.size())
                .filter(index -> witnessed.givenUp(index).isPresent()
                        || !arrays(witnessed, index)
                                .containsAll(arraysInLarge.stream()
                                        .filter(array -> array.startsWith(index + " "))
                                        .toList()))
                .boxed()
                .toList();
    }

    /** For those indexes alone. */
    synchronized Proof prove(List<Integer> indexes) {
        IndexEntries entries = entriesOf(indexes.stream().map(specs::get).toList());
        List<byte[]> needed = needed(entries);
        if (IntStream.range(0, indexes.size())
                .anyMatch(index -> entries.givenUp(index).isPresent())) {
            throw new IllegalStateException("a server no longer lists the keys of a witness");
        }
        return new Proof(
                needed.stream().map(BsonBinary::new).toList(),
                IntStream.range(0, indexes.size())
                        .mapToObj(index -> new Multikey(entries.isMultikey(index), entries.multikeyPaths(index)))
                        .toList());
    }

    private List<byte[]> needed(IndexEntries entries) {
        List<byte[]> needed = new ArrayList<>();
        entries.askAhead(documents);
        for (byte[] document : documents) {
            if (entries.add(document, 0, 1)) {
                needed.add(document);
            }
        }
        return needed;
    }

    /** Each as the index's number, the path, and the step of the path at which there was an array. Some indexes have only a flag. */
    private static List<String> arrays(IndexEntries entries, int index) {
        List<String> arrays = new ArrayList<>();
        if (entries.isMultikey(index)) {
            arrays.add(index + " multikey");
        }
        entries.multikeyPaths(index).forEach((path, steps) -> {
            byte[] flags = steps.asBinary().getData();
            IntStream.range(0, flags.length)
                    .filter(step -> flags[step] != 0)
                    .forEach(step -> arrays.add(index + " " + path + " " + step));
        });
        return arrays;
    }

    private IndexEntries entriesOf(List<BsonDocument> some) {
        return new IndexEntries(some, server, (_, _) -> {});
    }
}
