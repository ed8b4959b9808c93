package cutline.filebuild;

import cutline.base.Budget;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A build's JVM: this one's Java, classes and properties, with a heap and cache of its own. */
record BuildJvm(Budget budget, boolean isLong) {
    /** The start-up cache suits only a JVM with these, so scripts/lib/startup-cache.sh has them too. */
    private static final List<String> CACHED_WITH =
            List.of("-XX:+UseCompactObjectHeaders", "--enable-native-access=ALL-UNNAMED");

    private static final List<String> OPTIONS = List.of(
            "-Xlog:disable",
            "-Xlog:all=warning,aot*=off,cds*=off,pagesize=off:stderr",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:MetaspaceSize=128m",
            "-XX:CompileCommand=quiet",
            "-XX:-UsePerfData");

    /** Below this, all that the optimising compiler would inline costs more than it saves. See journal/processor-time.md. */
    private static final long LONG_BUILD_BYTES = 64L << 30;

    /**
     * They take two thirds off that compiler's time. It must stay on, as no other uses the processor's AES instructions, and
     * TLS or an encrypted store would cost 69 core-s a GB. See journal/cold-builds.md.
     */
    private static final List<String> LITTLE_INLINING = List.of("-XX:FreqInlineSize=60", "-XX:InlineSmallCode=800");

    /** Code that is hot only at the start, or runs once for a request. Given no room, that compiler leaves it to the quick one. */
    private static final List<String> NOT_OPTIMISED = Stream.of(
                    "java.lang.invoke.MethodType",
                    "java.lang.invoke.MemberName",
                    "java.lang.invoke.LambdaForm$Name",
                    "java.lang.invoke.InvokerBytecode",
                    "java.lang.classfile.",
                    "jdk.internal.classfile.",
                    "jdk.internal.constant.",
                    "java.util.jar.",
                    "java.util.regex.",
                    "java.time.",
                    "software.amazon.",
                    "org.apache.",
                    "org.bson.",
                    "cutline.store.",
                    "cutline.work.")
            .map(prefix -> "-XX:CompileCommand=MaxNodeLimit," + prefix + "*::*,1")
            .toList();

    private static final long LARGE_BUILD_BYTES = 5L << 30;

    /** Memory that is touched for the first time costs up to 4 s a GB on a virtual machine, which a small build cannot repay. */
    private static final long LEAST_HEAP_BYTES = 640L << 20;

    private static final int DISK_BYTES_A_HEAP_BYTE = 32;
    private static final int DISK_BYTES_A_HEAP_BYTE_WHEN_LARGE = 8;

    /** A smaller heap cannot spare what {@link #FOR_LARGE_HEAP} wastes. */
    private static final long LARGE_HEAP_BYTES = 1536L << 20;

    /**
     * Most of the heap is replies from the store that wait their turn. With small regions G1 gives each its own and never
     * copies it, where the other collectors stop every thread to do so. See journal/build-at-size.md.
     */
    private static final List<String> FOR_LARGE_HEAP = List.of(
            "-XX:+UseG1GC", "-XX:G1HeapRegionSize=1m", "-XX:InitialRAMPercentage=100", "-XX:+UseTransparentHugePages");

    /** What outlives one collection is such a reply, so it is moved only once, to an old generation that has room for it. */
    private static final List<String> FOR_SMALL_HEAP = List.of(
            "-XX:+UseParallelGC",
            "-XX:InitialRAMPercentage=100",
            "-XX:-UseAdaptiveSizePolicy",
            "-XX:NewRatio=4",
            "-XX:SurvivorRatio=30",
            "-XX:+AlwaysTenure");

    /** A heap that is this many times larger or smaller than planned makes little difference. */
    private static final double ALIKE = 1.5;

    /** What a build must leave unused of such a heap, as large arrays take whole regions of it. */
    static long slackBytes(long heapBytes) {
        return heapBytes >= LARGE_HEAP_BYTES ? heapBytes / 4 : 0;
    }

    /** @param diskBytes how large the build is, or 0 if that is unknown. See journal/recovery-time.md */
    static BuildJvm sizedFor(Budget most, long diskBytes) {
        long size = diskBytes == 0 ? Long.MAX_VALUE : diskBytes;
        boolean isLarge = size >= LARGE_BUILD_BYTES;
        long heap = Math.min(
                most.memoryBytes(),
                LEAST_HEAP_BYTES + size / (isLarge ? DISK_BYTES_A_HEAP_BYTE_WHEN_LARGE : DISK_BYTES_A_HEAP_BYTE));
        return new BuildJvm(
                new Budget(heap, new Budget(heap, most.processors()).threads(BuildContext.THREAD_BYTES)),
                size >= LONG_BUILD_BYTES);
    }

    boolean isMuchLike(BuildJvm other) {
        double ratio = (double) budget.memoryBytes() / other.budget.memoryBytes();
        return isLong == other.isLong && Math.max(ratio, 1 / ratio) <= ALIKE;
    }

    Process start() throws IOException {
        return new ProcessBuilder(command()).redirectError(Redirect.INHERIT).start();
    }

    List<String> command() {
        String classPath = System.getProperty("java.class.path");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(CACHED_WITH);
        command.addAll(OPTIONS);
        command.addAll(budget.jvmOptions());
        command.addAll(budget.memoryBytes() >= LARGE_HEAP_BYTES ? FOR_LARGE_HEAP : FOR_SMALL_HEAP);
        if (!isLong) {
            command.addAll(LITTLE_INLINING);
            command.addAll(NOT_OPTIMISED);
        }
        File jar = new File(classPath);
        File cache = new File(classPath.replaceFirst("\\.jar$", "") + "-build.aot");
        // The JVM passes over a cache that another JVM made, but not one that is older than the jar.
        if (cache.isFile() && cache.lastModified() >= jar.lastModified()) {
            command.addAll(
                    List.of("-XX:AOTCache=" + cache, "-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
        }
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.startsWith("-D"))
                .forEach(command::add);
        command.addAll(List.of("-cp", classPath, BuildMain.class.getName()));
        return command;
    }
}
