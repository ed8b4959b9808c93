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

    private BuildJvm() {}

    static List<String> command(Budget budget) {
        String classPath = System.getProperty("java.class.path");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(CACHED_WITH);
        command.addAll(OPTIONS);
        command.addAll(budget.jvmOptions());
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
