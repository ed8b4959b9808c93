package cutline.cli;

import cutline.bson.SortKey;
import cutline.cli.input.WrongUsage;
import cutline.inspect.TypedId;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.stream.Collectors;
import org.bson.BsonValue;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import picocli.CommandLine.Option;

/** Mixed into a command, this names one document. */
final class DocumentOption extends CollectionOption {
    /** Keeps every type exact. */
    static final JsonWriterSettings CANONICAL =
            JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

    @Option(
            names = "--id",
            paramLabel = "JSON",
            required = true,
            description = "Its _id: an ObjectId's hex, a UUID, a number, a string or Extended JSON.")
    String id;

    DocumentOption() {}

    DocumentOption(String namespace, String id) {
        super(namespace);
        this.id = id;
    }

    TypedId id() {
        try {
            return TypedId.parse(id);
        } catch (IllegalArgumentException wrong) {
            throw new WrongUsage(String.valueOf(wrong.getMessage()));
        }
    }

    /** Refuses if documents were found under more than one reading of the id. */
    void requireOneMeaning(Collection<BsonValue> idsFound) {
        if (idsFound.stream()
                        .map(found -> ByteBuffer.wrap(SortKey.of(found)))
                        .distinct()
                        .count()
                > 1) {
            throw new WrongUsage(id + " is ambiguous, as " + namespace + " has both; give " + spell(idsFound));
        }
    }

    /** {@code idsFound} are those of the near misses that do have a document. */
    NoSuchDocument missing(String when, Collection<BsonValue> idsFound) {
        String ids = id().readings().stream().map(TypedId::show).collect(Collectors.joining(" or "));
        return new NoSuchDocument(namespace + " had no document with _id " + ids + " " + when
                + (idsFound.isEmpty() ? "" : "; did you mean " + spell(idsFound) + "?"));
    }

    private static String spell(Collection<BsonValue> ids) {
        return ids.stream()
                .map(value -> "--id '" + TypedId.show(value) + "'")
                .distinct()
                .collect(Collectors.joining(" or "));
    }
}
