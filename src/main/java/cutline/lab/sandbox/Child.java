package cutline.lab.sandbox;

import cutline.base.Exits;
import cutline.base.Failure;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A program that can be killed, paused and started again. It ends with this JVM unless it is detached. */
public final class Child {
    private static final int LOG_TAIL_CHARS = 2_000;
    private static final Set<Process> ATTACHED = ConcurrentHashMap.newKeySet();
    private static final Set<StartScript> ATTACHED_SCRIPTS = ConcurrentHashMap.newKeySet();
    private static boolean exiting;

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(Child::killAttached));
    }

    private final String name;
    private final Path log;
    private final ProcessBuilder builder;
    private volatile @Nullable Process process;
    private volatile @Nullable StartScript script;

    /** Every run's output is appended to {@code log}. */
    public Child(String name, List<String> command, Map<String, String> environment, Path log) {
        this.name = name;
        this.log = log;
        this.builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .redirectErrorStream(true);
        builder.environment().putAll(environment);
    }

    public String name() {
        return name;
    }

    public Path logFile() {
        return log;
    }

    public String log() {
        return Folders.read(log);
    }

    /** Starts the program unless it is running, and returns at once. */
    public synchronized void start() {
        if (!isAlive()) {
            process = launch(builder);
        }
    }

    /** The next start runs {@code program}, with the same arguments. */
    synchronized void use(Path program) {
        List<String> command = new ArrayList<>(builder.command());
        command.set(0, program.toString());
        builder.command(command);
        Optional.ofNullable(script).ifPresent(this::startableBy);
    }

    /** Lets another program start this one. Such a run is killed, paused and awaited like any other. */
    synchronized void startableBy(StartScript other) {
        other.write(builder.command(), log);
        ATTACHED_SCRIPTS.add(other);
        script = other;
    }

    public boolean isAlive() {
        return !running().isEmpty();
    }

    public ProcessHandle handle() {
        return running().stream().findFirst().orElseGet(() -> started().toHandle());
    }

    /** SIGKILL, as in a crash. Returns once the process is gone. */
    public void kill() {
        List<ProcessHandle> runs = running();
        runs.forEach(ProcessHandle::destroyForcibly);
        awaitEnd(runs);
    }

    /** SIGTERM. Returns once the process is gone. */
    public void stop() {
        List<ProcessHandle> runs = running();
        runs.forEach(ProcessHandle::destroy);
        resume();
        awaitEnd(runs);
    }

    public void pause() {
        signal("STOP");
    }

    public void resume() {
        signal("CONT");
    }

    /** Returns the exit status of the last run that {@link #start} began. */
    public int awaitExit() {
        return Exits.of(started()).join().exitValue();
    }

    /** Fails at once, with the end of the log, if the program exits instead. */
    public void awaitListening(int port) {
        Await.until(name + " to listen on port " + port, () -> {
            requireAlive();
            try (Socket socket = new Socket()) {
                socket.connect(Ports.address(port));
                return true;
            } catch (IOException e) {
                return false;
            }
        });
    }

    public void requireAlive() {
        if (!isAlive()) {
            throw new Failure(name + " exited with status " + awaitExit() + ". " + logTail());
        }
    }

    public String logTail() {
        String text = log();
        return "The end of " + log + ":\n" + text.substring(Math.max(0, text.length() - LOG_TAIL_CHARS));
    }

    /** Lets the process outlive this JVM. */
    public void detach() {
        ATTACHED.remove(started());
        Optional.ofNullable(script).ifPresent(ATTACHED_SCRIPTS::remove);
    }

    /** Starts a process that is killed when this JVM ends. */
    public static Process launch(ProcessBuilder builder) {
        synchronized (ATTACHED) {
            if (exiting) {
                throw new Failure("Interrupted.");
            }
            try {
                Process started = builder.start();
                ATTACHED.removeIf(old -> !old.isAlive());
                ATTACHED.add(started);
                return started;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static void killAttached() {
        synchronized (ATTACHED) {
            exiting = true;
            // Waiting for one that has ended would wait for whatever has its pid now.
            ATTACHED.removeIf(old -> !old.isAlive());
            ATTACHED.forEach(Process::destroyForcibly);
            ATTACHED.forEach(process -> Exits.of(process).join());
            ATTACHED_SCRIPTS.forEach(script -> script.running().forEach(ProcessHandle::destroyForcibly));
        }
    }

    public static void signal(ProcessHandle process, String signal) {
        // The shell's own kill, since small images have no kill program.
        Exits.of(launch(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())))
                .join();
    }

    private void signal(String signal) {
        running().forEach(run -> signal(run, signal));
    }

    private List<ProcessHandle> running() {
        return Stream.concat(
                        Stream.ofNullable(process).filter(Process::isAlive).map(Process::toHandle),
                        Stream.ofNullable(script).flatMap(other -> other.running().stream()))
                .toList();
    }

    private void awaitEnd(List<ProcessHandle> runs) {
        Process own = process;
        if (own != null && runs.contains(own.toHandle())) {
            Exits.of(own)
                    .orTimeout(Await.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                    .join();
        }
        Await.until(name + " to stop", () -> runs.stream().noneMatch(Child::holdsItsFiles));
    }

    /** A dying process loses its command line before it lets go of its files, and an orphan may never be reaped. */
    private static boolean holdsItsFiles(ProcessHandle run) {
        String[] threads = new File("/proc/" + run.pid() + "/task").list();
        return run.isAlive() && (run.info().command().isPresent() || (threads != null && threads.length > 1));
    }

    private Process started() {
        Process current = process;
        if (current == null) {
            throw new IllegalStateException(name + " was never started");
        }
        return current;
    }

    @Override
    public String toString() {
        return name;
    }
}
