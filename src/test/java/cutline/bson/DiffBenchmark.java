package cutline.bson;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.junit.jupiter.api.Test;

/** Diffs applied a second on one thread, to a 1 KB document of 25 fields. */
class DiffBenchmark {
    private static final int DIFFS = 2_000_000;

    @Test
    void apply() {
        BsonDocument parcel =
                BsonDocument.parse("{_id: 1, state: 'new', scans: [{at: 1}, {at: 2}], to: {city: 'Leith'}}");
        IntStream.range(0, 21).forEach(n -> parcel.put("field" + n, new BsonString("x".repeat(32))));
        byte[] document = RawDocument.of(parcel).copy();
        byte[] diff = RawDocument.of(BsonDocument.parse(
                        "{u: {state: 'out'}, sscans: {a: true, u1: {at: 3}}, sto: {u: {city: 'Perth'}}}"))
                .copy();
        for (int round = 0; round < 3; round++) {
            long started = System.nanoTime();
            for (int i = 0; i < DIFFS; i++) {
                document = Diff.apply(document, diff);
            }
            System.out.printf(
                    "%d diffs/s on %d bytes%n",
                    DIFFS * 1_000_000_000L / (System.nanoTime() - started), document.length);
        }
        assertThat(RawDocument.of(document).require("state").string()).isEqualTo("out");
    }
}
