package cutline.filebuild;

import cutline.base.Budget;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command that starts a build's JVM: this one's Java, classes and properties, with a heap and cache of its own. */
final class BuildJvm {
    /** The start-up cache suits only a JVM with these, so scripts/lib/startup-cache.sh has them too. */
    private static final List<String> CACHED_WITH =
            List.of("-XX:+UseParallelGC", "-XX:+UseCompactObjectHeaders", "--enable-native-access=ALL-UNNAMED");

    private static final List<String> OPTIONS = List.of(
            "-Xlog:disable",
            "-Xlog:all=warning,aot*=off,cds*=off:stderr",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:MetaspaceSize=128m",
            "-XX:-UsePerfData");

    /** Below this the optimising compiler, and the profiling for it, cost more than they save. */
    private static final long OPTIMISED_DISK_BYTES = 5L << 30;

    /** Memory that is touched for the first time costs up to 4 s a GB on a virtual machine, which a small build cannot repay. */
    private static final long LEAST_HEAP_BYTES = 640L << 20;

    private static final int DISK_BYTES_A_HEAP_BYTE = 32;

    private BuildJvm() {}

    /** @param diskBytes how large the build is, or 0 if that is unknown. See journal/recovery-time.md */
    static List<String> command(Budget most, long diskBytes) {
        long size = diskBytes == 0 ? Long.MAX_VALUE : diskBytes;
        long heap = Math.min(most.memoryBytes(), LEAST_HEAP_BYTES + size / DISK_BYTES_A_HEAP_BYTE);
        Budget budget = new Budget(heap, new Budget(heap, most.processors()).threads(BuildContext.THREAD_BYTES));
        String classPath = System.getProperty("java.class.path");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(CACHED_WITH);
        command.addAll(OPTIONS);
        command.addAll(budget.jvmOptions());
        if (size < OPTIMISED_DISK_BYTES) {
            command.add("-XX:TieredStopAtLevel=1");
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
