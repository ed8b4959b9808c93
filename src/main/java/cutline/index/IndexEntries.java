package cutline.index;

import cutline.bson.RawDocument;
import cutline.filter.Filter;
import cutline.filter.UnknownFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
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
    private final IndexKeys[] makers;
    private final @Nullable Filter[] filters;
    private final @Nullable KeyQuestion[] questions;
    private final KeyServer server;

    /** For each index, the server's keys by the very array that was given to {@link #askAhead}. */
    private final List<IdentityHashMap<byte[], List<RawDocument>>> answers = new ArrayList<>();

    private final @Nullable String[] givenUp;

    /** With no server to ask. */
    public IndexEntries(List<BsonDocument> specs, EntrySink sink) {
        this(specs, KeyServer.NONE, sink);
    }

    /** @throws NotWritable for a spec that {@link Writable} refuses */
    public IndexEntries(List<BsonDocument> specs, KeyServer server, EntrySink sink) {
        this.server = server;
        entries = new EntryWriter(sink);
        makers = new IndexKeys[specs.size()];
        filters = new Filter[specs.size()];
        questions = new KeyQuestion[specs.size()];
        givenUp = new String[specs.size()];
        for (int index = 0; index < makers.length; index++) {
            IndexSpec spec = IndexSpec.of(specs.get(index));
            makers[index] = switch (spec.kind()) {
                case ORDINARY -> new KeyMaker(index, spec, topLevel, entries);
                case WILDCARD -> new WildcardKeys(index, spec, specs.get(index), entries);
                case TEXT, FLAT, SPHERE -> new AskedKeys(index, spec, entries);
            };
            filters[index] = spec.filter();
            questions[index] = KeyQuestion.about(specs.get(index)).orElse(null);
            answers.add(new IdentityHashMap<>());
        }
    }

    /** Whether documents should go through {@link #askAhead}. */
    public boolean asksServer() {
        return Arrays.stream(questions).anyMatch(Objects::nonNull);
    }

    /** Asks about the documents that are added next, all at once. Any other costs a request of its own. */
    public void askAhead(List<byte[]> documents) {
        for (int index = 0; index < makers.length; index++) {
            answers.get(index).clear();
            KeyQuestion question = questions[index];
            if (question != null && givenUp[index] == null) {
                try {
                    askAhead(index, question, documents);
                } catch (NotWritable doubt) {
                    givenUp[index] = doubt.reasonInDocument();
                }
            }
        }
    }

    private void askAhead(int index, KeyQuestion question, List<byte[]> documents) {
        List<byte[]> asked = new ArrayList<>();
        List<byte[]> sent = new ArrayList<>();
        for (byte[] document : documents) {
            if (isIndexed(index, document, 0)) {
                question.toSend(RawDocument.of(document)).ifPresent(fields -> {
                    asked.add(document);
                    sent.add(fields);
                });
            }
        }
        List<List<RawDocument>> keys = sent.isEmpty() ? List.of() : question.ask(server, sent);
        for (int each = 0; each < keys.size(); each++) {
            answers.get(index).put(asked.get(each), keys.get(each));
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

    /**
     * After the last document, emits the entries in which a wildcard index keeps its array paths. Any other index has none.
     *
     * @param written those that have an entry already, which all threads share
     */
    public void addArrayPaths(int index, ArrayPaths written, boolean isClustered) {
        if (givenUp[index] == null && makers[index] instanceof WildcardKeys wildcard) {
            entries.startArrayPaths(isClustered);
            try {
                wildcard.emitArrayPaths(written);
            } catch (NotWritable doubt) {
                givenUp[index] = doubt.reasonInDocument();
            }
        }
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
                    isWitness |= isIndexed(index, bytes, document)
                            && makers[index].add(bytes, document, answer(index, bytes, document));
                } catch (NotWritable doubt) {
                    givenUp[index] = doubt.reasonInDocument();
                }
            }
        }
        return isWitness;
    }

    private @Nullable List<RawDocument> answer(int index, byte[] bytes, int document) {
        KeyQuestion question = questions[index];
        if (question == null) {
            return null;
        }
        List<RawDocument> known = answers.get(index).remove(bytes);
        return known != null
                ? known
                : question.toSend(new RawDocument(bytes, document))
                        .map(fields -> question.ask(server, List.of(fields)).getFirst())
                        .orElse(null);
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
