package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.filebuild.peers.PeerDirectory;
import cutline.index.KeyServer;
import cutline.kit.Lab;
import cutline.lab.generated.GeneratedRequest;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.LocalStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BuildProcessIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final BuildSettings SMALL = new BuildSettings("snappy", 2, 288 << 20);
    private static final StoreShape SHAPE = StoreShape.parse("150000-8");
    private static final GeneratedStore GENERATED = new GeneratedStore(SHAPE);
    private static LocalStore store;

    /** Stands in for an agent: starts a build, prints its process id, and waits to be killed. */
    public static void main(String[] arguments) throws InterruptedException {
        BuildProcess build = BuildProcess.start(request(arguments[0]), SMALL, Path.of(arguments[1]));
        System.out.println(build.handle().pid());
        Thread.sleep(PATIENCE);
    }

    @BeforeAll
    static void fillStore() {
        store = LAB.store();
        try (ObjectStore opened = Stores.open(request(store.endpoint()).store())) {
            GENERATED.writeTo(opened);
        }
    }

    @Test
    void aKilledBuildIsStartedAgainAndEndsRightInTheLeastMemory() {
        Path folder = LAB.newFolder().resolve("build");
        BuildRequest request = request(store.endpoint());
        try (BuildProcess build = BuildProcess.start(request, SMALL, folder)) {
            Await.until(
                    "a table file",
                    PATIENCE,
                    () -> folder.resolve("collection-0.wt").toFile().exists());
            build.handle().destroyForcibly();

            assertThatThrownBy(() -> build.await(PATIENCE))
                    .isNotInstanceOf(Failure.class)
                    .hasMessageContaining("died");
        }
        try (BuildProcess build = BuildProcess.start(request, SMALL, folder)) {
            BuiltFiles built = build.await(PATIENCE).orElseThrow();

            assertThat(FileContents.checked(folder, built.collections().getFirst())
                            .documents())
                    .isEqualTo(GENERATED.expected());
            assertThat(build.progress().bytesDone())
                    .isGreaterThan(GENERATED.expected().bytes());
        }
    }

    @Test
    void aBuildWithALargeHeapAndManyThreadsEndsRight() {
        Path folder = LAB.newFolder().resolve("build");
        BuildRequest request = new BuildRequest(
                request(store.endpoint()).store(), GENERATED.end(), null, List.of(GeneratedRequest.shipments(20)));

        try (BuildProcess build = BuildProcess.start(request, new BuildSettings("snappy", 24, 1536 << 20), folder)) {
            BuiltCollection built =
                    build.await(PATIENCE).orElseThrow().collections().getFirst();

            assertThat(FileContents.checked(folder, built).documents()).isEqualTo(GENERATED.expected());
            assertThat(built.indexes()).hasSize(20);
        }
    }

    @Test
    void documentsOf16MegabytesFitInTheLeastMemory() {
        StoreAddress address = new StoreAddress(LocalStore.BUCKET, "large", store.endpoint());
        // The last is small enough to be a witness, without which the index would be left to the server.
        List<BsonDocument> documents = IntStream.rangeClosed(0, 12)
                .mapToObj(id -> {
                    byte[] noise = new byte[id < 12 ? 16_700_000 : 1];
                    new Random(id).nextBytes(noise);
                    return Fields.of("_id", id, "tags", List.of(id), "noise", new BsonBinary(noise));
                })
                .toList();
        try (ObjectStore opened = Stores.open(address)) {
            new StoredImages().unsharded("large", documents).writeTo(opened);
        }
        CollectionRequest large = StoredImages.request(
                "large", StoredImages.SHARDS, StoredImages.indexes("{v: 2, key: {tags: 1}, name: 'tags'}"));
        BuildRequest request = new BuildRequest(address, StoredImages.TIME, null, List.of(large));
        Path folder = LAB.newFolder().resolve("build");

        try (BuildProcess build = BuildProcess.start(request, SMALL, folder)) {
            BuiltCollection built = build.await(PATIENCE).orElseThrow().collection("shop.large");

            assertThat(FileContents.checked(folder, built).documents().documents())
                    .isEqualTo(documents.size());
            assertThat(built.witnesses()).hasSize(1);
            assertThat(built.indexes()).anyMatch(index -> index.name().equals("tags"));
        }
    }

    @Test
    void aBuildAtFullPaceDoesNotAskWhoWrites() {
        for (boolean fullPace : List.of(false, true)) {
            AtomicInteger asked = new AtomicInteger();
            try (BuildProcess build = BuildProcess.start(
                    request(store.endpoint()).withFullPace(fullPace),
                    SMALL,
                    LAB.newFolder().resolve("build"))) {
                for (int millis : List.of(1000, 2000)) {
                    build.observe(
                            Fields.of("uptimeMillis", millis, "opcounters", Fields.of("insert", millis)),
                            asked::incrementAndGet);
                }
            }
            assertThat(asked).hasValue(fullPace ? 0 : 1);
        }
    }

    @Test
    void aFailureReachesTheAgentInItsOwnWords() {
        BuildRequest usual = request(store.endpoint());
        BuildRequest unknown = new BuildRequest(
                usual.store(), usual.time(), null, List.of(StoredImages.request("none", List.of(), List.of())));
        try (BuildProcess build =
                BuildProcess.start(unknown, SMALL, LAB.newFolder().resolve("build"))) {
            assertThatThrownBy(() -> build.await(PATIENCE))
                    .isInstanceOf(Failure.class)
                    .hasMessageStartingWith("the backup has no shop.none");
        }
    }

    @Test
    void aJvmThatIsRefusedItsMemorySaysSo() {
        BuildSettings petabyte = new BuildSettings("snappy", 2, 1L << 50);
        try (BuildProcess build = BuildProcess.start(
                request(store.endpoint()), petabyte, LAB.newFolder().resolve("build"))) {
            assertThatThrownBy(() -> build.await(PATIENCE))
                    .isNotInstanceOf(Failure.class)
                    .hasMessageContainingAll("died", "Could not reserve enough space");
        }
    }

    @Test
    void oneThatHangsAsItStartsIsNotAwaited() {
        try (EarlyJvm early = new EarlyJvm()) {
            Child.signal(startEarly(early), "STOP");
            try (BuildProcess build = startWith(early, 1, LAB.newFolder().resolve("build"))) {
                assertThatThrownBy(() -> build.await(PATIENCE, Duration.ofSeconds(1)))
                        .isNotInstanceOf(Failure.class)
                        .hasMessageContaining("did not start in");
            }
        }
    }

    @Test
    void aBuildRunsInTheJvmThatWasStartedForIt() {
        Path folder = LAB.newFolder().resolve("build");
        try (EarlyJvm early = new EarlyJvm()) {
            ProcessHandle waiting = startEarly(early);
            try (BuildProcess build = startWith(early, 1, folder)) {
                BuiltFiles built = build.await(PATIENCE).orElseThrow();

                assertThat(build.handle()).isEqualTo(waiting);
                assertThat(FileContents.checked(folder, built.collections().getFirst())
                                .documents())
                        .isEqualTo(GENERATED.expected());
            }
        }
    }

    @Test
    void oneThatHasDiedOrIsTooSmallIsNotUsed() {
        try (EarlyJvm early = new EarlyJvm()) {
            ProcessHandle dead = startEarly(early);
            dead.destroyForcibly();
            Await.until("it to be gone", PATIENCE, () -> early.handle().isEmpty());
            try (BuildProcess build = startWith(early, 1, LAB.newFolder().resolve("build"))) {
                assertThat(build.handle()).isNotEqualTo(dead);
            }

            ProcessHandle small = startEarly(early);
            try (BuildProcess build = startWith(early, 1L << 40, LAB.newFolder().resolve("build"))) {
                assertThat(build.handle()).isNotEqualTo(small);
                Await.until("it to be ended", PATIENCE, () -> !small.isAlive());
            }
        }
    }

    @Test
    void theBuildDiesWithItsAgent() throws IOException {
        Path folder = LAB.newFolder().resolve("build");
        // The lock keeps the build from ending by itself.
        try (FileChannel _ = new BuildFolder(folder).lock()) {
            Process agent = new ProcessBuilder(
                            ProcessHandle.current().info().command().orElseThrow(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            BuildProcessIT.class.getName(),
                            store.endpoint(),
                            folder.toString())
                    .start();
            ProcessHandle build = ProcessHandle.of(Long.parseLong(
                            agent.inputReader(StandardCharsets.UTF_8).readLine()))
                    .orElseThrow();
            Await.until("the build to be under way", PATIENCE, () -> processorTime(build) > 300);

            agent.destroyForcibly();

            // One that nobody has reaped yet has no command any more.
            Await.until(
                    "the build to die", PATIENCE, () -> build.info().command().isEmpty());
        }
    }

    private static ProcessHandle startEarly(EarlyJvm early) {
        BuildRequest request = request(store.endpoint());
        early.expect(() -> Optional.of(new BuildNotice(request.store(), request.time(), "any", true, true)));
        return Await.value("a JVM", early::handle);
    }

    private static BuildProcess startWith(EarlyJvm early, long diskBytes, Path folder) {
        return BuildProcess.start(
                request(store.endpoint()).needing(diskBytes),
                BuildSettings.of("snappy"),
                folder,
                KeyServer.NONE,
                PeerDirectory.NONE,
                early);
    }

    private static long processorTime(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toMillis();
    }

    private static BuildRequest request(String endpoint) {
        StoreAddress address = new StoreAddress(LocalStore.BUCKET, "", endpoint);
        return new BuildRequest(address, GENERATED.end(), null, List.of(GeneratedRequest.shipments(5)));
    }
}
