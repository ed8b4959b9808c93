package cutline.cli.output;

import java.io.PrintWriter;
import java.util.List;

/** Standard output, which under {@code --json} takes exactly one value however the command ends. */
public final class StandardOut extends PrintableWriter {
    private final boolean json;
    private boolean valuePrinted;

    /** It looks at the raw arguments, as a script needs its JSON even when they cannot be parsed. */
    public StandardOut(PrintWriter out, String... args) {
        super(out);
        json = List.of(args).contains(Output.JSON_OPTION);
    }

    public boolean json() {
        return json;
    }

    public void printOnlyValue(String value) {
        if (json && !valuePrinted) {
            valuePrinted = true;
            println(value);
        }
    }
}
