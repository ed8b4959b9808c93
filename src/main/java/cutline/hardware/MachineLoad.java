package cutline.hardware;

import cutline.base.Io;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A reading of the machine's processor counters, in the kernel's ticks. This process counts with its children, such as a build's JVM that is starting. */
record MachineLoad(long all, long idle, long ofThisProcess) {
    private static final Path COUNTERS = Path.of("/proc/stat");
    private static final Duration TICK = Duration.ofMillis(10);
    /** From {@code user} to {@code steal}. The time of guests is part of the first. */
    private static final int KINDS = 8;

    private static final List<Integer> IDLE_KINDS = List.of(3, 4);

    /** All zero on a system other than Linux. */
    static MachineLoad now() {
        if (!Files.isReadable(COUNTERS)) {
            return new MachineLoad(0, 0, 0);
        }
        long[] ticks = Io.get(() -> {
            try (Stream<String> lines = Files.lines(COUNTERS)) {
                return Arrays.stream(lines.findFirst().orElseThrow().split(" +"))
                        .skip(1)
                        .limit(KINDS)
                        .mapToLong(Long::parseLong)
                        .toArray();
            }
        });
        return new MachineLoad(
                Arrays.stream(ticks).sum(),
                IDLE_KINDS.stream().mapToLong(kind -> ticks[kind]).sum(),
                Stream.concat(
                                Stream.of(ProcessHandle.current()),
                                ProcessHandle.current().children())
                        .flatMap(process -> process.info().totalCpuDuration().stream())
                        .reduce(Duration.ZERO, Duration::plus)
                        .dividedBy(TICK));
    }

    Duration ownTimeSince(MachineLoad earlier) {
        return TICK.multipliedBy(ofThisProcess - earlier.ofThisProcess);
    }

    /** The share of the machine that everything but this process has used since {@code earlier}, or that its host took. */
    double ofOthersSince(MachineLoad earlier) {
        long passed = all - earlier.all;
        long used = passed - (idle - earlier.idle) - (ofThisProcess - earlier.ofThisProcess);
        return Math.clamp((double) used / Math.max(1, passed), 0, 1);
    }
}
