package cutline.restore.files.member;

import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What starts a member again after its agent has stopped it. The operator says which. */
public sealed interface Supervision {
    /** Returns at once. The server listens on {@code port}. */
    default void start(int port) {}

    /** Nothing is known to, so Cutline never stops the server. */
    record None() implements Supervision {}

    /** Something restarts it whenever it exits. */
    record Supervisor() implements Supervision {}

    /** A shell command, which may return at once or stay as the server itself. */
    record StartCommand(String command) implements Supervision {
        private static final Logger LOG = LoggerFactory.getLogger(StartCommand.class);

        /** The agent's secrets, and its own limit on memory arenas, are not the server's. */
        private static final String OWN_VARIABLES = "CUTLINE_.*|AWS_.*|MALLOC_ARENA_MAX";

        /** A server lets go of its data folder before its port, and one that started in between would exit. */
        private static final RetryPolicy<Boolean> UNTIL_THE_PORT_IS_FREE = RetryPolicy.<Boolean>builder()
                .handleResult(false)
                .withDelay(Duration.ofMillis(20))
                .withMaxAttempts(-1)
                .withMaxDuration(Duration.ofSeconds(5))
                .build();

        /** Whether the server answers is what counts, so a failure is only logged. */
        @Override
        public void start(int port) {
            LOG.info("starting its member");
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    Failsafe.with(UNTIL_THE_PORT_IS_FREE).get(() -> isFree(port));
                    int status = shell().start().waitFor();
                    if (status != 0) {
                        LOG.warn("the start command ended with status {}", status);
                    }
                } catch (IOException | InterruptedException e) {
                    LOG.warn("cannot run the start command", e);
                }
            });
        }

        private static boolean isFree(int port) {
            try (Socket probe = new Socket()) {
                probe.setReuseAddress(true);
                probe.bind(new InetSocketAddress(port));
                return true;
            } catch (IOException taken) {
                return false;
            }
        }

        private ProcessBuilder shell() {
            ProcessBuilder shell = new ProcessBuilder("/bin/sh", "-c", command)
                    .redirectInput(new File("/dev/null"))
                    .redirectOutput(Redirect.INHERIT)
                    .redirectError(Redirect.INHERIT);
            shell.environment().keySet().removeIf(name -> name.matches(OWN_VARIABLES));
            return shell;
        }
    }
}
