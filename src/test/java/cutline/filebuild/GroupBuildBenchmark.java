package cutline.filebuild;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.Parallel;
import cutline.filebuild.peers.PeerGroup;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.lab.sandbox.Ports;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Times a group's three builds, each a cold process, behind one limited link to the store. {@code scripts/bench-build} runs it. */
public final class GroupBuildBenchmark {
    private enum Case {
        ALONE,
        SHARED,
        ONE_LATE,
        ONE_FAR_BEHIND,
        ONE_SLOW,
        ONE_KILLED
    }

    private static final Duration DISTANCE = Duration.ofMillis(20);
    private static final Duration LATE_BY = Duration.ofSeconds(3);
    private static final Duration FAR_BEHIND_BY = Duration.ofSeconds(12);

    private final AtomicLong served = new AtomicLong();
    private final AtomicLong processorMillis = new AtomicLong();
    private final Path folder;
    private final BuildRequest request;
    private final String expected;

    private GroupBuildBenchmark(Path folder, BuildRequest request, String expected) {
        this.folder = folder;
        this.request = request;
        this.expected = expected;
    }

    /** Takes an endpoint, a {@link StoreShape} that is in its bucket {@code bench}, a folder, the link's MB/s, and any cases. */
    public static void main(String[] arguments) throws IOException {
        try (ServerSocket link = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
                ObjectStore store = Stores.open(new StoreAddress("bench", arguments[1], arguments[0]))) {
            BuildRequest request = new BuildRequest(
                    new StoreAddress("bench", arguments[1], "http://" + Ports.HOST + ":" + link.getLocalPort()),
                    new GeneratedStore(StoreShape.parse(arguments[1])).end(),
                    null,
                    List.of(GeneratedRequest.shipments(3)));
            GroupBuildBenchmark benchmark = new GroupBuildBenchmark(
                    Path.of(arguments[2]), request, new String(store.require("expected"), StandardCharsets.UTF_8));
            RateLimiter rate = RateLimiter.create(1e6 * Double.parseDouble(arguments[3]));
            Thread.startVirtualThread(() -> benchmark.relay(link, URI.create(arguments[0]), rate));
            List<Case> chosen =
                    Arrays.stream(arguments).skip(4).map(Case::valueOf).toList();
            for (Case each : chosen.isEmpty() ? List.of(Case.values()) : chosen) {
                benchmark.time(each);
            }
        }
    }

    private void time(Case trial) throws IOException {
        Files.createDirectories(folder);
        served.set(0);
        processorMillis.set(0);
        List<String> addresses =
                Stream.generate(() -> Ports.HOST + ":" + Ports.take()).limit(3).toList();
        long start = System.nanoTime();
        List<BuiltFiles> built = Parallel.map(3, List.of(0, 1, 2), member -> build(trial, member, addresses)).stream()
                .flatMap(Optional::stream)
                .toList();
        double seconds = (System.nanoTime() - start) / 1e9;
        BuiltCollection first = built.getFirst().collections().getFirst();
        if (built.stream().map(BuiltFiles::digest).distinct().count() != 1
                || !FileContents.checked(folder.resolve("0"), first)
                        .documents()
                        .toString()
                        .equals(expected)) {
            throw new IllegalStateException("the files do not hold the store's documents");
        }
        System.out.printf(
                "%-14s %.2f GB in %.1f s; the store served %.2f GB; %.1f core-s for each member%n",
                trial, first.bytes() / 1e9, seconds, served.get() / 1e9, processorMillis.get() / 3e3);
        MoreFiles.deleteRecursively(folder);
    }

    private Optional<BuiltFiles> build(Case trial, int member, List<String> addresses) {
        Case own = member == 2 ? trial : Case.SHARED;
        String self = addresses.get(member);
        PeerGroup peers = PeerGroup.of(
                self, addresses.stream().filter(other -> !other.equals(self)).toList(), new byte[1], "bench");
        if (own == Case.ONE_LATE || own == Case.ONE_FAR_BEHIND) {
            Uninterruptibles.sleepUninterruptibly(own == Case.ONE_LATE ? LATE_BY : FAR_BEHIND_BY);
        }
        BuildSettings settings =
                new BuildSettings("snappy", own == Case.ONE_SLOW ? 1 : 4, 2L << 30, trial == Case.ALONE ? null : peers);
        Duration used = Duration.ZERO;
        try (BuildProcess build = BuildProcess.start(request, settings, folder.resolve(Integer.toString(member)))) {
            while (true) {
                used = build.handle().info().totalCpuDuration().orElse(used);
                Optional<BuiltFiles> built = build.await(Duration.ofMillis(50));
                BuildProgress progress = build.progress();
                if (built.isPresent() || (own == Case.ONE_KILLED && 2 * progress.bytesDone() > progress.bytesTotal())) {
                    processorMillis.addAndGet(used.toMillis());
                    return built;
                }
            }
        }
    }

    private void relay(ServerSocket link, URI store, RateLimiter rate) {
        try {
            while (true) {
                Socket client = link.accept();
                Socket server = new Socket(store.getHost(), store.getPort());
                Thread.startVirtualThread(
                        () -> copy(client, server, _ -> Uninterruptibles.sleepUninterruptibly(DISTANCE)));
                Thread.startVirtualThread(() -> copy(server, client, bytes -> {
                    rate.acquire(bytes);
                    served.addAndGet(bytes);
                }));
            }
        } catch (IOException _) {
            // The benchmark has ended.
        }
    }

    private static void copy(Socket from, Socket to, IntConsumer beforeSending) {
        byte[] buffer = new byte[128 << 10];
        try (from;
                to) {
            to.setTcpNoDelay(true);
            for (int read; (read = from.getInputStream().read(buffer)) > 0; ) {
                beforeSending.accept(read);
                to.getOutputStream().write(buffer, 0, read);
            }
        } catch (IOException _) {
            // The other direction has closed both.
        }
    }
}
