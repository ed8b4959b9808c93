package cutline.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.kit.OddBson;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What needs no server. The bytes themselves are judged by {@code ServerKeysIT}. */
class IndexEntriesTest {
    private final List<Integer> emitted = new ArrayList<>();

    /** The build relies on this, and does not sort that index. */
    @Test
    void idsSortAsTheStoreSortsThem() {
        List<byte[]> documents = new ArrayList<>(KeyCases.writable(KeyCases.ID, KeyCases.documents(1, 100_000)));
        documents.sort(Comparator.comparing(SortKey::ofId, Arrays::compareUnsigned));
        List<byte[]> keys = new ArrayList<>();
        IndexEntries entries = new IndexEntries(
                List.of(KeyCases.ID), (_, entry) -> keys.add(Arrays.copyOf(entry.bytes(), entry.keyEnd())));
        documents.forEach(document -> entries.add(document, 0, 1));

        assertThat(keys).hasSameSizeAs(documents);
        for (int i = 1; i < keys.size(); i++) {
            int inStore = Arrays.compareUnsigned(SortKey.ofId(documents.get(i - 1)), SortKey.ofId(documents.get(i)));
            assertThat(Integer.signum(Arrays.compareUnsigned(keys.get(i - 1), keys.get(i))))
                    .isEqualTo(Integer.signum(inStore));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            key: {a: 1, b: 1}                              | a: [1], b: [2]                 | two parallel arrays
            key: {a: 1}, collation: {locale: 'fr'}         | a: {b: ['x']}                  | would not list
            key: {a: 'hashed'}                             | a: [1]                         | an array
            key: {a: 1}                                    | a: NumberDecimal('1E-310')     | a decimal between
            key: {c: 1}, partialFilterExpression: {a: null} | a: {$undefined: true}         | undefined equals null
            """)
    void aDoubtfulDocumentGivesUpThatIndexAlone(String spec, String fields, String reason) {
        IndexEntries entries = entries(spec, "key: {c: 1}");
        entries.add(OddBson.bytes("{_id: 7, " + fields + "}"), 0, 1);
        emitted.clear();
        entries.add(OddBson.bytes("{_id: 8, a: 1}"), 0, 2);

        assertThat(entries.givenUp(0).orElseThrow())
                .startsWith("a document has ")
                .contains(reason);
        assertThat(entries.givenUp(1)).isEmpty();
        assertThat(emitted).containsExactly(1);
    }

    @Test
    void aWitnessIsTheFirstWithAPathOrAType() {
        IndexEntries entries = entries("key: {'a.b': 1}");
        List<String> witnesses = List.of("{a: {b: 1}}", "{a: {b: 'x'}}", "{a: [{b: 2}]}", "{a: {b: []}}");

        assertThat(witnesses).allMatch(document -> entries.add(OddBson.bytes(document), 0, 1));
        assertThat(witnesses).noneMatch(document -> entries.add(OddBson.bytes(document), 0, 1));
    }

    @Test
    void aLongArrayMakesEachKeyOnce() {
        IndexEntries entries = entries("key: {a: 1}");
        String twice = IntStream.range(0, 200_000).mapToObj(n -> "" + n / 2).collect(Collectors.joining(","));
        byte[] document =
                RawDocument.of(BsonDocument.parse("{a: [" + twice + "]}")).copy();
        entries.add(document, 0, 1);
        entries.add(document, 0, 2);

        assertThat(emitted).hasSize(200_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            key: {_fts: 'text', _ftsx: 1}, weights: {a: 1} | it has an old or unknown version of its kind
            key: {a: '2dsphere'}                           | it has an old or unknown version of its kind
            key: {a: '2dsphere_bucket'}                    | it is a 2dsphere_bucket index
            key: {'_id.a.$**': 1}                          | it is a wildcard index that names a part of _id
            key: {a: '2d', 'b.$**': 1}                     | it is of two kinds
            key: {a: 1}, v: 1                              | it is a version 1 index
            key: {a: 'hashed'}, collation: {locale: 'fr'}  | it is hashed, under a collation
            key: {a: 1}, fromTheFuture: true               | it has the option fromTheFuture
            key: {_id: 2}                                  | it has only the name, or only the key, of the index on _id
            key: {a: 0}                                    | its key has a direction that is neither positive nor negative
            key: {a: 1}, partialFilterExpression: {a: {$geoWithin: {}}} | its partial filter has $geoWithin
            """)
    void anyOtherIndexIsLeftToTheServer(String spec, String reason) {
        assertThat(Writable.whyNotIndex(spec(spec))).contains(reason);
    }

    @Test
    void aServerThatPutsAPointInAnotherCellBuildsThatIndex() {
        KeyServer other = _ -> Optional.of(List.of(OddBson.bytes("{k: [{a: {$numberLong: '1'}}]}")));
        IndexEntries entries = new IndexEntries(
                List.of(spec("key: {a: '2dsphere'}, '2dsphereIndexVersion': 3")),
                other,
                (index, _) -> emitted.add(index));

        entries.add(OddBson.bytes("{a: [12.34, 56.78]}"), 0, 1);

        assertThat(entries.givenUp(0).orElseThrow()).contains("other keys on the server");
        assertThat(emitted).isEmpty();
    }

    @Test
    void theFirstLineIsComparedHoweverManyPointsCameBefore() {
        byte[] point = OddBson.bytes("{a: [12.34, 56.78]}");
        byte[] answer = OddBson.bytes("{k: [{a: {$numberLong: '%d'}}]}"
                .formatted(GlobeCell.at(12.34, 56.78).orElseThrow()));
        IndexEntries entries = new IndexEntries(
                List.of(spec("key: {a: '2dsphere'}, '2dsphereIndexVersion': 3")),
                _ -> Optional.of(List.of(answer)),
                (_, _) -> {});
        IntStream.range(0, 100).forEach(record -> entries.add(point, 0, record));
        assertThat(entries.givenUp(0)).isEmpty();

        entries.add(OddBson.bytes("{a: {type: 'LineString', coordinates: [[12.3, 56.7], [12.4, 56.8]]}}"), 0, 100);

        assertThat(entries.givenUp(0).orElseThrow()).contains("other keys on the server");
    }

    /** That would abort it. */
    @Test
    void aServerIsNeverAskedForTheWordsOfADocumentWithItsMetadataNames() {
        List<BsonDocument> sent = new ArrayList<>();
        KeyQuestion question = KeyQuestion.about(
                spec("key: {_fts: 'text', _ftsx: 1}, weights: {'$**': 1}, textIndexVersion: 3,"
                        + " default_language: 'english', language_override: 'language'"),
                command -> {
                    sent.add(command);
                    return Optional.empty();
                });

        assertThatThrownBy(() -> question.ask(List.of(OddBson.bytes("{_id: 1, n: 'abc', '$pt': 1.5}"))))
                .isInstanceOf(NotWritable.class);
        assertThat(sent).isEmpty();
    }

    /** That would abort it. */
    @Test
    void aServerIsNeverAskedAboutACompoundWildcardIndex() {
        BsonDocument compound = spec("key: {t: 1, 'a.$**': 1}");
        List<byte[]> documents = List.of(OddBson.bytes("{t: 'x', a: {b: 1}}"));
        List<BsonDocument> sent = new ArrayList<>();
        SampleCheck check = new SampleCheck(command -> {
            sent.add(command);
            return List.of();
        });

        assertThat(check.whyNot(compound, documents)).isEmpty();
        assertThat(sent).isEmpty();
        assertThat(IndexSpec.of(compound).isAsked()).isFalse();
        assertThatIllegalArgumentException().isThrownBy(() -> KeyQuestion.keysOf(compound));
    }

    @Test
    void anyOtherCollectionOrServerIsRefused() {
        assertThat(Writable.whyNotCollection(BsonDocument.parse("{validator: {a: 1}}")))
                .isEmpty();
        assertThat(Writable.whyNotCollection(BsonDocument.parse("{capped: true, size: 1}")))
                .isEmpty();
        assertThat(Writable.whyNotCollection(BsonDocument.parse("{recordIdsReplicated: true}")))
                .isPresent();
        assertThat(Writable.whyNotServer("8.0.1")).isEmpty();
        assertThat(Writable.whyNotServer("8.30.1")).isPresent();
    }

    private IndexEntries entries(String... specs) {
        return new IndexEntries(
                Arrays.stream(specs).map(IndexEntriesTest::spec).toList(), (index, _) -> emitted.add(index));
    }

    private static BsonDocument spec(String options) {
        return BsonDocument.parse("{name: 'other', " + options + "}");
    }
}
