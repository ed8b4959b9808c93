package cutline.agent;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Budget;
import cutline.control.AgentInfo;
import cutline.control.ControlSnapshot;
import cutline.control.LiveAgents;
import cutline.control.Machines;
import cutline.control.Measurement;
import cutline.control.ProbeRequest;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.hardware.DiskProbe;
import cutline.hardware.DiskRates;
import cutline.hardware.Hardware;
import cutline.hardware.Limit.Resource;
import cutline.hardware.ProcessorProbe;
import cutline.hardware.StoreProbe;
import cutline.hardware.StoreRates;
import cutline.job.AgentContext;
import cutline.job.Faults;
import cutline.mongo.Server;
import cutline.restore.files.member.ShareAt;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.bson.BsonBoolean;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers a {@link ProbeRequest}. To spare clients, a primary that holds their data leaves it to its secondaries, and those
 * take turns at their disks, so that a majority can always commit.
 */
final class MachineProbes {
    private static final Logger LOG = LoggerFactory.getLogger(MachineProbes.class);
    private static final Set<String> SYSTEM_DATABASES = Set.of("admin", "config", "local");

    private final AgentContext context;
    private final Supplier<Optional<Path>> dataFolder;
    private final ShareAt shareAt;
    private @Nullable PeerProbe peers;
    private @Nullable Thread listening;
    private @Nullable String answered;
    private @Nullable Thread running;
    private volatile boolean hasRead;

    /** @param wasCold whether the store's rates were thrown away, as a fresh client reads at a tenth of its later speed */
    private record Probed(Hardware hardware, boolean wasCold) {}

    private record Turn(List<String> readers, boolean readsOnAlone, int disksBefore) {}

    MachineProbes(AgentContext context, Supplier<Optional<Path>> dataFolder, ShareAt shareAt) {
        this.shareAt = shareAt;
        this.context = context;
        this.dataFolder = dataFolder;
    }

    /** The probes get a thread of their own, as a dead store may hold it for long. */
    void look() {
        ControlSnapshot snapshot = context.controlSnapshot().get();
        ProbeRequest request = snapshot.probeRequest();
        if (request != null
                && !request.id().equals(answered)
                && snapshot.operation() == null
                && (running == null || !running.isAlive())) {
            answered = request.id();
            running = Thread.ofPlatform().daemon().name("probes").start(() -> answer(request));
        }
    }

    /** The peers come first, as a restore that does not wait for the answer will soon want their ports. */
    private void answer(ProbeRequest request) {
        Optional<PeerProbe> ways = attempt("its port", () -> listen(request));
        Optional<Turn> turn = attempt("its machine", this::turn);
        Optional<PeerProbe.Found> found = ways.flatMap(probe -> attempt(
                "its way to its peers",
                () -> Optional.of(probe.call(turn.map(Turn::readers).orElse(List.of())))));
        Optional<Probed> probed = turn.flatMap(own -> attempt("its machine", () -> measure(request, own)));
        // One that an operation has cut short is left unanswered, so that it is asked again.
        if (probed.isPresent() || !isBusy()) {
            attempt(
                    "its machine",
                    () -> Optional.of(save(request, probed.orElse(new Probed(unmeasured(), false)), found)));
        }
    }

    /** With the earlier figures for what was not measured this time. */
    private Row<Measurement> save(ProbeRequest request, Probed probed, Optional<PeerProbe.Found> ways) {
        String host = context.member().host();
        Rows<Measurement> rows = Measurement.rows(context.control());
        Optional<Measurement> last = rows.value(host)
                .filter(kept -> kept.hardware().cores() == probed.hardware().cores());
        String lastStore = last.map(Measurement::store).orElse(null);
        String store = request.store() == null ? lastStore : request.store().describe();
        Hardware kept = last.map(Measurement::hardware)
                .map(earlier -> store != null && store.equals(lastStore) ? earlier : earlier.withStore(null))
                .orElse(unmeasured());
        return rows.put(
                host,
                new Measurement(
                        host,
                        request.id(),
                        probed.hardware()
                                .receiving(ways.map(PeerProbe.Found::rates).orElse(null))
                                .orElse(kept),
                        probed.wasCold() ? null : store,
                        ways.map(PeerProbe.Found::unreached)
                                .or(() -> last.map(Measurement::unreached))
                                .orElse(null)));
    }

    /** Empty if this member never builds with others. */
    private Optional<PeerProbe> listen(ProbeRequest request) {
        Optional.ofNullable(peers).ifPresent(PeerProbe::stopListening);
        Optional.ofNullable(listening).ifPresent(Uninterruptibles::joinUninterruptibly);
        return shareAt.portBeside(context.member().host())
                .filter(_ -> dataFolder.get().isPresent() && !holdsNoShard())
                .map(port -> {
                    PeerProbe probe = new PeerProbe(context, request.id());
                    peers = probe;
                    listening = probe.listen(port, this::isBusy);
                    return probe;
                });
    }

    private Optional<Probed> measure(ProbeRequest request, Turn turn) {
        Duration askedAt = ProbeRequest.rows(context.control())
                .get(Rows.ONLY)
                .map(row -> context.clock().uptime().minus(row.age()))
                .orElseGet(context.clock()::uptime);
        Optional<StoreProbe.Found> read = Optional.ofNullable(request.store())
                .flatMap(store -> attempt("its way to the store", () -> read(context.archive(store), turn, askedAt)));
        boolean cold =
                !hasRead && read.filter(StoreProbe.Found::keptProcessBusy).isPresent();
        hasRead |= read.isPresent();
        StoreRates rates = read.filter(_ -> !cold).map(StoreProbe.Found::rates).orElse(null);
        int cores = unmeasured().cores();
        if (request.onlyWhatIsUnknown() && isKnown()) {
            return Optional.of(new Probed(new Hardware(cores, null, null, rates), cold));
        }
        Duration wait = DiskProbe.TIME.multipliedBy(turn.disksBefore());
        if (read.isPresent()) {
            wait = wait.plus(Comparators.max(
                    Duration.ZERO, StoreProbe.TIME.minus(context.clock().since(askedAt))));
        }
        context.clock().sleep(wait);
        // An operation that began moments after the request is still being checked.
        if ((wait.isPositive() || request.store() != null) && isBusy()) {
            return Optional.empty();
        }
        double speed = ProcessorProbe.speed(cores);
        Optional<DiskRates> disk = dataFolder
                .get()
                .flatMap(folder -> attempt("its disk", () -> DiskProbe.measure(folder, context.clock())));
        return Optional.of(new Probed(new Hardware(cores, speed, disk.orElse(null), rates), cold));
    }

    /** Empty if this member is not to be measured. */
    private Optional<Turn> turn() {
        // By the member's own word, as heartbeats may be from before an election.
        String primary = context.member()
                .server()
                .run(Server.ADMIN, Server.command("hello"))
                .getString("primary", new BsonString(""))
                .getValue();
        List<AgentInfo> group =
                LiveAgents.of(context.control()).in(context.group()::equals).all();
        boolean inUse = holdsUserData();
        List<String> readers = group.stream()
                .map(AgentInfo::host)
                .filter(host -> !inUse || group.size() == 1 || !host.equals(primary))
                .sorted()
                .toList();
        if (holdsNoShard() || !readers.contains(context.member().host())) {
            return Optional.empty();
        }
        int place = readers.indexOf(context.member().host());
        return Optional.of(new Turn(readers, place == 0, inUse ? place : 0));
    }

    private boolean isKnown() {
        return Machines.of(context.control())
                .measuredAt(context.member().host())
                .isMeasured(Resource.PROCESSOR);
    }

    private static Hardware unmeasured() {
        return Hardware.unmeasured(Budget.ofProcess().processors());
    }

    private boolean isBusy() {
        return context.controlSnapshot().get().operation() != null;
    }

    /** What this shard would most likely be restored from: its namesake, or else any of the store's shards. */
    private Optional<StoreProbe.Found> read(Archive archive, Turn turn, Duration askedAt) {
        List<Group> groups = archive.contents().groups().reversed();
        List<Group> shards = groups.stream()
                .filter(group -> group.role() != Group.Role.CONFIG)
                .toList();
        String shard = context.group().shard();
        return groups.stream()
                .filter(group -> group.shard().equals(shard))
                .findFirst()
                .or(() -> shards.stream()
                        .skip(Math.floorMod(shard.hashCode(), Math.max(1, shards.size())))
                        .findFirst())
                .flatMap(group -> StoreProbe.measure(
                        archive.store(),
                        Archive.groupFolder(group.id()) + "/",
                        turn.readers().size(),
                        turn.readsOnAlone(),
                        askedAt,
                        context.clock()));
    }

    /** A dedicated config group takes no part of the store from the shards. */
    private boolean holdsNoShard() {
        return context.group().role() == Group.Role.CONFIG
                && context.cluster().shards().stream()
                        .noneMatch(shard -> shard.name().equals(Group.CONFIG_SHARD));
    }

    private boolean holdsUserData() {
        return context
                .member()
                .server()
                .run(Server.ADMIN, Server.command("listDatabases").append("nameOnly", BsonBoolean.TRUE))
                .getArray("databases")
                .stream()
                .anyMatch(database -> !SYSTEM_DATABASES.contains(
                        database.asDocument().getString("name").getValue()));
    }

    private static <T> Optional<T> attempt(String what, Supplier<Optional<T>> probe) {
        try {
            return probe.get();
        } catch (RuntimeException e) {
            LOG.info("could not measure {}: {}", what, Faults.describe(e));
            return Optional.empty();
        }
    }
}
