package cutline.diff;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.bson.RandomDocuments;
import cutline.bson.RawDocument;
import cutline.filter.FieldPath;
import cutline.filter.Filter;
import cutline.filter.RandomFilters;
import cutline.filter.UnknownFilter;
import cutline.fold.PostImage;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.Predicate;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CandidatesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {price: 0}                  | {u: {price: 0}}                | true
            {price: 0}                  | {i: {price: [1, 0]}}           | true
            {price: 0}                  | {u: {price: 7}}                | false
            {price: 0}                  | {u: {stock: 0}}                | false
            {price: 0, stock: 1}        | {u: {price: 0}}                | true
            {price: 0, stock: 1}        | {u: {price: 0, stock: 2}}      | false
            {$or: [{a: 1}, {b: 1}]}     | {u: {a: 2}}                    | false
            {$or: [{a: 1}, {b: 1}]}     | {u: {a: 2, b: 1}}              | true
            {$nor: [{a: 1}]}            | {u: {a: 2}}                    | true
            {$nor: [{a: 1}]}            | {u: {b: 2}}                    | false
            {price: null}               | {d: {price: false}}            | true
            {'fee.cents': 0}            | {sfee: {u: {cents: 0}}}        | true
            {'fee.cents': 0}            | {sfee: {u: {cents: 1}}}        | false
            {'fee.cents': 0}            | {sfee: {u: {unit: 0}}}         | false
            {'fee.cents': 0}            | {sfee: {a: true, u3: 1}}       | true
            {fee: {cents: 0}}           | {sfee: {d: {unit: false}}}     | true
            {name: /x/}                 | {u: {name: 'y'}}               | true
            {name: /x/}                 | {u: {stock: 1}}                | false
            {$expr: '$a'}               | {u: {stock: 1}}                | true
            {$expr: '$a', stock: 2}     | {u: {stock: 1}}                | false
            """)
    void aDiffIsJudgedByWhatItSets(String filter, String diff, boolean candidate) {
        assertThat(beginningToMatch(filter).test(logged(Kind.DIFF, diff))).isEqualTo(candidate);
    }

    @Test
    void aWholeDocumentIsJudgedUnlessItLacksItsId() {
        assertThat(beginningToMatch("{_id: 1, a: 1}"))
                .accepts(logged(Kind.INSERT, "{_id: 1, a: 1}"), logged(Kind.REPLACE, "{a: 1}"))
                .rejects(logged(Kind.INSERT, "{_id: 1, a: 2}"), logged(Kind.DELETE, "{}"));
        assertThat(beginningToMatch("{}")).accepts(logged(Kind.INSERT, "{_id: 1}"));
    }

    @Test
    void underACollationOnlyTheFieldsCount() {
        assertThat(Candidates.beginningToMatch(BsonDocument.parse("{name: 'a'}"), true))
                .accepts(logged(Kind.DIFF, "{u: {name: 'A'}}"))
                .rejects(logged(Kind.DIFF, "{u: {stock: 1}}"));
    }

    /** The diffs often do not fit their documents, as those of {@code applyOps} need not. */
    @Test
    void noWriteThatTheWholeDocumentsShowIsPassedOver() {
        Random random = new Random(1);
        RandomDocuments documents = new RandomDocuments(random);
        RandomFilters filters = new RandomFilters(random);
        FieldPath path = FieldPath.parse("a.b");
        int began = 0;
        int passedOver = 0;
        for (int round = 0; round < 60_000; round++) {
            BsonDocument filter = filters.filter(2);
            byte[] before = documents.document(new BsonInt32(1));
            Version diff = logged(Kind.DIFF, Version.REPLAYABLE, diff(random, documents, 2));
            byte[] after = Objects.requireNonNull(PostImage.of(before, diff));
            boolean candidate = Candidates.beginningToMatch(filter, false).test(diff);
            if (beginsToMatch(filter, before, after)) {
                began++;
                assertThat(candidate).as("round %d", round).isTrue();
            }
            passedOver += candidate ? 0 : 1;
            if (path.differs(before, after)) {
                assertThat(Candidates.changing(List.of(path))).accepts(diff);
            }
        }
        assertThat(began).isGreaterThan(500);
        assertThat(passedOver).isGreaterThan(5000);
    }

    private static boolean beginsToMatch(BsonDocument filter, byte[] before, byte[] after) {
        try {
            Filter whole = Filter.of(filter, "8.0");
            return whole.matches(RawDocument.of(after)) && !whole.matches(RawDocument.of(before));
        } catch (UnknownFilter onlyForAServer) {
            return false;
        }
    }

    private static BsonDocument diff(Random random, RandomDocuments documents, int depth) {
        BsonDocument diff = BsonDocument.parse("{d: {}, u: {}, i: {}}");
        for (String name : List.of("a", "b", "c", "0")) {
            switch (random.nextInt(depth > 0 ? 8 : 5)) {
                case 0 -> diff.getDocument("d").put(name, BsonBoolean.FALSE);
                case 1 -> diff.getDocument("u").put(name, documents.value(2));
                case 2 -> diff.getDocument("i").put(name, documents.value(2));
                case 5, 6 -> diff.put("s" + name, diff(random, documents, depth - 1));
                case 7 ->
                    diff.put("s" + name, new BsonDocument("a", BsonBoolean.TRUE).append("u1", documents.value(1)));
                default -> {}
            }
        }
        return diff;
    }

    private static Predicate<Version> beginningToMatch(String filter) {
        return Candidates.beginningToMatch(BsonDocument.parse(filter), false);
    }

    private static Version logged(Kind kind, String body) {
        return logged(kind, 0, BsonDocument.parse(body));
    }

    private static Version logged(Kind kind, long ordinal, BsonDocument body) {
        return new Version(
                Key.first(new UUID(1, 1)),
                ClusterTime.MIN,
                ordinal,
                kind,
                RawDocument.of(body).copy());
    }
}
