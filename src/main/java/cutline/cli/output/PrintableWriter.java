package cutline.cli.output;

import com.google.common.base.CharMatcher;
import java.io.PrintWriter;

/** Passes on no control character but tabs and line feeds. Any name from the database could otherwise send commands to the terminal. */
public class PrintableWriter extends PrintWriter {
    private static final CharMatcher CONTROL =
            CharMatcher.javaIsoControl().and(CharMatcher.noneOf("\t\n")).precomputed();

    private final PrintWriter unfiltered;

    public PrintableWriter(PrintWriter unfiltered) {
        super(unfiltered, true);
        this.unfiltered = unfiltered;
    }

    PrintWriter unfiltered() {
        return unfiltered;
    }

    @Override
    public void write(int character) {
        write(String.valueOf((char) character));
    }

    @Override
    public void write(char[] text, int offset, int length) {
        write(new String(text, offset, length));
    }

    @Override
    public void write(String text, int offset, int length) {
        super.write(CONTROL.replaceFrom(text.substring(offset, offset + length), '?'), 0, length);
    }
}
