package cutline.restore.files;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.mongo.Connector;
import cutline.mongo.Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the agent's member out of its group by the operator's commands, and sees that it always comes back. */
public final class MemberService {
    private static final Logger LOG = LoggerFactory.getLogger(MemberService.class);
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration RECOVER_EVERY = Duration.ofSeconds(10);

    private final String stopCommand;
    private final String startCommand;
    private final Path folder;
    private final Standalone standalone;
    private final ReentrantLock lock = new ReentrantLock();

    /** It exists from before the member is stopped until it has been started again, so it outlasts a crash. */
    private final Path mark;

    /** {@code folder} is for this member alone. */
    public MemberService(String stopCommand, String startCommand, Path folder) {
        this.stopCommand = stopCommand;
        this.startCommand = startCommand;
        this.folder = folder.toAbsolutePath().normalize();
        this.standalone = new Standalone(this.folder);
        this.mark = this.folder.resolve("member-is-out");
    }

    /** Calls {@link #recover} now, and every few seconds for as long as this process runs. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task catches its own errors.
    public void watch() {
        Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("member-service").factory())
                .scheduleWithFixedDelay(this::recover, 0, RECOVER_EVERY.toSeconds(), TimeUnit.SECONDS);
    }

    /** Puts back a member that a crash or a failed command left out. It waits for any work under way. */
    public void recover() {
        lock.lock();
        try {
            if (Files.exists(mark)) {
                LOG.warn("the member was left out of its group, and is being put back");
                standalone.stop();
                // The member may still be shutting down, and would then seem to need no start.
                run(stopCommand);
                putBack();
            }
        } catch (RuntimeException e) {
            LOG.error("the member is not back: {}", e.getMessage());
        } finally {
            lock.unlock();
        }
    }

    void asStandalone(Installation mongod, Consumer<Server> work) {
        lock.lock();
        try {
            if (Thread.currentThread().isInterrupted()) {
                throw Parallel.cancelled();
            }
            setMark();
            try {
                run(stopCommand);
                try (Connector connector = standalone.start(mongod)) {
                    work.accept(connector.asGiven());
                }
            } finally {
                putBack();
            }
        } finally {
            lock.unlock();
        }
    }

    private void setMark() {
        try {
            Files.createDirectories(folder);
            Files.write(mark, new byte[0]);
            for (Path changed : List.of(folder, folder.resolve(".."))) {
                try (FileChannel entries = FileChannel.open(changed)) {
                    entries.force(true);
                }
            }
        } catch (IOException e) {
            throw new Failure("the agent cannot write to its --state-dir: " + e, e);
        }
    }

    private void putBack() {
        standalone.stop();
        run(startCommand);
        try {
            Files.delete(mark);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** An interrupt does not end the wait: the next command must not overtake this one. */
    private void run(String command) {
        LOG.info("running {}", command);
        try {
            Path output = folder.resolve("command.log");
            Process process = new ProcessBuilder("sh", "-c", command)
                    .redirectOutput(output.toFile())
                    .redirectErrorStream(true)
                    .start();
            process.getOutputStream().close();
            while (process.isAlive()) {
                Uninterruptibles.sleepUninterruptibly(POLL);
            }
            int status = process.exitValue();
            if (status != 0) {
                throw new Failure("'" + command + "' exited with status " + status + "; its output is in " + output);
            }
        } catch (IOException e) {
            throw new Failure("cannot run '" + command + "': " + e, e);
        }
    }
}
