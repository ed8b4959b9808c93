package cutline.mongo;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.mongodb.MongoCommandException;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.Irregularity;
import cutline.bson.MetadataNames;
import cutline.bson.RawDocument;
import cutline.filter.Filter;
import cutline.filter.InvalidFilter;
import cutline.filter.UnknownFilter;
import cutline.fold.Definitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Says which documents a filter matches, exactly as {@code find} on their collection would. {@link Filter} judges what it
 * knows, and a server the rest, which stores nothing for it. Thread-safe.
 */
public final class FilterJudge {
    private static final int REQUEST_BYTES = 4 << 20;

    /** An array gives each of its elements a type and a name. */
    private static final int ELEMENT_BYTES = 8;

    /** Otherwise {@code $match} judges a copy of some fields, whose arrays it has numbered anew. {@code find} does not. */
    private static final BsonDocument NEEDS_WHOLE_DOCUMENT = Fields.of("$expr", "$$ROOT");

    private static final String WRAPPED = "document";
    private static final BsonDocument WRAP = Fields.of("$replaceWith", Fields.of(WRAPPED, "$$ROOT"));

    /** The server looks for no metadata in a document that it has built field by field. It keeps one field of each name. */
    private static final BsonDocument UNWRAP =
            Fields.of("$replaceWith", Fields.of("$mergeObjects", List.of("$" + WRAPPED)));

    private final BsonDocument filter;
    private final BsonDocument collation;
    private final @Nullable Server server;
    private final @Nullable Filter own;
    private final boolean outlastsElections;

    private FilterJudge(
            BsonDocument filter, BsonDocument collation, @Nullable Server server, boolean outlastsElections) {
        this.outlastsElections = outlastsElections;
        this.filter = filter;
        this.collation = collation;
        this.server = server;
        this.own = compile();
    }

    /**
     * @param collectionOptions for the collation
     * @param server any member or router; without one, a filter that needs it is {@link Refused}
     * @throws InvalidFilter if the server does not take it
     */
    public static FilterJudge of(BsonDocument filter, BsonDocument collectionOptions, @Nullable Server server) {
        FilterJudge judge = unchecked(filter, collectionOptions, server);
        if (server != null) {
            judge.ask(server, List.of(), false);
        }
        return judge;
    }

    /** It asks the server nothing that it can judge itself, so it works while that server is down. */
    public static FilterJudge unchecked(BsonDocument filter, BsonDocument collectionOptions, @Nullable Server server) {
        return new FilterJudge(filter, Definitions.collation(collectionOptions), server, false);
    }

    /** For a command, which has no successor to take over when it fails. */
    public FilterJudge outlastingElections() {
        return new FilterJudge(filter, collation, server, true);
    }

    /** Of the documents that a partial index holds, under the index's own collation. Empty for any other index. */
    public static Optional<FilterJudge> ofPartialIndex(BsonDocument index, Server server) {
        return Optional.ofNullable(index.getDocument("partialFilterExpression", null))
                .map(filter -> unchecked(filter, index, server));
    }

    /** Whether a collation can make other values equal to this id. */
    public static boolean hasSpellings(BsonValue id) {
        return id.isString() || id.isDocument();
    }

    public static boolean hasCollation(BsonDocument collectionOptions) {
        return !isSimple(Definitions.collation(collectionOptions));
    }

    /** It may cost a round trip, so give many documents to {@link #matching} instead. */
    public boolean matches(byte[] document) {
        return matching(List.of(document)).get(0);
    }

    /** The places of those that match. */
    public BitSet matching(List<byte[]> documents) {
        if (own != null) {
            try {
                BitSet matching = new BitSet();
                for (int i = 0; i < documents.size(); i++) {
                    matching.set(i, own.matches(RawDocument.of(documents.get(i))));
                }
                return matching;
            } catch (UnknownFilter unknown) {
                requireServer(unknown.what());
            }
        }
        Map<Boolean, List<Integer>> byNeedOfWrapping = IntStream.range(0, documents.size())
                .boxed()
                .collect(Collectors.partitioningBy(place -> MetadataNames.areIn(documents.get(place))));
        BitSet matching = new BitSet();
        byNeedOfWrapping.forEach((wrap, places) ->
                askInBatches(
                                requireNonNull(server),
                                places.stream().map(documents::get).toList(),
                                wrap)
                        .stream()
                        .forEach(match -> matching.set(places.get(match))));
        return matching;
    }

    private @Nullable Filter compile() {
        if (!isSimple(collation) && !filter.isEmpty()) {
            requireServer("a filter under the collection's collation");
            return null;
        }
        try {
            return Filter.ofAnyServer(filter);
        } catch (UnknownFilter unknown) {
            requireServer(unknown.what());
            return null;
        }
    }

    private static boolean isSimple(BsonDocument collation) {
        return Fields.text(collation, "locale").equals("simple");
    }

    private void requireServer(String what) {
        if (server == null) {
            throw new Refused("only a MongoDB server can judge " + what + "; also give --cluster, which may be any"
                    + " cluster of the same version, or simplify the filter");
        }
    }

    private BitSet askInBatches(Server judge, List<byte[]> documents, boolean wrap) {
        BitSet matching = new BitSet();
        for (int from = 0, to = 0; from < documents.size(); from = to) {
            long bytes = 0;
            do {
                bytes += documents.get(to++).length + ELEMENT_BYTES;
            } while (to < documents.size() && bytes + documents.get(to).length < REQUEST_BYTES);
            // Versions of one document share an _id, so the answers are told apart by their bytes. They come in order.
            int next = from;
            List<byte[]> asked = documents.subList(from, to);
            for (byte[] match :
                    outlastsElections ? Failovers.read(() -> ask(judge, asked, wrap)) : ask(judge, asked, wrap)) {
                while (next < to && !Arrays.equals(documents.get(next), match)) {
                    next++;
                }
                checkState(next < to, "the server matched a document that it was not given");
                matching.set(next++);
            }
        }
        return matching;
    }

    /** @param wrap for documents with {@link MetadataNames}, which travel one level down, both ways */
    private List<byte[]> ask(Server judge, List<byte[]> documents, boolean wrap) {
        // Without $literal, the server would evaluate every string and name that starts with $.
        BsonDocument literal = Fields.of(
                "$literal",
                documents.stream()
                        .map(wrap ? FilterJudge::wrapped : RawBsonDocument::new)
                        .toList());
        BsonDocument source = Fields.of("$documents", literal);
        BsonDocument match = Fields.of("$match", Fields.of("$and", List.of(filter, NEEDS_WHOLE_DOCUMENT)));
        BsonDocument aggregate = Fields.of(
                "aggregate",
                1,
                "pipeline",
                wrap ? List.of(source, UNWRAP, match, WRAP) : List.of(source, match),
                "collation",
                collation,
                "cursor",
                Fields.of("batchSize", documents.size() + 1));
        List<byte[]> matches = new ArrayList<>();
        try (RawCursor cursor = judge.open(Server.ADMIN, aggregate)) {
            cursor.forEach(found -> matches.add(
                    wrap ? RawDocument.of(found).require(WRAPPED).document().copy() : found));
        } catch (MongoCommandException e) {
            boolean refused = ServerErrors.judge(e, Server.ADMIN, aggregate) instanceof Rejected;
            throw refused && !ServerErrors.isUnauthorized(e) ? new InvalidFilter(e.getErrorMessage()) : e;
        }
        return matches;
    }

    private static BsonDocument wrapped(byte[] document) {
        if (Irregularity.isIn(RawDocument.of(document))) {
            // It does not say which, as an agent's message may hold no id.
            throw new Refused("no server can judge a filter on a document that has the field "
                    + MetadataNames.firstIn(document).orElseThrow()
                    + " and also repeats a name or misnumbers an array");
        }
        return Fields.of(WRAPPED, new RawBsonDocument(document));
    }
}
