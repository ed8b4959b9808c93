package cutline.cli.output;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Whether a person is watching. */
public final class Terminal {
    private Terminal() {}

    /** {@link System#console} looks only at standard input and output, and either may be redirected on its own. */
    public static boolean isStandardError() {
        return isTerminal("/proc/self/fd/2") && !"dumb".equals(System.getenv("TERM"));
    }

    public static boolean isStandardInput() {
        return isTerminal("/proc/self/fd/0");
    }

    private static boolean isTerminal(String descriptor) {
        try {
            return Files.readSymbolicLink(Path.of(descriptor)).toString().matches("/dev/(pts/|tty).*");
        } catch (IOException notLinux) {
            return false;
        }
    }
}
