package cutline.index;

import com.google.common.base.Preconditions;
import cutline.base.Defects;
import cutline.bson.RawDocument;
import cutline.filter.Filter;
import cutline.filter.UnknownFilter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.jspecify.annotations.Nullable;

/**
 * Turns one collection's documents into the entries of all its indexes, with one walk of each and, for the usual
 * values, no allocation. An index is known by its place in the list of specs. Each thread needs its own.
 *
 * <p>A wildcard index also has an entry for each array path. The sink may get such a one again, and must store it once.
 *
 * <p>A document whose entries are not certain gives up that index alone. The sink gets no more of its entries, and
 * those that it has are useless.
 */
public final class IndexEntries {
    private static final long LITTLE_MEMORY = 1 << 20;

    private final FieldFinder topLevel = new FieldFinder();

    private final EntryWriter entries;
    private final IndexKeys[] makers;
    private final @Nullable Filter[] filters;
    private final @Nullable AskedFilter[] askedFilters;
    /** For an index that asks a server: which of {@link #ahead} it holds. */
    private final @Nullable BitSet[] indexedAhead;

    private final @Nullable String[] givenUp;
    private final boolean asksServer;
    private List<RawDocument> ahead = List.of();
    private int added;
    private @Nullable RuntimeException defect;

    /** With no server to ask. */
    public IndexEntries(List<BsonDocument> specs, EntrySink sink) {
        this(specs, KeyServer.NONE, sink);
    }

    /** For a few documents. */
    public IndexEntries(List<BsonDocument> specs, KeyServer server, EntrySink sink) {
        this(specs, server, new KnownWords(LITTLE_MEMORY), sink);
    }

    /** @throws NotWritable for a spec that {@link Writable} refuses */
    public IndexEntries(List<BsonDocument> specs, KeyServer server, KnownWords words, EntrySink sink) {
        entries = new EntryWriter(sink);
        makers = new IndexKeys[specs.size()];
        filters = new Filter[specs.size()];
        askedFilters = new AskedFilter[specs.size()];
        indexedAhead = new BitSet[specs.size()];
        givenUp = new String[specs.size()];
        for (int index = 0; index < makers.length; index++) {
            BsonDocument definition = specs.get(index);
            IndexSpec spec = IndexSpec.of(definition);
            makers[index] = spec.derivedPart() >= 0
                    ? new AskedKeys(index, definition, server, words, entries)
                    : keysOfValues(index, spec, definition, server);
            filters[index] = spec.filter();
            if (spec.isCollated() && AskedFilter.comparesText(definition.get(IndexSpec.FILTER, BsonNull.VALUE))) {
                askedFilters[index] = new AskedFilter(definition, server);
            }
            indexedAhead[index] = spec.isAsked() ? new BitSet() : null;
        }
        asksServer = Arrays.stream(indexedAhead).anyMatch(Objects::nonNull);
    }

    private IndexKeys keysOfValues(int index, IndexSpec spec, BsonDocument definition, KeyServer server) {
        CollatedKeys.Maker maker = (collation, fields, writer) -> spec.kind() == IndexSpec.Kind.WILDCARD
                ? new WildcardKeys(index, spec, definition, collation, writer)
                : new KeyMaker(index, spec, collation, fields, writer);
        return spec.isCollated()
                ? new CollatedKeys(maker, definition.getDocument(IndexSpec.COLLATION), server, topLevel, entries)
                : maker.with(null, topLevel, entries);
    }

    /** Whether documents should go through {@link #askAhead}. */
    public boolean asksServer() {
        return asksServer;
    }

    /** Asks at once about the documents that are added next, which must be just these. Any other costs requests of its own. */
    public void askAhead(List<byte[]> documents) {
        prepare(documents.stream().map(RawDocument::of).toList());
    }

    private void prepare(List<RawDocument> documents) {
        ahead = documents;
        added = 0;
        for (int index = 0; index < makers.length; index++) {
            BitSet indexed = indexedAhead[index];
            if (indexed != null && givenUp[index] == null && !documents.isEmpty()) {
                try {
                    prepare(index, indexed);
                } catch (RuntimeException e) {
                    giveUp(index, e);
                }
            }
        }
    }

    private void prepare(int index, BitSet indexed) {
        AskedFilter asked = askedFilters[index];
        Predicate<RawDocument> matches =
                asked == null ? each -> isIndexed(index, each.bytes(), each.offset()) : asked.askAbout(ahead);
        indexed.clear();
        for (int each = 0; each < ahead.size(); each++) {
            indexed.set(each, matches.test(ahead.get(each)));
        }
        makers[index].prepare(indexed.stream().mapToObj(ahead::get).toList());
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
    public boolean addClustered(byte[] bytes, int document, byte[] key, int keyLength) {
        entries.startRecord(key, keyLength);
        return addToEach(bytes, document);
    }

    /** Why the server must build that index after all. For the one on {@code _id}, the collection must be loaded. */
    public Optional<String> givenUp(int index) {
        return Optional.ofNullable(givenUp[index]);
    }

    /** A bug for which some index has been given up. */
    public Optional<RuntimeException> defect() {
        return Optional.ofNullable(defect);
    }

    public boolean isMultikey(int index) {
        return makers[index].isMultikey();
    }

    /** As the server's catalog has them: for each path, a byte for each step. Empty for an index that keeps none. */
    public BsonDocument multikeyPaths(int index) {
        return makers[index].multikeyPaths();
    }

    private boolean addToEach(byte[] bytes, int document) {
        int number = asksServer ? numberAhead(new RawDocument(bytes, document)) : 0;
        topLevel.walk(bytes, document);
        boolean isWitness = false;
        for (int index = 0; index < makers.length; index++) {
            if (givenUp[index] == null) {
                BitSet indexed = indexedAhead[index];
                try {
                    isWitness |= (indexed == null ? isIndexed(index, bytes, document) : indexed.get(number))
                            && makers[index].add(bytes, document);
                } catch (RuntimeException e) {
                    giveUp(index, e);
                }
            }
        }
        return isWitness;
    }

    private void giveUp(int index, RuntimeException thrown) {
        if (thrown instanceof NotWritable doubt) {
            givenUp[index] = doubt.reasonInDocument();
        } else if (Defects.isOne(thrown)) {
            givenUp[index] = "its keys met " + Defects.describe(thrown);
            defect = thrown;
        } else {
            throw thrown;
        }
    }

    private int numberAhead(RawDocument document) {
        if (added == ahead.size()) {
            prepare(List.of(document));
        }
        Preconditions.checkState(ahead.get(added).equals(document), "another document was asked about");
        return added++;
    }

    private boolean isIndexed(int index, byte[] bytes, int document) {
        Filter filter = filters[index];
        try {
            return filter == null || filter.matches(new RawDocument(bytes, document));
        } catch (UnknownFilter unknown) {
            throw new NotWritable("a value that leaves open " + unknown.what());
        }
    }
}
