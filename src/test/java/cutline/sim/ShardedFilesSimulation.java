package cutline.sim;

import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.restore.files.FilesProgress;
import cutline.restore.files.FilesTasks;
import cutline.restore.files.GroupState;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.Phase;
import cutline.restore.protocol.State;
import cutline.restore.protocol.Verdicts;
import cutline.sim.ReplicatedData.Kind;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * One seeded run of restores by files into two shards, with the real leader, workers, {@link FilesTasks} and members. In half of the
 * runs one is a config shard. Leaders and holders are replaced, members are killed, frozen or late, builds differ, and clients write to
 * staging and move its ranges. In the calm a restore must succeed, although one shard waits longer for a member than an oplog lasts.
 */
public final class ShardedFilesSimulation {
    private static final Duration STORM = Duration.ofSeconds(90);
    /** The longest pause, freeze or late request. */
    private static final Duration SETTLING = Duration.ofSeconds(60);

    private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(10);
    private static final Duration SHORT_OPLOG = Duration.ofSeconds(60);
    private static final Duration BRAKE = Duration.ofSeconds(15);
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final World world;
    private final List<FakeReplicaSet> sets;
    private boolean storming = true;
    private int restores;

    /** See {@link Simulation.Seeds}. */
    public static final class Seeds implements LongConsumer {
        @Override
        public void accept(long seed) {
            ShardedFilesSimulation simulation = new ShardedFilesSimulation(seed);
            simulation.world.run(simulation::run);
        }
    }

    /** The storm seldom brings a restore so far, and then has a client write at just the wrong moment. */
    public static final class WritesAtTheHandOver implements LongConsumer {
        @Override
        public void accept(long seed) {
            ShardedFilesSimulation simulation = new ShardedFilesSimulation(seed);
            simulation.world.run(() -> {
                simulation.start();
                simulation.writeAfterSearches();
                simulation.repeat(1, simulation::startRestore);
                simulation.world.sleep(STORM);
            });
        }
    }

    private ShardedFilesSimulation(long seed) {
        this.world = new World(seed);
        int first = world.random.nextInt(2);
        this.sets = world.groups.subList(first, first + 2).stream()
                .map(each -> new FakeReplicaSet(world, each.group, each.group.name()))
                .toList();
    }

    private void run() {
        start();
        storm();
        calmDown();
    }

    private void start() {
        world.compacting = false;
        for (FakeGroup group : world.groups) {
            FakeReplicaSet set = world.files.get(group.group);
            if (set != null) {
                set.holdsControlRows = group.group.leads();
                set.brakeLasts = BRAKE;
                world.scheduler.spawn(set::run);
                set.members.forEach(member -> SimAgent.keepRunning(world, group, member.host, true));
                world.scheduler.spawn(set::watchLateMembers);
            } else if (group.group.leads()) {
                Stream.of("config0", "config1").forEach(host -> SimAgent.keepRunning(world, group, host, true));
            }
        }
        await("a first checkpoint", () -> {
            members().forEach(FakeMongod::takeCheckpoint);
            return members().allMatch(member -> member.checkpoint > 0);
        });
        world.scheduler.spawn(this::watchTheOrder);
    }

    private void storm() {
        world.requestFaults = world.random.nextDouble(0.005);
        world.processFaults = world.random.nextDouble(0.001);
        world.lastingErrors = world.random.nextBoolean() ? 0 : world.random.nextDouble(0.15);
        repeat(2, this::startRestore);
        repeat(world.random.nextInt(60, 600), this::cancel);
        repeat(world.random.nextInt(10, 100), () -> anySet().strikeAMember());
        for (FakeReplicaSet set : sets) {
            set.mayLeaveSlowMembers = world.random.nextBoolean() && !set.holdsControlRows;
        }
        if (world.strikes(0.3)) {
            anySet().anyMember().buildPace = 0.05;
        }
        if (world.strikes(0.5)) {
            writeAfterSearches();
        }
        if (world.strikes(0.2)) {
            repeat(60, () -> moveARangeFrom(anySet()));
        }
        world.sleep(STORM);
    }

    private void repeat(int longestGapSeconds, Runnable action) {
        world.scheduler.spawn(() -> {
            for (world.sleep(world.upToSeconds(longestGapSeconds));
                    storming;
                    world.sleep(world.upToSeconds(longestGapSeconds))) {
                action.run();
            }
        });
    }

    private void startRestore() {
        if (world.control.operations().running().isEmpty()) {
            String id = "restore%03d".formatted(restores++);
            world.cluster.want(id, ClusterTime.MIN);
            Request request = new Request(
                    ClusterTime.MIN,
                    new StoreAddress("another", "", null),
                    Scope.EVERYTHING,
                    Request.Method.FILES,
                    List.of(),
                    false,
                    false,
                    false,
                    List.of());
            world.control
                    .operations()
                    .start(new Operation(
                            id, Operation.Kind.RESTORE, "client", world.now(), Records.toDocument(request), null));
        }
    }

    private void cancel() {
        try {
            world.control
                    .operations()
                    .running()
                    .ifPresent(running -> new Verdicts(world.control).cancel(running, "cancelled"));
        } catch (Refused tooLate) {
            // It goes on to the switch.
        }
    }

    /** A gap would be just after one of the last searches, where one searcher hands over to the next. */
    private void writeAfterSearches() {
        sets.forEach(set -> set.afterASearch = () -> {
            if (storming && world.strikes(areAllPastRestarts() ? 0.25 : 0.002)) {
                writeToStaging(set);
            }
        });
    }

    private boolean areAllPastRestarts() {
        return preparing().stream()
                        .flatMap(this::progress)
                        .filter(own -> world.files.containsKey(own.group()) && isPastRestarts(own))
                        .count()
                == sets.size();
    }

    /** Only until writes are blocked: {@link RestoreSimulation} has the clients that pass the block. */
    private void writeToStaging(FakeReplicaSet set) {
        preparing().filter(_ -> set.primary() != null).ifPresent(id -> set.append(Kind.STRAY_WRITE, id));
    }

    /** Once the donor has the documents, a move takes them along. */
    private void moveARangeFrom(FakeReplicaSet donor) {
        preparing()
                .filter(id -> donor.members.stream()
                        .noneMatch(member -> member.data.staging().get(id) == ReplicatedData.Documents.EXACT))
                .filter(id -> progress(id).anyMatch(own -> own.group().equals(donor.group) && !isPastRestarts(own)))
                .ifPresent(donor.gaveAwayAnEmptyRange::add);
    }

    private Optional<String> preparing() {
        return State.rows(world.control)
                .value(Rows.ONLY)
                .filter(state -> state.phase() == Phase.PREPARING)
                .map(State::operation);
    }

    /** A shard's restarts need the control rows, which a config shard's restarts take away. */
    private void watchTheOrder() {
        while (true) {
            world.sleep(SECOND);
            preparing()
                    .filter(id ->
                            progress(id).anyMatch(own -> own.group().leads() && own.state() == GroupState.ADOPTING))
                    .ifPresent(id -> Violation.unless(
                            progress(id)
                                            .filter(ShardedFilesSimulation::isPastRestarts)
                                            .count()
                                    == sets.size() - 1,
                            this,
                            "the config shard restarts for %s before another shard has",
                            id));
        }
    }

    private Stream<FilesProgress> progress(String id) {
        return world.control.leases().of(id).stream()
                .map(Row::value)
                .flatMap(lease -> FilesProgress.of(lease).stream());
    }

    private static boolean isPastRestarts(FilesProgress progress) {
        return progress.state().compareTo(GroupState.ADOPTING) > 0;
    }

    private void calmDown() {
        storming = false;
        world.requestFaults = 0;
        world.processFaults = 0;
        world.lastingErrors = 0;
        members().forEach(member -> {
            member.pace = 1;
            member.buildPace = 1;
        });
        world.sleep(SETTLING);
        await("the members' return", this::isAtRest);
        FakeMongod late = sets.getLast().anyMember();
        late.pace = 0;
        late.buildPace = 0;
        for (FakeReplicaSet set : sets) {
            set.searchable = SHORT_OPLOG;
            set.invariants.expectsLateMembersWithdrawn = true;
        }
        String id = restoreInTheCalm();
        late.pace = 1;
        late.buildPace = 1;
        await("the late member's return", this::isAtRest);
        members()
                .forEach(member -> Violation.unless(
                        member.data.liveFrom().equals(id), this, "%s lacks the restored data", member.host));
    }

    private String restoreInTheCalm() {
        startRestore();
        String id = world.control.operations().running().orElseThrow().id();
        await(id, () -> world.control.operations().running().isEmpty());
        Result result = world.control.operations().result(id).orElseThrow();
        Violation.unless(result.done(), this, "%s failed in the calm: %s", id, result.reason());
        return id;
    }

    private boolean isAtRest() {
        return world.control.operations().running().isEmpty() && sets.stream().allMatch(FakeReplicaSet::isAtRest);
    }

    private FakeReplicaSet anySet() {
        return sets.get(world.random.nextInt(sets.size()));
    }

    private Stream<FakeMongod> members() {
        return sets.stream().flatMap(set -> set.members.stream());
    }

    private void await(String what, BooleanSupplier condition) {
        Duration began = world.uptime();
        while (!condition.getAsBoolean()) {
            if (world.since(began).compareTo(LONGEST_RECOVERY) >= 0) {
                Violation.unless(
                        false,
                        this,
                        "%s is stuck: %s; %s",
                        what,
                        State.rows(world.control).value(Rows.ONLY).map(State::phase),
                        sets);
            }
            world.sleep(SECOND);
        }
    }
}
