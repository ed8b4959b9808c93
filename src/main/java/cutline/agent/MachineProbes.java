package cutline.agent;

import com.google.common.collect.Comparators;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Budget;
import cutline.control.AgentInfo;
import cutline.control.ControlSnapshot;
import cutline.control.LiveAgents;
import cutline.control.Machines;
import cutline.control.Measurement;
import cutline.control.ProbeRequest;
import cutline.control.Rows;
import cutline.hardware.DiskProbe;
import cutline.hardware.DiskRates;
import cutline.hardware.Hardware;
import cutline.hardware.ProcessorProbe;
import cutline.hardware.StoreProbe;
import cutline.hardware.StoreRates;
import cutline.job.AgentContext;
import cutline.job.Faults;
import cutline.mongo.Server;
import cutline.store.StoreAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.bson.BsonBoolean;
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
    private @Nullable String answered;
    private @Nullable Thread running;

    MachineProbes(AgentContext context, Supplier<Optional<Path>> dataFolder) {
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

    private void answer(ProbeRequest request) {
        String host = context.member().host();
        Hardware none = Hardware.unmeasured(Budget.ofProcess().processors());
        Optional<Hardware> measured = attempt("its machine", () -> measure(request, none.cores()));
        if (measured.isEmpty() && isBusy()) {
            return; // So that it is asked again.
        }
        Hardware found = measured.orElse(none);
        attempt("its machine", () -> {
            Rows<Measurement> rows = Measurement.rows(context.control());
            Optional<Measurement> last =
                    rows.value(host).filter(kept -> kept.hardware().cores() == none.cores());
            String lastStore = last.map(Measurement::store).orElse(null);
            String store = request.store() == null ? lastStore : request.store().describe();
            Hardware kept = last.map(Measurement::hardware)
                    .map(earlier -> store != null && store.equals(lastStore) ? earlier : earlier.withoutStore())
                    .orElse(none);
            return Optional.of(rows.put(host, new Measurement(host, request.id(), found.orElse(kept), store)));
        });
    }

    private Optional<Hardware> measure(ProbeRequest request, int cores) {
        StoreAddress store = request.store();
        if (holdsNoShard()) {
            return Optional.empty();
        }
        List<AgentInfo> group =
                LiveAgents.of(context.control()).in(context.group()::equals).all();
        List<String> secondaries = group.stream()
                .filter(agent -> !agent.memberState().equals("PRIMARY"))
                .map(AgentInfo::host)
                .sorted()
                .toList();
        int place = secondaries.indexOf(context.member().host());
        boolean inUse = holdsUserData();
        if (inUse && place < 0 && !secondaries.isEmpty()) {
            return Optional.empty();
        }
        int readers = Math.max(1, inUse ? secondaries.size() : group.size());
        boolean first = place == 0 || secondaries.isEmpty();
        Duration start = context.clock().uptime();
        Optional<StoreRates> rates = Optional.empty();
        if (store != null) {
            rates = attempt("its way to the store", () -> read(context.archive(store), readers, first));
        }
        if (request.onlyWhatIsUnknown()
                && Machines.of(context.control())
                                .measuredAt(context.member().host())
                                .disk()
                        != null) {
            return Optional.of(new Hardware(cores, null, null, rates.orElse(null)));
        }
        Duration turn = (rates.isPresent() ? StoreProbe.TIME : Duration.ZERO)
                .plus(DiskProbe.TIME.multipliedBy(inUse ? Math.max(0, place) : 0));
        context.clock()
                .sleep(Comparators.max(Duration.ZERO, turn.minus(context.clock().since(start))));
        if (isBusy()) {
            return Optional.empty();
        }
        double speed = ProcessorProbe.speed(cores);
        Optional<DiskRates> disk = dataFolder
                .get()
                .flatMap(folder -> attempt("its disk", () -> DiskProbe.measure(folder, context.clock())));
        return Optional.of(new Hardware(cores, speed, disk.orElse(null), rates.orElse(null)));
    }

    private boolean isBusy() {
        return context.controlSnapshot().get().operation() != null;
    }

    /** What this shard would most likely be restored from: its namesake, or else any of the store's shards. */
    private Optional<StoreRates> read(Archive archive, int readers, boolean goesOnAlone) {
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
                        archive.store(), Archive.groupFolder(group.id()) + "/", readers, goesOnAlone, context.clock()));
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
