package cutline.kit;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import org.bson.BsonBinaryWriter;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.codecs.EncoderContext;
import org.bson.io.BasicOutputBuffer;

/**
 * Writes BSON that a server takes and a driver would mend. In the JSON, {@code ~} stands for the Latin-1 byte 0xFC and
 * {@code `} for 0xE4, which are not valid UTF-8. {@code ^} in a name stands for {@code e}, so {@code ag^} repeats {@code age}.
 */
public final class OddBson {
    private OddBson() {}

    public static RawBsonDocument parse(String json) {
        return new RawBsonDocument(bytes(json));
    }

    public static byte[] bytes(String json) {
        BasicOutputBuffer out = new BasicOutputBuffer() {
            @Override
            public void writeString(String text) {
                byte[] bytes = odd(text);
                writeInt32(bytes.length);
                writeBytes(bytes);
            }

            @Override
            public void writeCString(String name) {
                writeBytes(odd(name.replace('^', 'e')));
            }
        };
        // Quoted, as the parser takes no odd character in a bare name.
        BsonDocument document = BsonDocument.parse(json.replaceAll("([{,] *)([\\w$]*\\^[\\w^]*):", "$1'$2':"));
        new BsonDocumentCodec()
                .encode(
                        new BsonBinaryWriter(out),
                        document,
                        EncoderContext.builder().build());
        return out.toByteArray();
    }

    private static byte[] odd(String text) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (byte each : text.getBytes(StandardCharsets.UTF_8)) {
            out.write(each == '~' ? 0xFC : each == '`' ? 0xE4 : each);
        }
        out.write(0);
        return out.toByteArray();
    }
}
