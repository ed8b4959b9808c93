package cutline.cli.output;

import cutline.base.SystemClock;
import java.io.PrintWriter;
import java.util.Iterator;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.json.JsonWriterSettings;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Mixed into a command, this gives it {@code --json} and the places to print. */
public final class Output {
    static final String JSON_OPTION = "--json";

    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Option(names = JSON_OPTION, description = "Print one JSON value; messages go to standard error.")
    boolean jsonAskedHere;

    public boolean json() {
        return out().json();
    }

    /** The command's answer: {@code value} under {@code --json}, otherwise {@code text}. */
    public void result(BsonDocument value, String text) {
        result(Json.plain(value), text);
    }

    /** The same, for a value that is already JSON. */
    public void result(String jsonValue, String text) {
        if (json()) {
            out().printOnlyValue(jsonValue);
        } else {
            out().println(text.stripTrailing());
        }
    }

    /**
     * The answer under {@code --json}, where its last field is a list too long to hold in memory. The items are documents, so
     * their types stay exact.
     */
    public void resultWithList(
            BsonDocument start, String name, Iterator<BsonDocument> items, JsonWriterSettings exact) {
        String empty = Json.plain(start.clone().append(name, new BsonArray()));
        out().print(empty.substring(0, empty.length() - "]}".length()));
        while (items.hasNext()) {
            out().print("\n" + items.next().toJson(exact) + (items.hasNext() ? "," : ""));
        }
        out().printOnlyValue("]}");
    }

    /** Progress or a remark, on standard error. */
    public void note(String message) {
        err().println(message);
    }

    /** For an answer too long to hold in memory. The caller sees to it that {@code --json} gets one value. */
    public PrintWriter stream() {
        return out();
    }

    /** Progress on standard error. Close it before printing the result. */
    public ProgressLine progress() {
        return new ProgressLine(((PrintableWriter) err()).unfiltered(), Terminal.isStandardError(), new SystemClock());
    }

    public PrintWriter err() {
        return command.root().commandLine().getErr();
    }

    private StandardOut out() {
        return (StandardOut) command.root().commandLine().getOut();
    }
}
