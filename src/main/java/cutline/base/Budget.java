package cutline.base;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * The memory and processors that some work may use. A process has one, which {@code bin/cutline} sizes from the machine
 * unless the operator sets it. Buffers, caches and thread pools are fractions of that.
 */
public record Budget(long memoryBytes, int processors) {
    public Budget {
        checkArgument(memoryBytes > 0 && processors > 0, "a budget cannot be empty");
    }

    /** The JVM's heap and processors. */
    public static Budget ofProcess() {
        Runtime runtime = Runtime.getRuntime();
        return new Budget(runtime.maxMemory(), runtime.availableProcessors());
    }

    /** One of {@code parts} equal parts of the process's memory, which is at least 288 MB. */
    public static long shareOfProcess(int parts) {
        return ofProcess().memoryBytes() / parts;
    }

    /** One of {@code parts} equal parts of the memory, with all the processors. */
    public Budget memoryDividedBy(int parts) {
        return new Budget(Math.max(1, memoryBytes / parts), processors);
    }

    /** As many threads as there are processors and memory for, and at least one. */
    public int threads(long bytesEach) {
        return Math.clamp(memoryBytes / bytesEach, 1, processors);
    }

    /** The options that give a child JVM this budget. */
    public List<String> jvmOptions() {
        return List.of("-Xmx" + Math.ceilDiv(memoryBytes, 1 << 20) + "m", "-XX:ActiveProcessorCount=" + processors);
    }
}
