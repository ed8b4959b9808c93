package cutline.base;

import java.io.PrintStream;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps documents' values, ids included, out of messages. Those who read events and logs may not read documents, and
 * nothing can be erased from either. Every server error, event and line of an agent's log passes through here.
 */
public final class DocumentValues {
    /**
     * A document as the server prints it, or one that starts with its id. It is cut up to the last brace, as its strings
     * may hold braces, or to the end if the server has shortened it.
     */
    private static final Pattern DOCUMENT = Pattern.compile("\\{(?: (?!})| ?\"?_id\"?: )(?:.*}|.*)", Pattern.DOTALL);
    /** The server's words before a key or a whole document. */
    private static final Pattern ANNOUNCED = Pattern.compile("( dup key|(?<=geo keys)| for array): .*", Pattern.DOTALL);
    /** A clustered collection's record id is its document's {@code _id}, in hex. */
    private static final Pattern RECORD_ID = Pattern.compile("(?<=RecordId\\()[^)]*");

    private static final Pattern ID_OPTION = Pattern.compile("--id '([^']*)'");
    private static final String CUT = "...";

    private DocumentValues() {}

    public static String removeFrom(String message) {
        String text = ID_OPTION.matcher(message).replaceAll("--id " + CUT);
        text = ANNOUNCED.matcher(text).replaceFirst("");
        text = RECORD_ID.matcher(text).replaceAll(CUT);
        return DOCUMENT.matcher(text).replaceAll(CUT);
    }

    /**
     * The one form in which a refusal of {@code restore --id} may name what was asked for. It is as a shell takes it: an
     * apostrophe can only be in one of the JSON's strings.
     */
    public static String idOption(String json) {
        return "--id '" + json.replace("'", "\\u0027") + "'";
    }

    /** {@code change} is given the text between the quotes of each {@link #idOption}. */
    public static String changeIds(String message, UnaryOperator<String> change) {
        return ID_OPTION
                .matcher(message)
                .replaceAll(id -> Matcher.quoteReplacement(idOption(change.apply(id.group(1)))));
    }

    /** For a process whose standard error is a log. */
    public static void guardStandardError() {
        System.setErr(guarded(System.err));
    }

    /** The logger writes whole lines with the first method, and stack traces with the second. */
    static PrintStream guarded(PrintStream log) {
        return new PrintStream(log, true, log.charset()) {
            @Override
            public void println(@Nullable String line) {
                log.println(removeFrom(String.valueOf(line)));
            }

            @Override
            public void println(@Nullable Object line) {
                println(String.valueOf(line));
            }
        };
    }
}
