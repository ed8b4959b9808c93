package cutline.restore.files.member;

import com.google.common.graph.Traverser;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.DurableFiles;
import cutline.base.Records;
import cutline.filebuild.BuildProcess;
import cutline.filebuild.BuildProgress;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuildSettings;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.EarlyJvm;
import cutline.index.KeyServer;
import cutline.mongo.Server;
import cutline.restore.files.FileSwapPlan;
import cutline.wiredtiger.swap.LockedFolder;
import cutline.wiredtiger.swap.MemberFolder;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A member's real data folder. All that the agent keeps there is in one subfolder, which {@code mongod} ignores:
 *
 * <pre>
 * cutline.side/stopped           the run that was asked to stop
 * cutline.side/withdrawn         the time before which a late member serves no reads
 * cutline.side/RESTORE/stops     how often it was stopped for these files
 * cutline.side/RESTORE/build/    the built files
 * cutline.side/RESTORE/plan      what the folder must show before they go in
 * cutline.side/RESTORE/swap/     a swap that has begun
 * cutline.side/unchecked-ID      tables that were swapped in, until they have been read again
 * cutline.side/kept/             a build that the next try goes on from
 * cutline.side/aside-TIME/       the member's own files, while it syncs afresh
 * </pre>
 */
public final class LocalMemberDisk implements MemberDisk {
    public static final String SIDE_FOLDER = "cutline.side";
    static final String ASIDE_PREFIX = "aside-";

    /** A supervisor's next start needs 50 ms to reach the lock. */
    private static final Duration LOCK_POLL = Duration.ofMillis(2);

    private static final Duration FRESH_FOR = Duration.ofMinutes(10);
    private static final Duration OBSERVE_EVERY = Duration.ofSeconds(1);

    public record Withdrawn(ClusterTime until) {}

    private final Path data;
    private final Path side;
    private final MemberFolder folder;
    private final FormatCheck format;
    private final String compressor;
    private final Server server;
    private final KeyServer keyServer;
    private final BuildCompany company;
    private final EarlyJvm early;
    private final Clock clock;
    /** It may still be reading its files for its peers. */
    private @Nullable BuildProcess finished;

    /** A build yields to the clients of {@code server}. */
    public LocalMemberDisk(
            MemberSetup setup, Server server, KeyServer keyServer, BuildCompany company, EarlyJvm early, Clock clock) {
        this.data = setup.dataPath();
        this.side = data.resolve(SIDE_FOLDER);
        this.folder = new MemberFolder(data);
        this.format = new FormatCheck(server, folder);
        this.compressor = setup.compressor();
        this.server = server;
        this.keyServer = keyServer;
        this.company = company;
        this.early = early;
        this.clock = clock;
    }

    @Override
    public Optional<String> run() {
        Path lock = data.resolve("mongod.lock");
        // In a container every run has the same process id.
        return text(lock)
                .filter(pid -> !pid.isBlank())
                .map(pid -> pid.strip() + "@" + lock.toFile().lastModified());
    }

    @Override
    public long lastWrite() {
        return Stream.of(data, data.resolve("journal"))
                .flatMap(parent -> children(parent).stream())
                .filter(File::isFile)
                .mapToLong(File::lastModified)
                .max()
                .orElse(0);
    }

    @Override
    public boolean isBarred() {
        return folder.isBarrierUp();
    }

    @Override
    public Optional<Locked> lock(Duration timeout) {
        Duration began = clock.uptime();
        Optional<LockedFolder> locked = folder.tryLock();
        while (locked.isEmpty() && clock.since(began).compareTo(timeout) < 0) {
            clock.sleep(LOCK_POLL);
            locked = folder.tryLock();
        }
        locked.ifPresent(_ -> stopServingPeers());
        return locked.map(held -> new LockedMemberDisk(held, side, run().isPresent(), clock));
    }

    @Override
    public boolean hasSideFolder() {
        return Files.exists(side);
    }

    @Override
    public void createSideFolder() {
        DurableFiles.createFolder(side);
    }

    @Override
    public List<String> restores() {
        return children(side).stream()
                .filter(File::isDirectory)
                .map(File::getName)
                .filter(name -> !name.startsWith(ASIDE_PREFIX) && !name.equals(KeptBuild.NAME))
                .sorted()
                .toList();
    }

    @Override
    public Future<Optional<String>> checkFormat() {
        return CompletableFuture.supplyAsync(format::difference, Thread::startVirtualThread);
    }

    @Override
    public Future<ClusterTime> takeCheckpoint() {
        return CompletableFuture.supplyAsync(
                () -> {
                    MongoMemberServer.takeCheckpoint(server);
                    return folder.readUnlocked().checkpointTime();
                },
                Thread::startVirtualThread);
    }

    @Override
    public RunningBuild build(String operation, BuildRequest request) {
        DurableFiles.createFolder(side.resolve(operation));
        KeptBuild.in(data).giveTo(buildFolder(side, operation));
        return new ChildBuild(BuildProcess.start(
                request,
                BuildSettings.of(compressor).among(company.settingsFor(request).orElse(null)),
                buildFolder(side, operation),
                keyServer,
                company.directory(operation),
                early));
    }

    @Override
    public boolean hasBuilt(String operation) {
        return BuiltFiles.existIn(buildFolder(side, operation));
    }

    @Override
    public Optional<BuiltFiles> built(String operation) {
        return BuiltFiles.read(buildFolder(side, operation));
    }

    @Override
    public Freshness freshness(String operation) {
        return BuiltFilesCheck.freshness(buildFolder(side, operation), clock.now(), FRESH_FOR);
    }

    @Override
    public RunningCheck checkBuilt(String operation) {
        return new BuiltFilesCheck(buildFolder(side, operation)).start();
    }

    @Override
    public boolean hasUncheckedFiles() {
        return !uncheckedLists().isEmpty();
    }

    @Override
    public RunningCheck checkSwapped() {
        return new SwappedFilesCheck(data, uncheckedLists(), () -> MongoMemberServer.takeCheckpoint(server), clock)
                .start();
    }

    private List<Path> uncheckedLists() {
        return SwappedFilesCheck.dueIn(side);
    }

    @Override
    public void keep(FileSwapPlan plan) {
        DurableFiles.write(planFile(plan.operation()), Records.toBytes(plan));
    }

    @Override
    public Optional<FileSwapPlan> plan(String operation) {
        return bytes(planFile(operation)).map(bytes -> Records.fromBytes(bytes, FileSwapPlan.class));
    }

    @Override
    public void discardBuild(String operation) {
        stopServingPeers();
        delete(buildFolder(side, operation));
    }

    @Override
    public void discard(String operation) {
        stopServingPeers();
        delete(planFile(operation));
        delete(side.resolve(operation));
    }

    @Override
    public void keepForNextTry(String operation) {
        stopServingPeers();
        KeptBuild.in(data).takeFrom(buildFolder(side, operation), clock.now());
    }

    @Override
    public void tidy() {
        KeptBuild kept = KeptBuild.in(data);
        if (kept.hasExpired(clock.now())) {
            delete(kept.folder());
        }
        if (hasSideFolder()
                && children(side).stream().allMatch(child -> child.getName().endsWith(".tmp"))) {
            delete(side);
        }
    }

    @Override
    public Optional<String> stoppedRun() {
        return text(stopFile());
    }

    @Override
    public void noteStop(String run) {
        DurableFiles.write(stopFile(), run.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void forgetStop() {
        delete(stopFile());
    }

    @Override
    public Stops stops(String operation) {
        return bytes(stopsFile(operation))
                .map(bytes -> Records.fromBytes(bytes, Stops.class))
                .orElse(Stops.NONE);
    }

    @Override
    public void noteStops(String operation, Stops stops) {
        DurableFiles.write(stopsFile(operation), Records.toBytes(stops));
    }

    @Override
    public Optional<ClusterTime> withdrawnUntil() {
        return bytes(withdrawalFile())
                .map(bytes -> Records.fromBytes(bytes, Withdrawn.class).until());
    }

    @Override
    public void noteWithdrawal(ClusterTime until) {
        DurableFiles.write(withdrawalFile(), Records.toBytes(new Withdrawn(until)));
    }

    @Override
    public void forgetWithdrawal() {
        delete(withdrawalFile());
    }

    @Override
    public boolean hasRoomForCopy() {
        // A folder that cannot be read, such as a volume's lost+found, holds nothing of the server's.
        Traverser<File> files = Traverser.forTree(
                file -> Files.isSymbolicLink(file.toPath()) || file.toPath().equals(side)
                        ? List.of()
                        : children(file.toPath()));
        long used = 0;
        for (File file : files.depthFirstPreOrder(data.toFile())) {
            used += file.length();
        }
        return data.toFile().getUsableSpace() > used;
    }

    @Override
    public void discardAside() {
        children(side).stream()
                .filter(child -> child.getName().startsWith(ASIDE_PREFIX))
                .forEach(child -> delete(child.toPath()));
    }

    private void stopServingPeers() {
        Optional.ofNullable(finished).ifPresent(BuildProcess::close);
        finished = null;
    }

    static Path buildFolder(Path side, String operation) {
        return side.resolve(operation).resolve("build");
    }

    private Path planFile(String operation) {
        return side.resolve(operation).resolve("plan");
    }

    private Path stopsFile(String operation) {
        return side.resolve(operation).resolve("stops");
    }

    private Path withdrawalFile() {
        return side.resolve("withdrawn");
    }

    private Path stopFile() {
        return side.resolve("stopped");
    }

    private static List<File> children(Path parent) {
        return Stream.ofNullable(parent.toFile().listFiles())
                .flatMap(Arrays::stream)
                .toList();
    }

    private static Optional<String> text(Path file) {
        return bytes(file).map(bytes -> new String(bytes, StandardCharsets.UTF_8));
    }

    private static Optional<byte[]> bytes(Path file) {
        try {
            return Optional.of(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void delete(Path path) {
        try {
            if (Files.exists(path)) {
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class ChildBuild implements RunningBuild {
        private final BuildProcess process;
        private Duration observedAt = Duration.ZERO;

        ChildBuild(BuildProcess process) {
            this.process = process;
        }

        @Override
        public BuildProgress progress() {
            return process.progress();
        }

        @Override
        public Optional<BuiltFiles> await(Duration timeout) {
            if (clock.since(observedAt).compareTo(OBSERVE_EVERY) >= 0) {
                observedAt = clock.uptime();
                try {
                    process.observe(
                            server.run(Server.ADMIN, Server.command("serverStatus"), OBSERVE_EVERY),
                            () -> ClientShare.ofWrites(server, OBSERVE_EVERY));
                } catch (MongoException _) {
                    // A member that is down has no clients to yield to.
                }
            }
            Optional<BuiltFiles> built = process.await(timeout);
            built.ifPresent(_ -> finished = process);
            return built;
        }

        @Override
        public boolean isServingPeer() {
            return process.isServingPeer();
        }

        @Override
        public void close() {
            process.close();
        }
    }
}
