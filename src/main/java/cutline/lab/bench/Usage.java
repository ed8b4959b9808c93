package cutline.lab.bench;

import com.google.common.base.Splitter;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** Processor time and memory, as Linux accounts them. */
final class Usage {
    private static final Pattern PEAK_RSS = Pattern.compile("VmHWM:\\s+(\\d+) kB");
    private static final int MILLIS_PER_TICK = 10;
    // In /proc/PID/stat, counted from the field after the program's name.
    private static final int CHILDREN_USER_FIELD = 13;
    private static final int CHILDREN_SYSTEM_FIELD = 14;

    private Usage() {}

    static Duration cpu(List<Child> processes) {
        return processes.stream()
                .filter(Child::isAlive)
                .map(child -> child.handle().info().totalCpuDuration().orElse(Duration.ZERO))
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Of all the processes that this JVM started and that have ended. */
    static Duration cpuOfEndedCommands() {
        String stat = Folders.read(Path.of("/proc/self/stat"));
        List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
        long ticks =
                Long.parseLong(fields.get(CHILDREN_USER_FIELD)) + Long.parseLong(fields.get(CHILDREN_SYSTEM_FIELD));
        return Duration.ofMillis(ticks * MILLIS_PER_TICK);
    }

    static long peakRssBytes(List<Child> processes) {
        return processes.stream()
                .filter(Child::isAlive)
                .flatMap(child -> PEAK_RSS.matcher(
                                Folders.read(Path.of("/proc/" + child.handle().pid() + "/status")))
                        .results())
                .mapToLong(match -> Long.parseLong(match.group(1)) * 1024)
                .max()
                .orElse(0);
    }
}
