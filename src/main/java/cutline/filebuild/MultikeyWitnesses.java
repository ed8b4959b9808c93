package cutline.filebuild;

import cutline.index.IndexEntries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/** The documents of one collection in which some thread first met a multikey path. The paths follow from them alone. */
final class MultikeyWitnesses {
    private final List<BsonDocument> specs;
    private List<byte[]> documents = new ArrayList<>();

    record Multikey(boolean isSet, BsonDocument paths) {}

    /** @param documents between them they make {@code indexes} what they are */
    record Proof(List<BsonBinary> documents, List<Multikey> indexes) {}

    MultikeyWitnesses(List<BsonDocument> specs) {
        this.specs = specs;
    }

    /** Every thread finds its own, so those that add nothing are dropped at once. */
    synchronized void add(byte[] document) {
        documents.add(document);
        documents.sort(Comparator.comparingInt(each -> each.length));
        documents = needed(entriesOf(specs));
    }

    synchronized List<BsonBinary> fewest() {
        return documents.stream().map(BsonBinary::new).toList();
    }

    /** For those indexes alone. */
    synchronized Proof prove(List<Integer> indexes) {
        IndexEntries entries = entriesOf(indexes.stream().map(specs::get).toList());
        return new Proof(
                needed(entries).stream().map(BsonBinary::new).toList(),
                IntStream.range(0, indexes.size())
                        .mapToObj(index -> new Multikey(entries.isMultikey(index), entries.multikeyPaths(index)))
                        .toList());
    }

    private List<byte[]> needed(IndexEntries entries) {
        List<byte[]> needed = new ArrayList<>();
        for (byte[] document : documents) {
            if (entries.add(document, 0, 1)) {
                needed.add(document);
            }
        }
        return needed;
    }

    private static IndexEntries entriesOf(List<BsonDocument> specs) {
        return new IndexEntries(specs, (_, _) -> {});
    }
}
