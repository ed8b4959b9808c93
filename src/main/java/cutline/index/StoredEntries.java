package cutline.index;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.bson.BsonDocument;

/**
 * Compares all the entries that a server has stored for a collection with those that we make of its records. An
 * index is known by its place in the list of specs.
 */
public final class StoredEntries {
    private final List<BsonDocument> specs;
    private final boolean isCollated;
    private final boolean canAsk;
    private final RecordKey recordKey;
    private final IndexEntries entries;
    private final List<Tally> ours;
    private final List<Tally> theirs;
    private final Set<Map.Entry<Integer, ByteBuffer>> arrayPaths = new HashSet<>();
    private Optional<String> wrongRecordKey = Optional.empty();

    /** With {@link KeyServer#NONE}, an index whose keys would have to be asked for is not compared. */
    public StoredEntries(BsonDocument collectionOptions, List<BsonDocument> specs, KeyServer server) {
        canAsk = !server.equals(KeyServer.NONE);
        this.specs = specs;
        isCollated = IndexSpec.hasCollation(collectionOptions);
        recordKey =
                isCollated && canAsk ? RecordKey.asking(collectionOptions, server) : new RecordKey(collectionOptions);
        ours = specs.stream().map(_ -> new Tally()).toList();
        theirs = specs.stream().map(_ -> new Tally()).toList();
        entries = new IndexEntries(specs, server, this::addOurs);
    }

    public void addRecord(long id, byte[] document) {
        entries.add(document, 0, id);
    }

    public void addClusteredRecord(byte[] key, byte[] document) {
        if (differs(key, document)) {
            wrongRecordKey = Optional.of("the server has a record key where Cutline makes another");
        }
        entries.addClustered(document, 0, key, key.length);
    }

    public void addStored(int index, byte[] key, byte[] value) {
        theirs.get(index).add(key, value);
    }

    /** The first difference. Call it once, when everything has been added. */
    public Optional<String> difference() {
        return wrongRecordKey.or(() -> IntStream.range(0, specs.size())
                .mapToObj(index -> differenceIn(index)
                        .map(what ->
                                "in the index " + IndexSpec.of(specs.get(index)).name() + ", " + what))
                .flatMap(Optional::stream)
                .findFirst());
    }

    private boolean differs(byte[] key, byte[] document) {
        if (isCollated && !canAsk && recordKey.needsServer(document)) {
            return false;
        }
        recordKey.askAhead(List.of(document));
        recordKey.of(document, 0);
        return !Arrays.equals(key, Arrays.copyOf(recordKey.bytes(), recordKey.length()));
    }

    private void addOurs(int index, IndexEntry entry) {
        if (entry.isArrayPath()
                && !arrayPaths.add(Map.entry(index, ByteBuffer.wrap(Arrays.copyOf(entry.bytes(), entry.end()))))) {
            return;
        }
        ours.get(index)
                .add(
                        Arrays.copyOf(entry.bytes(), entry.keyEnd()),
                        Arrays.copyOfRange(entry.bytes(), entry.keyEnd(), entry.end()));
    }

    private Optional<String> differenceIn(int index) {
        if (!canAsk
                && entries.givenUp(index)
                        .equals(Optional.of(KeyQuestion.unanswered().reasonInDocument()))) {
            return Optional.empty();
        }
        Tally own = ours.get(index);
        Tally stored = theirs.get(index);
        return entries.givenUp(index)
                .or(() -> own.sum == stored.sum
                        ? Optional.empty()
                        : Optional.of("the server has %d entries where Cutline makes %d, and they differ"
                                .formatted(stored.count, own.count)));
    }

    /** Entries in any order, known by the sum of their hashes. */
    private static final class Tally {
        private long count;
        private long sum;

        void add(byte[] key, byte[] value) {
            count++;
            sum += Hashing.murmur3_128()
                    .newHasher()
                    .putInt(key.length)
                    .putBytes(key)
                    .putBytes(value)
                    .hash()
                    .asLong();
        }
    }
}
