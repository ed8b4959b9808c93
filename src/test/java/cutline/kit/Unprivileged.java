package cutline.kit;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs code for which file permissions count, even if the tests run as root. */
public final class Unprivileged {
    private Unprivileged() {}

    /** The lines that {@code main} prints, in a JVM of its own. */
    public static List<String> run(Class<?> main, Path argument) throws IOException {
        List<String> command = new ArrayList<>();
        if (new UnixSystem().getUid() == 0) {
            command.addAll(List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search"));
        }
        String java = ProcessHandle.current().info().command().orElseThrow();
        command.addAll(
                List.of(java, "-cp", System.getProperty("java.class.path"), main.getName(), argument.toString()));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .start()
                .inputReader()
                .readAllLines();
    }
}
