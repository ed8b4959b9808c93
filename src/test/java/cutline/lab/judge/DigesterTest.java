package cutline.lab.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonTimestamp;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;

class DigesterTest {
    @Test
    void theOrderOfDocumentsDoesNotCount() {
        assertThat(differences(Stream.of("{_id: 1}", "{_id: 2}"), Stream.of("{_id: 2}", "{_id: 1}")))
                .isEmpty();
    }

    @Test
    void numberTypesAndFieldOrderCount() {
        assertThat(differences(Stream.of("{_id: 1, a: 1}"), Stream.of("{_id: 1, a: NumberLong(1)}")))
                .isNotEmpty();
        assertThat(differences(Stream.of("{_id: 1, a: 1, b: 1}"), Stream.of("{_id: 1, b: 1, a: 1}")))
                .isNotEmpty();
    }

    @Test
    void duplicatesDoNotCancelOut() {
        assertThat(differences(Stream.of("{_id: 1}", "{_id: 1}"), Stream.of("{_id: 2}", "{_id: 2}")))
                .isNotEmpty();
    }

    @Test
    void oneByteCountsAmongTooManyDocumentsToName() {
        Stream<String> expected = IntStream.range(0, 250_000).mapToObj("{_id: %d, a: 'x'}"::formatted);
        Stream<String> actual =
                IntStream.range(0, 250_000).mapToObj(i -> "{_id: %d, a: '%s'}".formatted(i, i == 240_000 ? "y" : "x"));
        assertThat(differences(expected, actual)).singleElement().asString().startsWith("a.b: the documents differ");
    }

    private static List<String> differences(Stream<String> expected, Stream<String> actual) {
        return snapshot(expected).differencesTo(snapshot(actual));
    }

    private static Snapshot snapshot(Stream<String> documents) {
        Digester digester = new Digester();
        documents.map(RawBsonDocument::parse).forEach(digester::add);
        Contents contents = digester.finish(new SnapshotCatalog.Entry("a", "b", false, false, false, new TreeMap<>()));
        return new Snapshot(new BsonTimestamp(1, 1), Map.of("a.b", contents));
    }
}
