package cutline.tools.bench;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import cutline.lab.sandbox.Child;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Processor time and memory, as Linux accounts them. */
public final class Usage {
    private static final Pattern PEAK_RSS = Pattern.compile("VmHWM:\\s+(\\d+) kB");
    private static final Pattern COMPILER = Pattern.compile("\\(C[12] Compiler");
    private static final int MILLIS_PER_TICK = 10;
    // In /proc/PID/stat, counted from the field after the program's name. The system's time follows each.
    private static final int USER_FIELD = 11;
    private static final int CHILDREN_USER_FIELD = 13;

    private Usage() {}

    /** By process id, each with those that it started and that have ended, such as a build of files. */
    public static Map<Long, Duration> cpu(List<Child> processes) {
        return processes.stream()
                .filter(Child::isAlive)
                .map(Child::handle)
                .collect(Collectors.toMap(
                        ProcessHandle::pid,
                        process -> process.info()
                                .totalCpuDuration()
                                .orElse(Duration.ZERO)
                                .plus(cpuOfEndedChildren(process))));
    }

    /** What a process used before it was restarted is not counted. */
    public static Duration cpuSince(Map<Long, Duration> before, List<Child> processes) {
        return cpu(processes).entrySet().stream()
                .map(now -> now.getValue().minus(before.getOrDefault(now.getKey(), Duration.ZERO)))
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** What those of {@code before} that have ended since had used by then. Their parents are charged with it. */
    static Duration cpuOfEnded(Map<Long, Duration> before, List<Child> processes) {
        return Maps.difference(before, cpu(processes)).entriesOnlyOnLeft().values().stream()
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Of all the processes that this JVM started and that have ended. */
    static Duration cpuOfEndedCommands() {
        return cpuOfEndedChildren(ProcessHandle.current());
    }

    /** Of these JVMs' compilers, whose work is the same for any size, and varies much from run to run. */
    static Duration cpuOfCompilers(List<Child> processes) {
        return processes.stream()
                .flatMap(child ->
                        Stream.ofNullable(new File("/proc/" + child.handle().pid() + "/task").listFiles()))
                .flatMap(Stream::of)
                .flatMap(thread -> read(thread.toPath().resolve("stat")).stream())
                .filter(stat -> COMPILER.matcher(stat).find())
                .map(stat -> userAndSystem(stat, USER_FIELD))
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Empty if its process or thread has ended, which can happen at any moment. */
    private static Optional<String> read(Path inProc) {
        try {
            return Optional.of(Files.readString(inProc));
        } catch (IOException ended) {
            return Optional.empty();
        }
    }

    static Duration cpuOfEndedChildren(ProcessHandle process) {
        return read(Path.of("/proc/" + process.pid() + "/stat"))
                .map(stat -> userAndSystem(stat, CHILDREN_USER_FIELD))
                .orElse(Duration.ZERO);
    }

    private static Duration userAndSystem(String stat, int userField) {
        List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
        long ticks = Long.parseLong(fields.get(userField)) + Long.parseLong(fields.get(userField + 1));
        return Duration.ofMillis(ticks * MILLIS_PER_TICK);
    }

    static long peakRssBytes(List<Child> processes) {
        return processes.stream()
                .filter(Child::isAlive)
                .flatMap(child -> read(Path.of("/proc/" + child.handle().pid() + "/status")).stream())
                .flatMap(status -> PEAK_RSS.matcher(status).results())
                .mapToLong(match -> Long.parseLong(match.group(1)) * 1024)
                .max()
                .orElse(0);
    }
}
