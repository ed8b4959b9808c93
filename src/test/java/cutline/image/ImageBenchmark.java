package cutline.image;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import cutline.store.server.DirectoryServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** Times the writing of one shard's images by real agents, with the store far away. {@code scripts/bench-image} lists the steps. */
public final class ImageBenchmark {
    private static final AwsCredentials KEYS = AwsBasicCredentials.create(LocalStore.ACCESS_KEY, LocalStore.SECRET_KEY);
    private static final Duration LIMIT = Duration.ofHours(3);
    private static final int USUAL_DELAY_MILLIS = 20;
    private static final int CACHE_MB = 2048;

    private final Distance distance;
    private final String endpoint;
    private final Sandbox sandbox;
    private final Node member;
    private final Cli cli;
    private GeneratedStore generated;

    /** Delays each request, and each upload as if at the 80 MB/s of one connection to S3. */
    private static final class Distance {
        private static final int BYTES_PER_MILLISECOND = 80_000;
        private static final int LEAST_CHUNK_BYTES = 1 << 20;

        final AtomicLong requests = new AtomicLong();
        final List<Long> chunkNanos = new ArrayList<>();
        volatile int delayMillis;

        Handler around(Handler handler) {
            return new Handler.Wrapper(handler) {
                @Override
                public boolean handle(Request request, Response response, Callback callback) throws Exception {
                    requests.incrementAndGet();
                    if (request.getLength() > LEAST_CHUNK_BYTES) {
                        noteChunk();
                    }
                    Thread.sleep(delayMillis == 0 ? 0 : delayMillis + request.getLength() / BYTES_PER_MILLISECOND);
                    return super.handle(request, response, callback);
                }
            };
        }

        synchronized void noteChunk() {
            chunkNanos.add(System.nanoTime());
        }

        synchronized String takeSummary() {
            double seconds = chunkNanos.isEmpty() ? 0 : (chunkNanos.getLast() - chunkNanos.getFirst()) / 1e9;
            String summary =
                    "%d requests, %d chunks in %.1f s".formatted(requests.getAndSet(0), chunkNanos.size(), seconds);
            chunkNanos.clear();
            return summary;
        }
    }

    private ImageBenchmark(Distance distance, String endpoint, Sandbox sandbox, Path launcher, String cores) {
        this.distance = distance;
        this.endpoint = endpoint;
        this.sandbox = sandbox;
        this.member = sandbox.cluster().shard(0).primary();
        this.cli = sandbox.cli(launcher, sandbox.environment()).limitedTo(LIMIT);
        sandbox.startAgents(node -> AgentSpec.beside(node).launchedBy(launcher).with("CUTLINE_PROCESSORS", cores));
        // With so short a history, compaction looks for work every two seconds.
        cli.json("init", "--store", "s3://bench/own", "--endpoint", endpoint, "--schedule=off", "--retain=12h");
        Await.until("every agent to report", () -> cli.run("doctor").status() == 0);
        cli.json("backup");
    }

    /** Takes a folder, a built checkout, the agents' cores, and steps. */
    public static void main(String[] arguments) {
        Path folder = Folders.createTemporary(Path.of(arguments[0]).toAbsolutePath(), "image");
        Path launcher = Path.of(arguments[1]).toAbsolutePath().resolve("bin/cutline");
        Folders.create(folder.resolve("store/bench"));
        Distance distance = new Distance();
        ClusterSpec spec = ClusterSpec.sharded(1).members(1).cacheMb(CACHE_MB).withoutLogins();
        try (DirectoryServer server = DirectoryServer.start(
                        folder.resolve("store"), DirectoryServer.LOOPBACK, 0, KEYS, distance::around);
                Sandbox sandbox = Sandbox.startWithoutAgents(spec, folder.resolve("cluster"))) {
            Arrays.stream(arguments)
                    .skip(3)
                    .forEach(new ImageBenchmark(distance, server.endpoint(), sandbox, launcher, arguments[2])::take);
        }
        Folders.delete(folder);
    }

    private void take(String step) {
        List<String> words = Splitter.on(':').splitToList(step);
        distance.delayMillis = 0;
        switch (words.getFirst()) {
            case "seed" ->
                cli.run("lab", "seed", "--size", words.get(1), "--shape", words.get(2))
                        .succeeded();
            case "import" -> restoreFromAnotherStore(StoreShape.parse(words.get(1)));
            case "full" ->
                time(
                        step,
                        Integer.parseInt(words.get(1)),
                        () -> cli.json("backup", "--full", "--max-rate", words.size() > 2 ? words.get(2) : "1000GB"));
            case "files" -> {
                ClusterTime time = awaitPresent();
                time(step, USUAL_DELAY_MILLIS, () -> cli.json("restore", "--time=" + time, "--method=files", "--yes"));
            }
            case "cold", "warmed" ->
                System.out.println(step + ": " + new ColdStart(member, generated).time(step.equals("warmed")));
            case "verify" -> time(step, 0, () -> cli.run("verify").succeeded());
            default -> throw new IllegalArgumentException("no step is called " + step);
        }
    }

    private void restoreFromAnotherStore(StoreShape shape) {
        generated = new GeneratedStore(shape);
        try (ObjectStore other = open("other")) {
            generated.writeRestorableTo(other);
        }
        System.gc(); // Gives the generator's gigabytes back to the machine.
        time(
                "restore --from",
                USUAL_DELAY_MILLIS,
                () -> cli.json(
                        "restore",
                        "--from=s3://bench/other",
                        "--endpoint=" + endpoint,
                        "--time=" + generated.end(),
                        "--method=files",
                        "--yes"));
        time("until restorable", USUAL_DELAY_MILLIS, this::awaitPresent);
        cli.json("backup");
    }

    private ClusterTime awaitPresent() {
        BsonTimestamp noted = member.admin(Document.parse("{appendOplogNote: 1, data: {bench: 1}}"))
                .get("operationTime", BsonTimestamp.class);
        ClusterTime time = ClusterTime.of(noted.getTime() + 1L, 0);
        try (ObjectStore own = open("own")) {
            Archive archive = new Archive(own);
            Await.until(
                    "the present to be restorable",
                    LIMIT,
                    () -> archive.view().window().contains(time));
        }
        return time;
    }

    private ObjectStore open(String prefix) {
        return Stores.openPlain(new StoreAddress("bench", prefix, endpoint), () -> KEYS);
    }

    private void time(String name, int delayMillis, Runnable work) {
        distance.delayMillis = delayMillis;
        distance.takeSummary();
        Duration before = agentTime();
        Stopwatch watch = Stopwatch.createStarted();
        work.run();
        System.out.printf(
                "%s: %.1f s, agent %d core-s, %s%n",
                name,
                watch.elapsed().toMillis() / 1e3,
                agentTime().minus(before).toSeconds(),
                distance.takeSummary());
    }

    private Duration agentTime() {
        return sandbox.agent(member).handle().info().totalCpuDuration().orElseThrow();
    }
}
