package cutline.checker.fault;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import cutline.checker.record.History;
import cutline.checker.record.Leftovers;
import cutline.checker.record.SideFiles;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.Azurite;
import cutline.store.Emulator;
import cutline.store.GoogleStandIn;
import cutline.store.LockingBucket;
import cutline.store.server.Cable;
import cutline.store.server.FaultyStoreProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A sandbox whose agents reach MongoDB and the store through relays that can be cut. */
public final class Rig implements AutoCloseable {
    private static final int SHARDS = 2;
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);
    /** By default they stay for 15 minutes, during which their range cannot move back. */
    private static final int ORPHANS_STAY_S = 20;

    private static final List<String> MEANT_EXITS =
            List.of("this member missed a restore", "cutline_is_swapping_files");

    private final Path folder;
    private final String mongodbVersion;
    private final StoreKind storeKind;
    private final Sandbox sandbox;
    private final @Nullable Emulator emulator;
    private final FaultyStoreProxy proxy;
    private final StoreTap tap;
    private final CommandDelay commandDelay = new CommandDelay();
    private final Map<Node, Cable> cables = new HashMap<>();

    public Rig(Path folder, String mongodbVersion, StoreKind storeKind) throws IOException {
        this.storeKind = storeKind;
        this.folder = folder;
        this.mongodbVersion = mongodbVersion;
        ClusterSpec spec = ClusterSpec.sharded(SHARDS)
                .version(mongodbVersion)
                .electionTimeout(ELECTION_TIMEOUT)
                .mongodArguments("--setParameter", "orphanCleanupDelaySecs=" + ORPHANS_STAY_S)
                .testCommands();
        sandbox = Sandbox.startWithoutAgents(spec, folder);
        emulator = switch (storeKind) {
            case S3, FILE -> null;
            case MINIO -> new LockingBucket(folder);
            case GOOGLE -> new GoogleStandIn();
            case AZURE -> new Azurite(sandbox.logs());
        };
        proxy = new FaultyStoreProxy(emulator == null ? sandbox.store().endpoint() : emulator.endpoint());
        tap = new StoreTap(proxy, sandbox.store().bucketFolder().resolve("..").normalize());
        for (Node member : sandbox.cluster().members()) {
            cables.put(member, new Cable(commandDelay::admit));
        }
        sandbox.cluster().members().forEach(this::startAgent);
    }

    public Sandbox sandbox() {
        return sandbox;
    }

    /** The store's URL, and then any {@code --endpoint} option. */
    public List<String> storeArguments() {
        return storeKind == StoreKind.FILE
                ? List.of(storeKind.scheme().toString() + sandbox.store().bucketFolder())
                : List.of(
                        storeKind.scheme() + LocalStore.BUCKET + "/" + LocalStore.PREFIX,
                        "--endpoint",
                        proxy.endpoint());
    }

    public StoreKind storeKind() {
        return storeKind;
    }

    /** Of a store on MinIO. Returns the keys that stay. */
    public Set<String> wipeStore() {
        return ((LockingBucket) Objects.requireNonNull(emulator))
                .removeAllThatCanBe(LocalStore.PREFIX)
                .keySet();
    }

    /** Leaves only the store, and that after a crash. */
    public void loseCluster() {
        sandbox.destroyCluster();
        sandbox.store().process().kill();
        sandbox.store().start();
    }

    /** An empty one with a shard more, and other names. */
    public Sandbox startAnotherCluster() {
        ClusterSpec spec =
                ClusterSpec.sharded(SHARDS + 1).members(1).prefix("new-").version(mongodbVersion);
        return Sandbox.start(spec, Folders.create(folder.resolve("another")));
    }

    public Sandbox startStandbyCluster() {
        ClusterSpec spec =
                ClusterSpec.sharded(SHARDS).members(1).prefix("spare-").version(mongodbVersion);
        return Sandbox.start(spec, Folders.create(folder.resolve("standby")));
    }

    public CommandDelay commandDelay() {
        return commandDelay;
    }

    Sandbox startClusterToCloneInto() {
        ClusterSpec spec = ClusterSpec.sharded(SHARDS).members(1).version(mongodbVersion);
        return Sandbox.startWithoutAgents(spec, Folders.createTemporary(folder, "clone"));
    }

    public void recordStoreInto(History history) {
        if (storeKind == StoreKind.S3) {
            tap.recordInto(history);
        }
    }

    void startAgent(Node member) {
        sandbox.startAgent(member, agentOf(member));
    }

    /** An empty member cannot tell its agent where the cluster is. */
    void startAgentForRebuild(Node member) {
        sandbox.startAgent(
                member,
                agentOf(member)
                        .withArguments(
                                "--cluster",
                                sandbox.cluster().uri() + cable(member).uriOptions()));
    }

    private AgentSpec agentOf(Node member) {
        return AgentSpec.of(member.uri() + cable(member).uriOptions()).withArguments("--listen", "off");
    }

    /** Whether its last start met the lock of an agent that was looking at its files. A service manager tries again. */
    boolean foundFolderLocked(Node member) {
        return !member.process().isAlive()
                && firstOfLastRun(member, "DBPathInUse").isPresent();
    }

    /** Once the agents have had {@link Leftovers#BOUND} to tidy. */
    public SideFiles sideFiles() {
        Instant deadline = Instant.now().plus(Leftovers.BOUND);
        while (true) {
            boolean overdue = Instant.now().isAfter(deadline);
            List<String> left = Await.value(
                    "the members' folders",
                    () -> Optional.of(sandbox.cluster().members().stream()
                            .flatMap(Rig::sideFiles)
                            .toList()));
            if (left.isEmpty() || overdue) {
                return new SideFiles(left);
            }
            sleepUninterruptibly(Duration.ofSeconds(1));
        }
    }

    private static Stream<String> sideFiles(Node member) {
        Stream<String> folders = Stream.of(
                        Objects.requireNonNull(member.dataFolder().toFile().list()))
                .filter(name -> name.startsWith("cutline."));
        Stream<String> tripwires =
                member.client().getDatabase("admin").listCollectionNames().into(new ArrayList<>()).stream()
                        .filter(name -> name.startsWith("cutline.tripwire."));
        return Stream.concat(folders, tripwires).map(name -> member + " has " + name);
    }

    /** The first fatal line of its last run, if it has ended by itself and not as docs/files.md says that it must. */
    Optional<String> crashOf(Node member) {
        if (member.process().isAlive()
                || MEANT_EXITS.stream()
                        .anyMatch(words -> firstOfLastRun(member, words).isPresent())) {
            return Optional.empty();
        }
        return firstOfLastRun(member, "\"s\":\"F\"").filter(line -> !isTripwire(line));
    }

    /** MongoDB 8.3 cuts the entry short in its log, before the words that say why the member exits. */
    private static boolean isTripwire(String fatalLine) {
        return fatalLine.contains("BSONObjectTooLarge") && fatalLine.contains("\"ns\":\"admin.cutline.tripwire.");
    }

    /** Whether its peers' oplogs begin after its own ends, as when both have been emptied since its disk was copied. */
    boolean isTooStale(Node member) {
        return firstOfLastRun(member, "Too stale to catch up").isPresent();
    }

    private static Optional<String> firstOfLastRun(Node member, String words) {
        String log = member.process().log();
        return log.substring(Math.max(0, log.lastIndexOf("\"MongoDB starting\"")))
                .lines()
                .filter(line -> line.contains(words))
                .findFirst();
    }

    String mongodbVersion() {
        return mongodbVersion;
    }

    FaultyStoreProxy proxy() {
        return proxy;
    }

    Cable cable(Node member) {
        return Objects.requireNonNull(cables.get(member));
    }

    StoreTap tap() {
        return tap;
    }

    Path savedCopy(String name) {
        return folder.resolve("data").resolve("old-" + name);
    }

    @Override
    public void close() throws IOException {
        sandbox.close();
        proxy.close();
        Optional.ofNullable(emulator).ifPresent(Emulator::close);
        for (Cable cable : cables.values()) {
            cable.close();
        }
    }
}
