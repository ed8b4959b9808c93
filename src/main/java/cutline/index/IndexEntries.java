package cutline.index;

import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Turns one collection's documents into the entries of all its indexes, with one walk of each and, for the usual
 * values, no allocation. An index is known by its place in the list of specs. Each thread needs its own.
 *
 * <p>A document whose entries are not certain gives up that index alone. The sink gets no more of its entries, and
 * those that it has are useless.
 */
public final class IndexEntries {
    private final FieldFinder topLevel = new FieldFinder();
    private final RecordKey recordKey = new RecordKey();
    private final EntryWriter entries;
    private final KeyMaker[] makers;
    private final @Nullable String[] givenUp;

    /** @throws NotWritable for a spec that {@link Writable} refuses */
    public IndexEntries(List<BsonDocument> specs, EntrySink sink) {
        entries = new EntryWriter(sink);
        makers = new KeyMaker[specs.size()];
        givenUp = new String[specs.size()];
        for (int index = 0; index < makers.length; index++) {
            makers[index] = new KeyMaker(index, IndexSpec.of(specs.get(index)), topLevel, entries);
        }
    }

    /**
     * @return whether it is a witness: the first here to make some path multikey, or to have some type of value in some
     *     index. A server that is given just the witnesses comes to the same multikey paths, and its entries for them
     *     show whether ours are right
     */
    public boolean add(byte[] bytes, int document, long recordId) {
        entries.startRecord(recordId);
        return addToEach(bytes, document);
    }

    /** As {@link #add}, in a collection whose records are keyed by {@link RecordKey}. */
    public boolean addClustered(byte[] bytes, int document) {
        entries.startRecord(recordKey.of(bytes, document));
        return addToEach(bytes, document);
    }

    /** Why the server must build that index after all. For the one on {@code _id}, the collection must be loaded. */
    public Optional<String> givenUp(int index) {
        return Optional.ofNullable(givenUp[index]);
    }

    public boolean isMultikey(int index) {
        return makers[index].isMultikey();
    }

    /** As the server's catalog has them: for each path, a byte for each step. Empty for an index that keeps none. */
    public BsonDocument multikeyPaths(int index) {
        return makers[index].multikeyPaths();
    }

    private boolean addToEach(byte[] bytes, int document) {
        topLevel.walk(bytes, document);
        boolean isWitness = false;
        for (int index = 0; index < makers.length; index++) {
            if (givenUp[index] == null) {
                try {
                    isWitness |= makers[index].add(bytes, document);
                } catch (NotWritable doubt) {
                    givenUp[index] = doubt.reasonInDocument();
                }
            }
        }
        return isWitness;
    }
}
