package cutline.lab.sandbox;

import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import cutline.base.Exits;
import cutline.base.Failure;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.bson.Document;

/**
 * Runs a command-line program as a user would. Each run's output is kept in {@code logs}.
 *
 * @param byCommand variables that one subcommand gets in place of those in {@code environment}
 */
public record Cli(
        Path program,
        Map<String, String> environment,
        Map<String, Map<String, String>> byCommand,
        Path logs,
        Duration limit) {
    private static final Duration DEFAULT_LIMIT = Duration.ofMinutes(10);
    private static final AtomicInteger RUNS = new AtomicInteger();

    /** How a command ended. */
    public record Result(String command, int status, String out, String err, Duration elapsed) {
        public Document json() {
            return Document.parse(out);
        }

        public Result succeeded() {
            if (status != 0) {
                throw new Failure(toString());
            }
            return this;
        }

        @Override
        public String toString() {
            return "'" + command + "' exited with status " + status + ":\n" + out + err;
        }
    }

    /** A command in the background. */
    public record Running(Process process, CompletableFuture<Result> result, Path outFile, Path errFile) {
        public String outSoFar() {
            return Folders.read(outFile);
        }

        public String errSoFar() {
            return Folders.read(errFile);
        }

        public Result await() {
            return result.join();
        }
    }

    public static Cli of(Path program, Map<String, String> environment, Path logs) {
        return new Cli(program, environment, Map.of(), logs, DEFAULT_LIMIT);
    }

    public Cli with(String variable, String value) {
        Map<String, String> changed = new HashMap<>(environment);
        changed.put(variable, value);
        Map<String, Map<String, String>> others = Maps.transformValues(
                byCommand, variables -> Maps.filterKeys(variables, name -> !name.equals(variable)));
        return new Cli(program, changed, others, logs, limit);
    }

    Cli forCommands(Map<String, Map<String, String>> variables) {
        return new Cli(program, environment, variables, logs, limit);
    }

    /** A command that takes longer than this is killed. */
    public Cli limitedTo(Duration newLimit) {
        return new Cli(program, environment, byCommand, logs, newLimit);
    }

    /** Returns whatever the exit status. */
    public Result run(String... arguments) {
        return start(arguments).await();
    }

    /** Adds {@code --json}, and fails unless the exit status is 0. */
    public Document json(String... arguments) {
        return run(ObjectArrays.concat(arguments, "--json")).succeeded().json();
    }

    public Running start(String... arguments) {
        String command = program.getFileName() + " " + String.join(" ", arguments);
        String name = "command-%04d".formatted(RUNS.incrementAndGet());
        Folders.write(Folders.create(logs).resolve(name + ".txt"), command + "\n");
        Path out = logs.resolve(name + ".out");
        Path err = logs.resolve(name + ".err");
        ProcessBuilder builder = new ProcessBuilder(List.of(ObjectArrays.concat(program.toString(), arguments)))
                .redirectInput(new File("/dev/null"))
                .redirectOutput(out.toFile())
                .redirectError(err.toFile());
        builder.environment().putAll(environment);
        if (arguments.length > 0) {
            builder.environment().putAll(byCommand.getOrDefault(arguments[0], Map.of()));
        }
        long started = System.nanoTime();
        Process process = Child.launch(builder);
        CompletableFuture<Result> result = Exits.of(process)
                .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, timeout) -> {
                    Duration elapsed = Duration.ofNanos(System.nanoTime() - started);
                    if (timeout != null) {
                        process.destroyForcibly();
                        throw new Failure("'" + command + "' was killed after " + limit + ":\n" + Folders.read(err));
                    }
                    return new Result(command, process.exitValue(), Folders.read(out), Folders.read(err), elapsed);
                });
        return new Running(process, result, out, err);
    }
}
