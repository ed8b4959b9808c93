package cutline.lab.sandbox;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The servers that a sandbox's agents have started. They are not this JVM's children, so their arguments tell them. */
final class Strays {
    private Strays() {}

    static Stream<ProcessHandle> with(Predicate<List<String>> arguments) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info()
                        .arguments()
                        .map(List::of)
                        .filter(arguments)
                        .isPresent());
    }

    /** Kills each {@code mongod} whose data or options are in {@code folder}. */
    static void killUnder(Path folder) {
        String inside = "=" + folder.toAbsolutePath().normalize() + "/";
        with(arguments -> arguments.stream()
                        .anyMatch(argument ->
                                argument.startsWith("--dbpath" + inside) || argument.startsWith("--config" + inside)))
                .toList()
                .forEach(Strays::kill);
    }

    /** Returns once its files are closed. Nobody may be there to collect its exit status, so that is not awaited. */
    static void kill(ProcessHandle process) {
        process.destroyForcibly();
        Await.until("process " + process.pid() + " to end", () -> {
            String[] threads = new File("/proc/" + process.pid() + "/task").list();
            return threads == null
                    || (threads.length <= 1 && process.info().command().isEmpty());
        });
    }
}
