package cutline.job;

import com.google.common.base.Throwables;
import com.mongodb.MongoException;
import com.mongodb.MongoSecurityException;
import cutline.base.Failure;
import cutline.mongo.ServerErrors;
import cutline.store.MissingObject;
import cutline.store.StoreUnavailable;
import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;

/** Tells what a server, a store or a disk did from what can only be a fault of the program or of its installation. */
public final class Faults {
    /** The driver appends this to the server's own message and code, which say all that an operator needs. */
    private static final Pattern WHOLE_REPLY = Pattern.compile("\\.? The full response is \\{.*}", Pattern.DOTALL);

    private Faults() {}

    /** The message of such an error says all. Any other is logged with its stack trace. */
    public static boolean isExpected(Throwable thrown) {
        return thrown instanceof Failure
                || thrown instanceof StoreUnavailable
                || thrown instanceof MissingObject
                || thrown instanceof MongoException
                || thrown instanceof UncheckedIOException
                || thrown instanceof CancellationException;
    }

    public static String describe(Throwable thrown) {
        if (thrown instanceof MongoSecurityException) {
            return ServerErrors.isRefusedLogin(thrown)
                    ? "failed login: MongoDB refused the agent's user name and password, or its certificate"
                    : "a login was cut short: " + describe(Throwables.getRootCause(thrown));
        }
        return thrown instanceof Error || thrown.getMessage() == null
                ? Throwables.getRootCause(thrown).toString()
                : WHOLE_REPLY.matcher(thrown.getMessage()).replaceFirst("");
    }
}
