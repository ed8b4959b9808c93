package cutline.filebuild;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.store.StoreAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;

/** Compares a member's latency alone, beside a build that yields, and beside one that does not. See {@code scripts/bench-build}. */
public final class YieldBenchmark {
    private static final Duration WINDOW = Duration.ofSeconds(12);
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final int WRITES_A_SECOND = 1000;

    private YieldBenchmark() {}

    /** Takes an endpoint, a {@link StoreShape} that is already in the bucket {@code bench}, a folder and a number of rounds. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path folder = Files.createDirectories(Path.of(arguments[2]));
        BuildRequest request = new BuildRequest(
                new StoreAddress("bench", arguments[1], arguments[0]),
                GeneratedStore.endOf(StoreShape.parse(arguments[1])),
                null,
                List.of(GeneratedRequest.shipments(3)));
        Tollmere data = Tollmere.of(1, 100_000);
        try (LocalCluster cluster = LocalCluster.start(
                ClusterSpec.replicaSet().members(1).cacheMb(2048).fullSizeJournal(), folder)) {
            Seeder.seed(cluster.client(), data);
            TrafficSpec steady =
                    TrafficSpec.atRate(1, WRITES_A_SECOND).withThreads(32).withTransferShare(0);
            try (Traffic traffic = Traffic.start(cluster.client(), data, steady)) {
                Thread.sleep(WINDOW);
                for (int round = Integer.parseInt(arguments[3]); round > 0; round--) {
                    traffic.report();
                    Thread.sleep(WINDOW);
                    System.out.println("alone:    " + traffic.report());
                    System.out.println("yielding: " + beside(request, folder, traffic, cluster, true));
                    System.out.println("flat out: " + beside(request, folder, traffic, cluster, false));
                    // The writes that it held up take a while to clear.
                    Thread.sleep(WINDOW.dividedBy(3));
                }
            }
        }
        MoreFiles.deleteRecursively(folder);
    }

    private static String beside(
            BuildRequest request, Path folder, Traffic traffic, LocalCluster cluster, boolean yields)
            throws IOException {
        Path files = folder.resolve("files");
        try (BuildProcess build = BuildProcess.start(request, new BuildSettings("snappy", 0, 2L << 30), files)) {
            traffic.report();
            Stopwatch watch = Stopwatch.createStarted();
            do {
                if (yields) {
                    build.observe(
                            cluster.client()
                                    .getDatabase("admin")
                                    .runCommand(BsonDocument.parse("{serverStatus: 1}"), BsonDocument.class),
                            () -> 1);
                }
            } while (build.await(SECOND).isEmpty() && watch.elapsed().compareTo(WINDOW) < 0);
            return traffic.report() + "; read "
                    + build.progress().bytesDone() / watch.elapsed().toMillis() / 1000 + " MB/s";
        } finally {
            MoreFiles.deleteRecursively(files);
        }
    }
}
