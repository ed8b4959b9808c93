package cutline.lab.sandbox;

import cutline.base.Refused;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A sandbox that outlives the command that started it. A file in its folder records the processes. */
public final class DetachedSandbox {
    private static final List<String> SUBFOLDERS = List.of("data", "store", "agents", "logs");
    // A start time is worked out from the boot time, which moves when the clock is adjusted.
    private static final Duration START_TIME_SLACK = Duration.ofSeconds(5);

    private final Path folder;
    private final Path record;

    public DetachedSandbox(Path folder) {
        this.folder = folder.toAbsolutePath().normalize();
        this.record = this.folder.resolve("processes");
    }

    public Sandbox up(ClusterSpec spec) {
        if (!running().isEmpty()) {
            throw new Refused("a sandbox is already running in " + folder + ". End it with 'cutline sandbox down'.");
        }
        down();
        for (String name : SUBFOLDERS) {
            if (Files.exists(folder.resolve(name))) {
                throw new Refused(folder.resolve(name) + " exists and is not a sandbox's. Choose another --dir.");
            }
        }
        Folders.write(Folders.create(folder).resolve(record), "");
        Sandbox sandbox = Sandbox.start(spec, folder);
        List<Child> processes = sandbox.processes();
        Folders.write(record, processes.stream().map(DetachedSandbox::line).collect(Collectors.joining()));
        processes.forEach(Child::detach);
        return sandbox;
    }

    /** Returns how many processes it ended. */
    public int down() {
        if (!Files.exists(record)) {
            return 0;
        }
        List<ProcessHandle> processes = running();
        Await.until("the sandbox's processes to end", () -> {
            // An agent may just have started its member.
            List<ProcessHandle> left = running();
            left.forEach(ProcessHandle::destroyForcibly);
            return left.isEmpty();
        });
        SUBFOLDERS.forEach(name -> Folders.delete(folder.resolve(name)));
        Folders.delete(record);
        return processes.size();
    }

    private static String line(Child child) {
        child.requireAlive();
        ProcessHandle process = child.handle();
        return process.pid() + " " + process.info().startInstant().orElseThrow() + " " + child.name() + "\n";
    }

    private List<ProcessHandle> running() {
        Stream<String> lines = Files.exists(record) ? Folders.read(record).lines() : Stream.empty();
        return lines.map(line -> line.split(" ", 3))
                .flatMap(fields -> Stream.concat(
                        find(Long.parseLong(fields[0]), Instant.parse(fields[1])).stream(),
                        new StartScript(folder.resolve("data").resolve(fields[2])).running().stream()))
                .toList();
    }

    /** The start time tells our process from a later one with its id. One with no program has already exited. */
    private static Optional<ProcessHandle> find(long pid, Instant started) {
        return ProcessHandle.of(pid)
                .filter(process -> process.info().command().isPresent())
                .filter(process -> process.info()
                        .startInstant()
                        .filter(actual ->
                                Duration.between(actual, started).abs().compareTo(START_TIME_SLACK) < 0)
                        .isPresent());
    }
}
