package cutline.mongo;

import com.mongodb.MongoCommandException;
import cutline.bson.Fields;
import java.util.Set;
import org.bson.BsonDocument;

/** A server keeps a validator that an upgrade has made invalid, but creates no collection with it. */
public final class ValidatorSyntax {
    public static final String OPTION = "validator";

    /** A bad value, a failed parse, a wrong type, an unknown expression, and a bad regular expression. */
    private static final Set<Integer> SYNTAX_ERRORS = Set.of(2, 9, 14, 168, 51091);

    private ValidatorSyntax() {}

    /** Whether a collection's {@code options} have such a validator. */
    public static boolean isBrokenIn(BsonDocument options, Server server) {
        return options.isDocument(OPTION)
                && !options.containsKey("timeseries")
                && !parses(server, options.getDocument(OPTION));
    }

    /** A query goes on to work out constants, which a validator does not, so an error in that step says nothing. */
    public static boolean parses(Server server, BsonDocument filter) {
        try {
            server.open(Server.ADMIN, Fields.of("find", "cutline.nothing", "filter", filter))
                    .close();
            return true;
        } catch (MongoCommandException e) {
            return !SYNTAX_ERRORS.contains(e.getErrorCode())
                    || e.getErrorMessage().contains("optimize");
        }
    }
}
