package cutline.mongo;

import com.google.common.base.Throwables;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.MongoSecurityException;
import com.mongodb.MongoServerException;
import com.mongodb.MongoSocketException;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Tells the errors that pass from those that stay. */
public final class ServerErrors {
    private static final Set<Integer> UNREACHABLE = Set.of(6, 7, 89, 133, 202, 317, 384, 407, 9001, 56846, 91331);
    private static final Set<Integer> CHANGING_PRIMARY =
            Set.of(64, 90, 91, 134, 189, 211, 10107, 11600, 11602, 13435, 13436);
    private static final Set<Integer> INTERRUPTED =
            Set.of(43, 50, 136, 175, 237, 251, 262, 279, 290, 355, 453, 11601, 46841, 10045600);
    private static final Set<Integer> STALE_ROUTING = Set.of(63, 150, 249, 250, 272, 343, 13388);
    private static final Set<Integer> BUSY =
            Set.of(24, 46, 107, 112, 117, 215, 246, 267, 285, 319, 365, 406, 412, 414, 12586, 12587);
    private static final Set<Integer> OVERLOADED = Set.of(402, 433, 449, 450, 462);

    /** The server's own word that an error passes, which also covers codes that are newer than the lists above. */
    private static final Set<String> PASSING_LABELS =
            Set.of("RetryableError", "RetryableWriteError", "SystemOverloadedError", "TransientTransactionError");

    /** The other fields of an error, such as {@code keyValue} and {@code errInfo}, can hold a document's values. */
    private static final Set<String> PLAIN_FIELDS = Set.of("ok", "code", "codeName", "errorLabels", "info");

    private ServerErrors() {}

    /** For an error that has not been through {@link #judge}: all but a refused login or privilege are worth another try. */
    public static boolean passes(Throwable thrown) {
        return thrown instanceof MongoException mongo && !isRefusedLogin(mongo) && !isUnauthorized(mongo);
    }

    /** The driver reports whatever ends a login in the same way, a lost connection or a shutdown too. */
    public static boolean isRefusedLogin(Throwable thrown) {
        return thrown instanceof MongoSecurityException
                && Throwables.getCausalChain(thrown).stream().noneMatch(ServerErrors::cutsShort);
    }

    private static boolean cutsShort(Throwable cause) {
        return cause instanceof MongoSocketException
                || (cause instanceof MongoCommandException answered && isPassing(answered.getResponse()));
    }

    /** Whether a server was out of reach, or a group had no primary. */
    static boolean isOutage(Throwable thrown) {
        return thrown instanceof MongoServerException answered
                ? UNREACHABLE.contains(answered.getCode()) || CHANGING_PRIMARY.contains(answered.getCode())
                : passes(thrown);
    }

    /** Whether a shard has turned down the {@link ShardVersion} that it was sent. */
    public static boolean isStaleRouting(MongoException thrown) {
        return STALE_ROUTING.contains(thrown.getCode());
    }

    public static boolean isUnauthorized(MongoException thrown) {
        return thrown.getCode() == ErrorCodes.UNAUTHORIZED;
    }

    /** The same error, fit for any message. The driver's subclasses are about a server's state, and quote nothing. */
    static MongoCommandException withoutValues(MongoCommandException thrown, BsonDocument command) {
        if (thrown.getClass() != MongoCommandException.class) {
            return thrown;
        }
        BsonDocument response = thrown.getResponse();
        BsonDocument plain = new BsonDocument("errmsg", new BsonString(message(response, command)));
        response.keySet().stream()
                .filter(PLAIN_FIELDS::contains)
                .forEach(field -> plain.put(field, response.get(field)));
        MongoCommandException error = new MongoCommandException(plain, thrown.getServerAddress());
        thrown.getErrorLabels().forEach(error::addLabel);
        return error;
    }

    /** A {@link Rejected} if the server would say the same again, and otherwise {@code thrown} itself. */
    public static RuntimeException judge(MongoCommandException thrown, String db, BsonDocument command) {
        return judge(thrown.getResponse(), db, command);
    }

    /** The server reports these inside a reply that says {@code ok}. */
    public static void requireWritten(BsonDocument reply, String db, BsonDocument command, Set<Integer> tolerated) {
        for (BsonValue error : reply.getArray("writeErrors", new BsonArray())) {
            if (!tolerated.contains(code(error.asDocument()))) {
                throw judge(error.asDocument(), db, command);
            }
        }
        if (reply.containsKey("writeConcernError")) {
            throw new MongoException("a majority did not confirm " + command.getFirstKey() + ": "
                    + message(reply.getDocument("writeConcernError"), command));
        }
    }

    private static RuntimeException judge(BsonDocument error, String db, BsonDocument command) {
        int code = code(error);
        BsonValue subject = command.get(command.getFirstKey());
        String on = subject != null && subject.isString() ? subject.asString().getValue() : "";
        String what = command.getFirstKey() + (on.isEmpty() ? "" : " on " + (db.equals("admin") ? on : db + "." + on));
        return isPassing(error)
                ? new MongoException(code, what + " was cut short: " + message(error, command))
                : new Rejected("the target refused " + what + ": " + message(error, command) + " (" + code + ")", code);
    }

    private static boolean isPassing(BsonDocument error) {
        int code = code(error);
        return UNREACHABLE.contains(code)
                || CHANGING_PRIMARY.contains(code)
                || INTERRUPTED.contains(code)
                || STALE_ROUTING.contains(code)
                || BUSY.contains(code)
                || OVERLOADED.contains(code)
                || error.getArray("errorLabels", new BsonArray()).stream()
                        .anyMatch(label ->
                                PASSING_LABELS.contains(label.asString().getValue()));
    }

    /** Whether a duplicate key is an {@code _id}. A clustered collection has no index for that, so the server names none. */
    public static boolean isOfId(Exception duplicateKey) {
        String message = String.valueOf(duplicateKey.getMessage());
        return message.contains(" index: _id_ ") || !message.contains(" index: ");
    }

    private static int code(BsonDocument error) {
        return error.isNumber("code") ? error.getNumber("code").intValue() : 0;
    }

    private static String message(BsonDocument error, BsonDocument command) {
        return ErrorText.of(error, code(error), command);
    }
}
