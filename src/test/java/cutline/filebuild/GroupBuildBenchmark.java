package cutline.filebuild;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.archive.Archive;
import cutline.base.Io;
import cutline.base.Parallel;
import cutline.filebuild.peers.PeerCard;
import cutline.filebuild.peers.PeerDirectory;
import cutline.filebuild.peers.PeerPort;
import cutline.filebuild.peers.PeerSettings;
import cutline.index.KeyServer;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.lab.sandbox.Ports;
import cutline.past.Reading;
import cutline.run.RunReader;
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
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/** Times a group's three builds, each a cold process, with and without trouble. {@code scripts/bench-build} runs it. */
public final class GroupBuildBenchmark {
    /** The trouble of one member is member 2's. */
    private enum Case {
        ALONE,
        SHARED,
        SLOW_LINKS,
        CLOSED_PORTS,
        ONE_SLOW,
        ONE_LATE,
        ONE_FROZEN,
        ONE_KILLED
    }

    private static final List<String> HOSTS = List.of("0", "1", "2");
    private static final Duration DISTANCE = Duration.ofMillis(20);
    private static final Duration LATE_BY = Duration.ofSeconds(10);
    private static final double SLOW_BYTES_A_SECOND = 2e6;

    private final AtomicLong served = new AtomicLong();
    private final AtomicLong requests = new AtomicLong();
    private final AtomicLong exchanged = new AtomicLong();
    private final Path folder;
    private final String expected;
    private final BuildSettings settings;
    private final HostAndPort store;
    private final double incomingBytesASecond;

    private record Ended(Optional<BuiltFiles> files, double seconds, double coreSeconds) {}

    private GroupBuildBenchmark(
            Path folder, String expected, BuildSettings settings, HostAndPort store, double incomingBytesASecond) {
        this.store = store;
        this.incomingBytesASecond = incomingBytesASecond;
        this.folder = folder;
        this.expected = expected;
        this.settings = settings;
    }

    /** Takes an endpoint, a {@link StoreShape} that is in its bucket {@code bench}, a folder, each member's threads, MB and incoming MB/s, and any cases. */
    public static void main(String[] arguments) throws IOException {
        try (ObjectStore store = Stores.open(new StoreAddress("bench", arguments[1], arguments[0]))) {
            URI endpoint = URI.create(arguments[0]);
            GroupBuildBenchmark benchmark = new GroupBuildBenchmark(
                    Path.of(arguments[2]),
                    new String(store.require("expected"), StandardCharsets.UTF_8),
                    new BuildSettings("snappy", Integer.parseInt(arguments[3]), Long.parseLong(arguments[4]) << 20),
                    HostAndPort.fromParts(endpoint.getHost(), endpoint.getPort()),
                    1e6 * Double.parseDouble(arguments[5]));
            BuildRequest request = new BuildRequest(
                    new StoreAddress("bench", arguments[1], arguments[0]),
                    GeneratedStore.endOf(StoreShape.parse(arguments[1])),
                    null,
                    List.of(GeneratedRequest.shipments(3)));
            BuildPlan plan = BuildPlan.of(
                    Reading.at(Reading.underWay(new Archive(store)), request.time(), null, new RunReader(store)),
                    request.collections());
            long bytes =
                    plan.stretches().stream().mapToLong(PlannedStretch::bytes).sum();
            List<Case> chosen =
                    Arrays.stream(arguments).skip(6).map(Case::valueOf).toList();
            for (Case each : chosen.isEmpty() ? List.of(Case.values()) : chosen) {
                benchmark.time(each, request.following(plan).needing(bytes * 2 / 3));
            }
        }
    }

    private void time(Case trial, BuildRequest request) throws IOException {
        Files.createDirectories(folder);
        List.of(served, requests, exchanged).forEach(count -> count.set(0));
        Map<String, BuildProcess> builds = new ConcurrentHashMap<>();
        Map<String, PeerCard> cards = new ConcurrentHashMap<>();
        List<Ended> ended = Parallel.map(HOSTS.size(), HOSTS, host -> build(trial, request, host, cards, builds));
        builds.values().forEach(BuildProcess::close);
        List<BuiltFiles> built =
                ended.stream().flatMap(each -> each.files.stream()).toList();
        BuiltCollection first = built.getFirst().collections().getFirst();
        if (built.stream().map(BuiltFiles::digest).distinct().count() != 1
                || !FileContents.checked(folder.resolve("0"), first)
                        .documents()
                        .toString()
                        .equals(expected)) {
            throw new IllegalStateException("the files do not hold the store's documents");
        }
        System.out.printf(
                "%-12s %.2f GB in %s s, and %s core-s; the store sent %.2f GB in %d requests, and peers %.2f GB%n",
                trial,
                first.bytes() / 1e9,
                ended.stream().map(Ended::seconds).toList(),
                ended.stream().map(Ended::coreSeconds).toList(),
                served.get() / 1e9,
                requests.get(),
                exchanged.get() / 1e9);
        MoreFiles.deleteRecursively(folder);
    }

    private Ended build(
            Case trial,
            BuildRequest request,
            String host,
            Map<String, PeerCard> cards,
            Map<String, BuildProcess> builds) {
        Case own = host.equals(HOSTS.getLast()) ? trial : Case.SHARED;
        if (own == Case.ONE_LATE) {
            Uninterruptibles.sleepUninterruptibly(LATE_BY);
        }
        long start = System.nanoTime();
        PeerSettings peers = new PeerSettings(HOSTS, host, new PeerPort(Ports.HOST, Ports.take(), false, false), "");
        RateLimiter incoming = RateLimiter.create(incomingBytesASecond);
        String link = relay(
                store,
                _ -> {
                    requests.incrementAndGet();
                    Uninterruptibles.sleepUninterruptibly(DISTANCE);
                },
                bytes -> {
                    incoming.acquire(bytes);
                    served.addAndGet(bytes);
                });
        BuildProcess build = BuildProcess.start(
                request.movedTo(new StoreAddress("bench", request.store().prefix(), "http://" + link)),
                new BuildSettings("snappy", own == Case.ONE_SLOW ? 1 : settings.threads(), settings.memoryBytes())
                        .among(trial == Case.ALONE ? null : peers),
                folder.resolve(host),
                KeyServer.NONE,
                directory(trial, cards, incoming),
                new EarlyJvm());
        builds.put(host, build);
        Duration used = Duration.ZERO;
        while (true) {
            used = build.handle().info().totalCpuDuration().orElse(used);
            Optional<BuiltFiles> built = build.await(Duration.ofMillis(50));
            boolean isHalfWay =
                    2 * build.progress().bytesDone() > build.progress().bytesTotal();
            if (built.isEmpty() && isHalfWay && own == Case.ONE_KILLED) {
                build.close();
            } else if (built.isEmpty() && isHalfWay && own == Case.ONE_FROZEN) {
                Io.get(new ProcessBuilder(
                        "kill", "-STOP", Long.toString(build.handle().pid()))::start);
            } else if (built.isEmpty()) {
                continue;
            }
            return new Ended(
                    built,
                    Math.round((System.nanoTime() - start) / 1e8) / 10.0,
                    Math.round(used.toMillis() / 100.0) / 10.0);
        }
    }

    /** One member's, who reaches each peer through a relay of its own. */
    private PeerDirectory directory(Case trial, Map<String, PeerCard> cards, RateLimiter incoming) {
        Map<PeerCard, PeerCard> relayed = new ConcurrentHashMap<>();
        return new PeerDirectory() {
            @Override
            public void publish(PeerCard card) {
                cards.put(card.host(), card);
            }

            @Override
            public List<PeerCard> cards() {
                return cards.values().stream()
                        .map(card -> relayed.computeIfAbsent(card, _ -> throughRelay(card, trial, incoming)))
                        .toList();
            }
        };
    }

    private PeerCard throughRelay(PeerCard card, Case trial, RateLimiter incoming) {
        RateLimiter link = RateLimiter.create(trial == Case.SLOW_LINKS ? SLOW_BYTES_A_SECOND : incomingBytesASecond);
        String address = trial == Case.CLOSED_PORTS
                ? Ports.HOST + ":" + Ports.take()
                : relay(HostAndPort.fromString(Objects.requireNonNull(card.address())), _ -> {}, bytes -> {
                    link.acquire(bytes);
                    incoming.acquire(bytes);
                    exchanged.addAndGet(bytes);
                });
        return new PeerCard(card.host(), address, card.certificate(), card.terms());
    }

    /** Returns its address. */
    private static String relay(HostAndPort target, IntConsumer beforeAsking, IntConsumer beforeReplying) {
        ServerSocket port = Io.get(() -> new ServerSocket(0, 1024, InetAddress.getLoopbackAddress()));
        Thread.startVirtualThread(() -> Io.run(() -> {
            while (true) {
                Socket client = port.accept();
                Thread.startVirtualThread(() -> {
                    try (client;
                            Socket server = new Socket(target.getHost(), target.getPort())) {
                        Thread.startVirtualThread(() -> copy(client, server, beforeAsking));
                        copy(server, client, beforeReplying);
                    } catch (IOException _) {
                        // Its target has gone.
                    }
                });
            }
        }));
        return Ports.HOST + ":" + port.getLocalPort();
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
