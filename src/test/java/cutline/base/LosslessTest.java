package cutline.base;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.bson.Fields;
import cutline.kit.OddBson;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LosslessTest {
    public record Holder(String name, List<BsonDocument> definitions) {}

    static Stream<String> oddities() {
        return Stream.of(
                "{city: 'M~ller', other: 'M\uFFFDller', fine: 'Müller 🐀'}",
                "{age: {$gte: 18}, ag^: {$lte: 65}}",
                "{'n~me': 1, in: ['a~', {'b~': ['~']}]}",
                "{code: {$code: '~'}, symbol: {$symbol: '~'}, scoped: {$code: '~', $scope: {e: 1, '^': '~'}}}",
                "{match: {name: {$regularExpression: {pattern: '~', options: 'im'}}}}");
    }

    @ParameterizedTest
    @MethodSource("oddities")
    void whatIsDecodedEncodesToTheSameBytes(String json) {
        byte[] bytes = OddBson.bytes(json);
        BsonDocument decoded = Lossless.decode(bytes, 0, bytes.length);

        assertThat(Lossless.encode(decoded.clone())).isEqualTo(bytes);
        assertThat(Lossless.encode(new RawBsonDocument(Lossless.forDriver(decoded), new BsonDocumentCodec())))
                .isEqualTo(bytes);
    }

    @ParameterizedTest
    @MethodSource("oddities")
    void aRecordKeepsThem(String json) {
        byte[] bytes = OddBson.bytes(json);
        String name = Lossless.text(new byte[] {'a', (byte) 0xFC}, 0, 2);
        Holder holder = new Holder(name, List.of(Lossless.decode(bytes, 0, bytes.length)));

        Holder stored = Records.fromBytes(Records.toBytes(holder), Holder.class);
        Holder row = Records.fromDocument(Records.toDocument(stored), Holder.class);

        assertThat(row.name()).isEqualTo(name);
        assertThat(Lossless.encode(row.definitions().getFirst())).isEqualTo(bytes);
    }

    @Test
    void flagsOutOfOrderStayAsTheyAreAndTheRestCanBeEdited() {
        byte[] bytes = OddBson.bytes("{filter: {a: {$regularExpression: {pattern: 'x', options: 'im'}}}}");
        bytes[bytes.length - 5] = 'm';
        bytes[bytes.length - 4] = 'i';

        BsonDocument decoded = Lossless.decode(bytes, 0, bytes.length);
        decoded.putAll(Fields.of("more", 1));
        decoded.remove("more");

        assertThat(Lossless.encode(decoded)).isEqualTo(bytes);
    }

    @Test
    void anyBytesComeBackFromText() {
        Random random = new Random(1);
        byte[] pieces = {
            'a',
            (byte) 0x80,
            (byte) 0xB2,
            (byte) 0xBD,
            (byte) 0xBF,
            (byte) 0xC3,
            (byte) 0xED,
            (byte) 0xEF,
            (byte) 0xF0,
            (byte) 0x9F,
            (byte) 0xA0,
            (byte) 0xFC
        };
        for (int i = 0; i < 100_000; i++) {
            byte[] bytes = new byte[random.nextInt(9)];
            for (int at = 0; at < bytes.length; at++) {
                bytes[at] = pieces[random.nextInt(pieces.length)];
            }
            assertThat(Lossless.bytes(Lossless.text(bytes, 0, bytes.length))).isEqualTo(bytes);
        }
    }
}
