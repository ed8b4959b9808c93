package cutline.bson;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class IdsTest {
    @Test
    void copiesIdsOfAnyTypeFromAnywhereInTheDocument() {
        List<byte[]> documents = List.of(
                bytes("{a: 1, _id: {$minKey: 1}}"),
                bytes("{_id: {b: [1, 'x']}, c: 2}"),
                bytes("{_id: '%s'}".formatted("y".repeat(500))));

        assertThat(Ids.only(documents.get(0))).isEqualTo(bytes("{_id: {$minKey: 1}}"));
        assertThat(Ids.only(documents.get(2))).isEqualTo(documents.get(2));
        assertThat(RawDocument.of(Ids.among(documents)).copy())
                .isEqualTo(bytes("{$in: [{$minKey: 1}, {b: [1, 'x']}, '%s']}".formatted("y".repeat(500))));
    }

    private static byte[] bytes(String json) {
        return RawDocument.of(BsonDocument.parse(json)).copy();
    }
}
