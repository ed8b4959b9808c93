package cutline.cli;

import com.google.common.base.Throwables;
import com.mongodb.MongoException;
import com.mongodb.MongoSecurityException;
import com.mongodb.MongoTimeoutException;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.StandardOut;
import cutline.filter.InvalidFilter;
import cutline.job.Faults;
import cutline.mongo.ServerErrors;
import cutline.store.StoreUnavailable;
import java.io.PrintWriter;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever ended a command into a message with no stack trace or password, and an exit status. */
final class Errors {
    private static final String DEBUG_VARIABLE = "CUTLINE_DEBUG";
    private static final Pattern URI_PASSWORD = Pattern.compile("((?:://|(?<![^\\s'=]))[^:/\\s\"{]*:)(?!//)\\S*@");

    private static final Pattern SERVER_ERROR = Pattern.compile("address=([^,]+),[^{}]*exception=.*?: ([^{}]*)}}");
    private static final Pattern KEY_PASSWORD = Pattern.compile("(?i)(tlsCertificateKeyFilePassword=)[^&;\\s]*");

    /** No command takes a password, but MongoDB's own tools do. */
    private static final Pattern NEAR_A_PASSWORD = Pattern.compile("@|^-p|^--(?i:pwd|\\S*password)");

    private final StandardOut out;
    private final PrintWriter err;

    Errors(StandardOut out, PrintWriter err) {
        this.out = out;
        this.err = err;
    }

    int wrongUsage(ParameterException wrong) {
        if (wrong.getCommandLine().getParseResult().originalArgs().isEmpty()) {
            wrong.getCommandLine().usage(err);
            return ExitStatus.WRONG_USAGE;
        }
        report(wrong, withoutTypedPasswords(wrong));
        if (!UnmatchedArgumentException.printSuggestions(wrong, err) && isStrayWord(wrong)) {
            err.println("A value that has spaces or a * in it goes in quotes.");
        }
        err.println("See '" + wrong.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
        return ExitStatus.WRONG_USAGE;
    }

    int ended(Throwable thrown) {
        if (System.getenv(DEBUG_VARIABLE) != null) {
            err.print(withoutPasswords(Throwables.getStackTraceAsString(thrown)));
        }
        report(thrown, explain(thrown));
        return switch (thrown) {
            case Refused _ -> ExitStatus.REFUSED;
            case WrongUsage _, InvalidFilter _ -> ExitStatus.WRONG_USAGE;
            case NoSuchDocument _ -> ExitStatus.NO_SUCH_DOCUMENT;
            default -> ExitStatus.FAILED;
        };
    }

    static String explain(Throwable thrown) {
        return switch (thrown) {
            case Failure _, WrongUsage _, StoreUnavailable _ -> String.valueOf(thrown.getMessage());
            case MongoSecurityException _
            when !ServerErrors.isRefusedLogin(thrown) -> Faults.describe(thrown) + ". Try again.";
            case MongoSecurityException _ ->
                "MongoDB refused the user name or password, or the certificate. Check them, and authSource, in the URI.";
            case MongoTimeoutException _
            when says(thrown, "javax.net.ssl.") ->
                "TLS failed. Check tlsCAFile, tlsCertificateKeyFile, and that the server's certificate names this address. ("
                        + serversTried(String.valueOf(thrown.getMessage())) + ")";
            case MongoTimeoutException _
            when says(thrown, "MongoSocketReadException:") ->
                "MongoDB hung up. If it demands TLS, add tls=true and tlsCAFile=FILE to the URI. ("
                        + serversTried(String.valueOf(thrown.getMessage())) + ")";
            case MongoException _
            when says(thrown, "requires authentication") ->
                "MongoDB needs you to log in. Put USER:PASSWORD@ in the URI, or authMechanism=MONGODB-X509.";
            case MongoTimeoutException _ ->
                "MongoDB did not answer in time (" + serversTried(String.valueOf(thrown.getMessage()))
                        + "). Check the address, and that the config group and every shard have a primary. 'cutline list --from' needs no cluster.";
            case OutOfMemoryError _
            when says(thrown, "native thread") ->
                "cannot start a thread. Raise this user's limit on processes: ulimit -u, or the service's TasksMax.";
            case LinkageError _ ->
                "cannot load a library: " + Throwables.getRootCause(thrown) + ". Install Cutline again.";
            case OutOfMemoryError _ -> "out of memory. Give the command more, with CUTLINE_JAVA_OPTS=-Xmx4g.";
            case MongoException mongo
            when ServerErrors.isUnauthorized(mongo) ->
                "the MongoDB user lacks a privilege; 'cutline roles' grants what is needed. (" + thrown.getMessage()
                        + ")";
            case MongoException _ -> thrown.getMessage() + ". Run 'cutline doctor' to check the cluster.";
            default -> Throwables.getRootCause(thrown) + ". Run again with " + DEBUG_VARIABLE + "=1 for details.";
        };
    }

    /** The driver keeps the cause of a failed connection only in its message. */
    private static boolean says(Throwable thrown, String words) {
        return String.valueOf(thrown.getMessage()).contains(words);
    }

    /** A password may hold spaces, and if it was not quoted the shell has cut it into several arguments. */
    private static String withoutTypedPasswords(ParameterException wrong) {
        String message = String.valueOf(wrong.getMessage());
        List<String> typed = wrong.getCommandLine().getParseResult().originalArgs();
        if (wrong instanceof UnmatchedArgumentException && typed.stream().anyMatch(NEAR_A_PASSWORD.asPredicate())) {
            return "Unknown option or stray argument. It is not shown, as it may be part of a password.";
        }
        for (String word : typed) {
            int colon = word.indexOf(':', word.contains("://") ? word.indexOf("://") + 1 : 0);
            if (colon >= 0 && word.lastIndexOf('@') > colon) {
                message = message.replace(word.substring(colon, word.lastIndexOf('@') + 1), ":****@");
            }
        }
        return message;
    }

    static String withoutPasswords(String text) {
        return URI_PASSWORD
                .matcher(KEY_PASSWORD.matcher(text).replaceAll("$1****"))
                .replaceAll("$1****@");
    }

    /** The driver's whole view of the cluster, cut down to each address and what went wrong there. */
    private static String serversTried(String message) {
        String servers = SERVER_ERROR
                .matcher(message)
                .results()
                .map(server -> server.group(1) + ": " + server.group(2))
                .collect(Collectors.joining("; "));
        return servers.isEmpty() ? message : servers;
    }

    private static boolean isStrayWord(ParameterException wrong) {
        return wrong instanceof UnmatchedArgumentException unmatched && !unmatched.isUnknownOption();
    }

    private void report(Throwable thrown, String message) {
        Refused.Kind refusal = Refused.kindOf(thrown);
        String reason = withoutPasswords(message);
        err.println("cutline: " + (refusal == null ? "" : "refused: ") + reason);
        BsonDocument outcome = thrown instanceof UnknownOutcome unknown
                ? Outcomes.json(unknown.id(), "unknown", null, reason, 0, 0)
                : Outcomes.json(null, refusal == null ? "failed" : "refused", null, reason, 0, 0);
        if (refusal != null) {
            Outcomes.addRefusal(outcome, refusal);
        }
        out.printOnlyValue(Json.plain(outcome));
    }
}
