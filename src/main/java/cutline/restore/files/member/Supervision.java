package cutline.restore.files.member;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What starts a member again after its agent has stopped it. The operator says which. */
public sealed interface Supervision {
    /** Returns at once. */
    default void start() {}

    /** Nothing is known to, so Cutline never stops the server. */
    record None() implements Supervision {}

    /** Something restarts it whenever it exits. */
    record Supervisor() implements Supervision {}

    /** A shell command, which may return at once or stay as the server itself. */
    record StartCommand(String command) implements Supervision {
        private static final Logger LOG = LoggerFactory.getLogger(StartCommand.class);

        /** The agent's secrets, and its own limit on memory arenas, are not the server's. */
        private static final String OWN_VARIABLES = "CUTLINE_.*|AWS_.*|MALLOC_ARENA_MAX";

        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // Whether the server answers is what counts.
        public void start() {
            ProcessBuilder shell = new ProcessBuilder("/bin/sh", "-c", command)
                    .redirectInput(new File("/dev/null"))
                    .redirectOutput(Redirect.INHERIT)
                    .redirectError(Redirect.INHERIT);
            shell.environment().keySet().removeIf(name -> name.matches(OWN_VARIABLES));
            LOG.info("starting its member");
            try {
                shell.start().onExit().thenAccept(ended -> {
                    if (ended.exitValue() != 0) {
                        LOG.warn("the start command ended with status {}", ended.exitValue());
                    }
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
