package cutline.filebuild;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import cutline.index.IndexEntries;
import cutline.index.KeyServer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/**
 * The documents of one collection in which some thread first met a multikey path. The paths follow from them alone. A large
 * one is only named. An index that only a bucket which cannot be a witness makes multikey is left to the server.
 */
final class MultikeyWitnesses {
    /** The witnesses of all collections are in memory at once, and travel through the control tables. */
    private static final int LARGEST_BYTES = 64 << 10;

    private final Set<String> arraysInLarge = new TreeSet<>();
    private final List<BsonDocument> specs;
    private final KeyServer server;
    private List<byte[]> documents = new ArrayList<>();
    private final List<LargeWitness> large = new ArrayList<>();

    /** @param documents between them and {@code large} they make {@code indexes} what they are */
    record Proof(List<BsonBinary> documents, List<LargeWitness> large, List<Multikey> indexes) {}

    MultikeyWitnesses(List<BsonDocument> specs, KeyServer server) {
        this.specs = specs;
        this.server = server;
    }

    /** Every piece finds its own, so those that add nothing are dropped at once. */
    synchronized void addAll(List<byte[]> found) {
        List<byte[]> small = new ArrayList<>();
        for (byte[] document : found) {
            if (document.length > LARGEST_BYTES) {
                IndexEntries entries = entriesOf(specs);
                entries.add(document, 0, 1);
                addLarge(List.of(LargeWitness.of(document, flagsOf(entries, specs.size()))));
                noteLost(entries);
            } else {
                small.add(document);
            }
        }
        if (!small.isEmpty()) {
            documents.addAll(small);
            documents.sort(Comparator.comparingInt(each -> each.length));
            IndexEntries entries = entriesOf(specs);
            documents = needed(entries);
            noteLost(entries);
        }
    }

    private void noteLost(IndexEntries entries) {
        // A server may refuse what it answered before. That index has lost its witnesses, and none can make up for it.
        IntStream.range(0, specs.size())
                .filter(index -> entries.givenUp(index).isPresent())
                .forEach(index -> arraysInLarge.add(index + " lost"));
    }

    synchronized List<BsonBinary> fewest() {
        return documents.stream().map(BsonBinary::new).toList();
    }

    synchronized void addLarge(List<LargeWitness> more) {
        for (LargeWitness witness : more) {
            if (IntStream.range(0, specs.size())
                    .anyMatch(index -> !arraysOfLarge(index)
                            .containsAll(witness.indexes().get(index).arrays(index)))) {
                large.add(witness);
            }
        }
    }

    synchronized List<LargeWitness> large() {
        return List.copyOf(large);
    }

    /** {@code unfit} has been given buckets that cannot be witnesses. */
    synchronized void addArraysOf(IndexEntries unfit) {
        IntStream.range(0, specs.size())
                .forEach(index -> arraysInLarge.addAll(Multikey.of(unfit, index).arrays(index)));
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
                        || !Sets.union(Set.copyOf(Multikey.of(witnessed, index).arrays(index)), arraysOfLarge(index))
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
        List<Multikey> flags = flagsOf(entries, indexes.size());
        List<LargeWitness> neededLarge = new ArrayList<>();
        for (LargeWitness witness : large) {
            List<Multikey> withIt = Streams.zip(
                            flags.stream(), indexes.stream().map(witness.indexes()::get), Multikey::with)
                    .toList();
            if (!withIt.equals(flags)) {
                neededLarge.add(witness);
                flags = withIt;
            }
        }
        return new Proof(needed.stream().map(BsonBinary::new).toList(), neededLarge, flags);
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

    private Set<String> arraysOfLarge(int index) {
        return large.stream()
                .flatMap(witness -> witness.indexes().get(index).arrays(index).stream())
                .collect(Collectors.toSet());
    }

    private static List<Multikey> flagsOf(IndexEntries entries, int indexes) {
        return IntStream.range(0, indexes)
                .mapToObj(index -> Multikey.of(entries, index))
                .toList();
    }

    private IndexEntries entriesOf(List<BsonDocument> some) {
        return new IndexEntries(some, server, (_, _) -> {});
    }
}
