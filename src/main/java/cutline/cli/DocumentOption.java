package cutline.cli;

import com.mongodb.MongoNamespace;
import cutline.bson.SortKey;
import cutline.cli.input.WrongUsage;
import cutline.inspect.TypedId;
import cutline.oplog.Namespaces;
import cutline.restore.plan.Scope;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonValue;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Mixed into a command, this names one document. */
final class DocumentOption {
    /** Keeps every type exact. */
    static final JsonWriterSettings CANONICAL =
            JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

    @Parameters(paramLabel = "DB.COLL", description = "The collection, by the name that it had then.")
    String namespace;

    @Option(
            names = "--id",
            paramLabel = "JSON",
            required = true,
            description = "Its _id: an ObjectId's hex, a UUID, a number, a string or Extended JSON.")
    String id;

    DocumentOption() {}

    DocumentOption(String namespace, String id) {
        this.namespace = namespace;
        this.id = id;
    }

    /** Finds what is wrong with the name itself, which needs no store. */
    void validate() {
        String text = namespace.stripLeading();
        int dot = text.indexOf('.');
        if (dot <= 0 || dot == text.length() - 1) {
            throw new WrongUsage("'" + namespace + "' is not DB.COLL; write it like tollmere.shipments");
        }
        if (!Namespaces.isUserDatabase(text.substring(0, dot))) {
            throw new WrongUsage("the admin, config and local databases are not kept as data");
        }
        try {
            MongoNamespace.checkDatabaseNameValidity(text.substring(0, dot));
        } catch (IllegalArgumentException wrong) {
            throw new WrongUsage("'" + text.substring(0, dot) + "' cannot be the name of a database");
        }
    }

    /** See {@link TypedName#among} for {@code known}. */
    MongoNamespace name(Supplier<Set<String>> known) {
        String name = new TypedName("the name", namespace).among(known);
        if (Scope.namesDatabase(name) || name.equals(Scope.db(name) + ".")) {
            throw new WrongUsage("'" + namespace + "' is not DB.COLL; write it like tollmere.shipments");
        }
        return new MongoNamespace(name);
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
