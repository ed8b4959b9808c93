package cutline.undo.merge;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.bson.RawDocument;
import java.util.Arrays;
import java.util.List;
import org.bson.RawBsonDocument;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases that the manual names. States run from before the damage to the live one, and {@code -} is no document. */
final class ReversalTest {
    private static final JsonWriterSettings EXACT =
            JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a later write to another field stays | | | {a: 1, b: 1}; {a: 0, b: 1}; {a: 0, b: 2} | {a: 1, b: 2} |
            a later write to the same field wins | | | {a: 1, b: 1}; {a: 0, b: 0}; {a: 5, b: 0} | {a: 5, b: 1} | a
            so does one that ends at the bad value | | | {a: 1}; {a: 0}; {a: 5}; {a: 0} | {a: 0} | a
            a new type is a write | | | {a: 1}; {a: 0}; {a: 0.0} | {a: 0.0} | a
            what is right again is no conflict | | | {a: 1}; {a: 0}; {a: 1} | {a: 1} |
            an array is one value | | | {a: [1, 2, 3]}; {a: [2, 3]}; {a: [2, 3, 4]} | {a: [2, 3, 4]} | a
            a field returns to its place | | | {a: 1, b: 1, c: 1}; {a: 1, c: 1}; {a: 1, c: 2} | {a: 1, b: 1, c: 2} |
            even if its neighbour has gone | | | {z: 1, a: 1, b: 1, c: 1}; {z: 1, a: 1, c: 1}; {z: 1, c: 1} | {z: 1, b: 1, c: 1} |
            order alone is put back | | | {a: 1, b: 1}; {b: 1, a: 1} | {a: 1, b: 1} |
            subdocuments go by field | | | {f: {a: 1, b: 1}}; {f: {a: 0, b: 1}}; {f: {a: 0, b: 2}} | {f: {a: 1, b: 2}} |
            unless one was removed since | | | {f: {a: 1}}; {f: {a: 0}}; {}; {f: {a: 0}} | {f: {a: 0}} | f
            a name may hold a dot | | | {'a.b': 1, c: 1}; {'a.b': 0, c: 1}; {'a.b': 0, c: 2} | {'a.b': 1, c: 2} |
            a repeated name makes one value | | | {f: {a: 1, a: 2}}; {f: {a: 0, a: 2}}; {f: {a: 0, a: 3}} | {f: {a: 0, a: 3}} | f
            a delete is taken back | | | {a: 1}; - | {a: 1} |
            an insert is taken back | | | -; {a: 1} | - |
            but not once it has been written | | | -; {a: 1}; {a: 2} | {a: 2} | (all)
            what was deleted since stays so | | | {a: 1}; {a: 0}; - | - | (all)
            --field leaves the others | a | | {a: 1, b: 1}; {a: 0, b: 0} | {a: 1, b: 0} |
            --field does not reinsert | a | | {a: 1}; - | - |
            --field does not remove | a | | -; {a: 1} | {a: 1} |
            --field leaves its new parent's others | f.a | | {}; {f: {a: 0, b: 1}} | {f: {b: 1}} |
            and removes a parent made for it | f.a | | {z: 1}; {z: 1, f: {a: 0}} | {z: 1} |
            and makes only what it needs | f.a | | {f: {a: 1, b: 1}}; {} | {f: {a: 1}} |
            but not what a client has removed | f.a | | {f: {a: 1, b: 1}}; {f: {b: 1}}; {} | {} | f
            a null parent keeps what it has gained | f.a | | {f: null}; {f: {a: 0, b: 1}} | {f: {b: 1}} |
            as does one that was a scalar | f.a | | {f: 'none'}; {f: {a: 0, b: 1}} | {f: {b: 1}} |
            and is null again if that was nothing | f.a | | {f: null}; {f: {a: 0}} | {f: null} |
            a nulled parent gets only that field | f.a | | {f: {a: 1, b: 1}}; {f: null} | {f: {a: 1}} |
            but no other value makes way | f.a | | {f: {a: 1, b: 1}}; {f: 'none'} | {f: 'none'} | f
            nor does a document for an array | f.a | | {f: [{a: 1}]}; {f: {a: 0, b: 1}} | {f: {a: 0, b: 1}} | f
            --field lists a repeated name | a | | {a: 1, b: 1, b: 2}; {a: 0, b: 1, b: 3} | {a: 0, b: 1, b: 3} | (all)
            --field inside an array takes all of it | i.q | | {i: [{q: 1, n: 1}]}; {i: [{q: 0, n: 2}]} | {i: [{q: 1, n: 1}]} |
            if that field changed | i.q | | {i: [{q: 1, n: 1}]}; {i: [{q: 1, n: 2}]} | {i: [{q: 1, n: 2}]} |
            a counter is never guessed | | | {n: 5}; {n: 55}; {n: 56} | {n: 56} | n
            a named one loses the damage | | n | {n: 5}; {n: 55}; {n: 56} | {n: 6} |
            also where it happens to be as it was | | n | {n: 5}; {n: 55}; {n: 5} | {n: -45} |
            and inside a subdocument | a | s.n | {s: {n: 5}}; {s: {n: 55}}; {s: {n: 56}} | {s: {n: 6}} |
            a missing counter is zero | | n | {n: 5}; {}; {n: 1} | {n: 6} |
            a counter widens as $inc does | | n | {n: 9}; {n: 0}; {n: 2147483647} | {n: 2147483656} |
            but cannot overflow | | n | {n: 9}; {n: 0}; {n: 9223372036854775807} | {n: 9223372036854775807} | n
            doubles lose no cents | | n | {n: 0.1}; {n: 0.3}; {n: 1.3} | {n: 1.1} |
            nor do decimals | | n | {n: NumberDecimal('1.10')}; {n: NumberDecimal('-0')}; {n: NumberDecimal('2.00')} | {n: NumberDecimal('3.10')} |
            a counter that was unset since is kept | | n | {n: 5}; {n: 55}; {}; {n: 1} | {n: 1} | n
            as is one that is no number | | n | {n: 5}; {n: 55}; {n: NaN} | {n: NaN} | n
            """)
    void merges(
            String name,
            @Nullable String field,
            @Nullable String counter,
            String history,
            String expected,
            @Nullable String kept) {
        List<String> states = Arrays.asList(history.split("; ", -1));
        FieldSelection fields = FieldSelection.of(
                field == null ? List.of() : List.of(field), counter == null ? List.of() : List.of(counter));
        // The last state may be in the store, or have been written since.
        for (int stored : List.of(states.size() - 1, states.size())) {
            Reversal reversal = new Reversal(bytes(states.get(0)), bytes(states.get(1)), fields);
            states.stream().limit(stored).skip(2).forEach(state -> reversal.noteWrite(bytes(state), Author.CLIENT));
            Reversal.Merged merged = reversal.mergeWith(bytes(states.getLast()));
            assertThat(show(merged.document())).isEqualTo(show(bytes(expected)));
            assertThat(merged.kept()).isEqualTo(kept == null ? List.of() : List.of(kept.replace("(all)", "")));
        }
    }

    private static byte @Nullable [] bytes(String json) {
        return json.equals("-")
                ? null
                : RawDocument.of(RawBsonDocument.parse(json)).copy();
    }

    private static String show(byte @Nullable [] document) {
        return document == null ? "-" : new RawBsonDocument(document).toJson(EXACT);
    }
}
