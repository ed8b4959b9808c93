package cutline.inspect;

import com.google.common.hash.Hashing;
import cutline.base.Lossless;
import cutline.oplog.Namespaces;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.codecs.EncoderContext;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriter;
import org.bson.json.JsonWriterSettings;

/** The files of a dump, named and encoded as {@code mongorestore} reads them. Only their owner can. */
record DumpFiles(PartialDump dump) {
    /** A name of just this length with an escaped {@code $} in it tells mongorestore to take the name from the metadata. */
    private static final int LONGEST_STEM = 238;

    private static final int LONGEST_FILE_NAME = 255;
    private static final String DOCUMENTS = ".bson";
    private static final String METADATA = ".metadata.json";
    private static final JsonWriterSettings CANONICAL =
            JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

    /** An escaped backslash, or an escaped surrogate with the digits in group 1. */
    private static final Pattern SURROGATE = Pattern.compile("\\\\(?:\\\\|u(d[89a-f]\\p{XDigit}{2}))");

    Path documents(String db, String collection) {
        return file(db, collection, DOCUMENTS);
    }

    void createDocuments(String db, String collection) throws IOException {
        dump.create(documents(db, collection));
    }

    void writeMetadata(String db, String name, BsonDocument metadata) throws IOException {
        Files.write(dump.create(file(db, name, METADATA)), json(metadata));
    }

    /** By way of a URI, which can name any bytes whatever the locale. */
    private Path file(String db, String name, String suffix) {
        String folder = dump.root().toUri().toString().replaceFirst("/?$", "/");
        return Path.of(URI.create(folder + escape(db, DumpFiles::isPlain) + "/"
                + escape(stem(name, suffix), DumpFiles::isPlain) + suffix));
    }

    /** mongorestore finds no metadata for buckets whose name is cut short, so a time series' is escaped less instead. */
    private static String stem(String name, String suffix) {
        String escaped = escape(name, DumpFiles::isPlain);
        if (escaped.length() <= LONGEST_STEM) {
            return escaped;
        }
        String sparing = escape(name, each -> "%+/".indexOf(each) < 0);
        if (name.startsWith(Namespaces.BUCKETS_PREFIX)
                && Lossless.bytes(sparing + suffix).length <= LONGEST_FILE_NAME) {
            return sparing;
        }
        byte[] hash = Hashing.sha256().hashBytes(Lossless.bytes(name)).asBytes();
        String end = "%24" + Base64.getUrlEncoder().withoutPadding().encodeToString(hash);
        return escaped.substring(0, LONGEST_STEM - end.length()) + end;
    }

    private static boolean isPlain(int each) {
        return each < 0x80 && (Character.isLetterOrDigit(each) || "-_.".indexOf(each) >= 0);
    }

    private static String escape(String text, IntPredicate kept) {
        StringBuilder escaped = new StringBuilder();
        text.codePoints().forEach(point -> {
            String character = Character.toString(point);
            escaped.append(
                    kept.test(point)
                            ? character
                            : HexFormat.of().withPrefix("%").withUpperCase().formatHex(Lossless.bytes(character)));
        });
        return escaped.toString();
    }

    /** Repeated fields are repeated, and text has the bytes that it had. */
    private static byte[] json(BsonDocument document) {
        StringWriter text = new StringWriter();
        JsonWriter writer = new JsonWriter(text, CANONICAL) {
            @Override
            public void writeName(String key) {
                super.writeName(Lossless.fieldName(key));
            }
        };
        Lossless.DOCUMENTS.encode(writer, document, EncoderContext.builder().build());
        return Lossless.bytes(SURROGATE
                .matcher(text.toString())
                .replaceAll(found -> Matcher.quoteReplacement(
                        found.group(1) == null
                                ? found.group()
                                : String.valueOf((char) HexFormat.fromHexDigits(found.group(1))))));
    }
}
