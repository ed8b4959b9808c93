package cutline.cli;

import com.google.common.base.Throwables;
import com.mongodb.MongoException;
import com.mongodb.MongoSecurityException;
import com.mongodb.MongoTimeoutException;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.store.StoreUnavailable;
import java.io.PrintWriter;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever ended a command into a message with no stack trace or password, and an exit status. */
final class Errors {
    private static final String DEBUG_VARIABLE = "CUTLINE_DEBUG";
    private static final Pattern URI_PASSWORD = Pattern.compile("(://[^:/\\s]*:)\\S*@");

    private final StandardOut out;
    private final PrintWriter err;

    Errors(StandardOut out, PrintWriter err) {
        this.out = out;
        this.err = err;
    }

    int wrongUsage(ParameterException wrong) {
        report("failed", String.valueOf(wrong.getMessage()));
        UnmatchedArgumentException.printSuggestions(wrong, err);
        err.println("See '" + wrong.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
        return ExitStatus.WRONG_USAGE;
    }

    int ended(Exception thrown) {
        if (System.getenv(DEBUG_VARIABLE) != null) {
            err.print(withoutPasswords(Throwables.getStackTraceAsString(thrown)));
        }
        report(thrown instanceof Refused ? "refused" : "failed", explain(thrown));
        return switch (thrown) {
            case Refused _ -> ExitStatus.REFUSED;
            case WrongUsage _ -> ExitStatus.WRONG_USAGE;
            case NoSuchDocument _ -> ExitStatus.NO_SUCH_DOCUMENT;
            default -> ExitStatus.FAILED;
        };
    }

    static String explain(Exception thrown) {
        return switch (thrown) {
            case Failure _, WrongUsage _, StoreUnavailable _ -> String.valueOf(thrown.getMessage());
            case MongoSecurityException _ ->
                "MongoDB refused the user name or password. Check them, and authSource, in the URI.";
            case MongoTimeoutException _ ->
                "MongoDB did not answer in time. Check the address, and that the config group has a primary. ("
                        + thrown.getMessage() + ")";
            case MongoException mongo
            when Failovers.isUnauthorized(mongo) ->
                "the MongoDB user lacks a privilege; 'cutline doctor' lists what is needed. (" + thrown.getMessage()
                        + ")";
            case MongoException _ -> thrown.getMessage() + ". Run 'cutline doctor' to check the cluster.";
            default -> Throwables.getRootCause(thrown) + ". Run again with " + DEBUG_VARIABLE + "=1 for details.";
        };
    }

    static String withoutPasswords(String text) {
        return URI_PASSWORD.matcher(text).replaceAll("$1****@");
    }

    private void report(String state, String message) {
        String reason = withoutPasswords(message);
        err.println("cutline: " + (state.equals("refused") ? "refused: " : "") + reason);
        BsonDocument outcome = Outcomes.json(null, state, null, reason, 0, 0);
        out.printOnlyValue(Json.plain(outcome));
    }
}
