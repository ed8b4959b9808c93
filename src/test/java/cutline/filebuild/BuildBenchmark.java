package cutline.filebuild;

import com.google.common.io.MoreFiles;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.generated.DistantStore;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Times one member's build from a generated store that is 20 ms away. {@code scripts/bench-build} runs it. */
public final class BuildBenchmark {
    private BuildBenchmark() {}

    /**
     * Takes an endpoint, a {@link StoreShape} that is already in the bucket {@code bench}, a folder, how many indexes to
     * build, and how often. The first build is on a cold JVM. The last one's files are compared with the generator's documents.
     */
    public static void main(String[] arguments) throws IOException {
        StoreAddress address = new StoreAddress("bench", arguments[1], arguments[0]);
        Path folder = Path.of(arguments[2]);
        ClusterTime end = GeneratedStore.endOf(StoreShape.parse(arguments[1]));
        BuildRequest request = new BuildRequest(
                address, end, null, List.of(GeneratedRequest.shipments(Integer.parseInt(arguments[3]))));
        try (ObjectStore store = Stores.open(address)) {
            for (int left = Integer.parseInt(arguments[4]); left > 0; left--) {
                BuiltCollection built = time(request, new DistantStore(store, Duration.ofMillis(20)), folder);
                String expected = new String(store.require("expected"), StandardCharsets.UTF_8);
                if (left == 1
                        && !FileContents.checked(folder, built)
                                .documents()
                                .toString()
                                .equals(expected)) {
                    throw new IllegalStateException("the files do not hold the store's documents");
                }
                MoreFiles.deleteRecursively(folder);
            }
        }
    }

    private static BuiltCollection time(BuildRequest request, DistantStore store, Path folder) throws IOException {
        Duration processor = processorTime();
        long start = System.nanoTime();
        FileBuild.Means means = FileBuild.Means.of("snappy", Budget.ofProcess());
        BuiltCollection built = new FileBuild(request, store, folder, means, new BuildMeter())
                .run()
                .collections()
                .getFirst();
        double seconds = (System.nanoTime() - start) / 1e9;
        double coreSeconds = processorTime().minus(processor).toMillis() / 1e3;
        double gigabytes = built.bytes() / 1e9;
        long fileBytes = built.records().fileBytes()
                + built.indexes().stream()
                        .mapToLong(index -> index.table().fileBytes())
                        .sum();
        System.out.printf(
                "%.2f GB in %.2f s: %.0f MB/s, %.1f core-s/GB, %.0f requests/GB, files %.2f of the data, %s%n",
                gigabytes,
                seconds,
                1e3 * gigabytes / seconds,
                coreSeconds / gigabytes,
                store.requests() / gigabytes,
                (double) fileBytes / built.bytes(),
                peakMemory());
        return built;
    }

    private static String peakMemory() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmHWM"))
                .map(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1000 + " MB resident at most")
                .findAny()
                .orElseThrow();
    }

    private static Duration processorTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
