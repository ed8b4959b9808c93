package cutline.sim;

import cutline.archive.Span;
import cutline.backup.BackupRequest;
import cutline.backup.Backups;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.AgentInfo;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.Acceptance;
import cutline.restore.protocol.State;
import cutline.restore.protocol.Verdicts;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** One seeded run in which restores, backups and cancels compete in a storm of faults. In the calm, a restore must succeed. */
public final class RestoreSimulation {
    private static final int MEMBERS = 3;
    private static final Duration STORM = Duration.ofMinutes(2);
    private static final Duration CHECK_EVERY = Duration.ofSeconds(10);
    private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(4);

    /** The longest pause or delay, and then the agents' next looks. */
    private static final Duration SETTLING = Duration.ofSeconds(80);

    private static final Duration SECOND = Duration.ofSeconds(1);

    private static final StoreAddress ANOTHER_STORE = new StoreAddress("another", "", null);

    private final World world;
    private final ExactOrFailed exactOrFailed;
    private final Scope ofRewinds;
    private final List<String> restores = new ArrayList<>();
    private int commands;
    private boolean storming = true;

    /** See {@link Simulation.Seeds}. */
    public static final class Seeds implements LongConsumer {
        @Override
        public void accept(long seed) {
            RestoreSimulation simulation = new RestoreSimulation(seed, Scope.EVERYTHING);
            simulation.world.run(simulation::run);
        }
    }

    /** Its rewinds are partial, and begin while clients write to their scope. */
    public static final class AmongClients implements LongConsumer {
        @Override
        public void accept(long seed) {
            RestoreSimulation simulation = new RestoreSimulation(seed, new Scope(List.of("db"), null));
            simulation.world.run(simulation::run);
        }
    }

    /** Its loads are partial too, so that one can fail with no block. Its clients pause, and an agent may be older. */
    public static final class AmongFitfulClients implements LongConsumer {
        @Override
        public void accept(long seed) {
            RestoreSimulation simulation = new RestoreSimulation(seed, new Scope(List.of("db"), null));
            simulation.world.fitfulClients = true;
            simulation.world.hasOlderAgent = seed % 4 == 0;
            simulation.world.run(simulation::run);
        }
    }

    private RestoreSimulation(long seed, Scope ofRewinds) {
        this.ofRewinds = ofRewinds;
        this.world = new World(seed);
        this.exactOrFailed = world.exactOrFailed;
    }

    private void run() {
        Settings settings = new Settings(new StoreAddress("bucket", "", null), null, Housekeeping.RETAIN, false, null);
        world.control.settings().put(Rows.ONLY, settings);
        world.compacting = false;
        for (FakeGroup group : world.groups) {
            for (int member = 0; member < MEMBERS; member++) {
                SimAgent.keepRunning(world, group, group.group.name() + member, true);
            }
        }
        repeat(this::gapBetweenClients, () -> world.cluster.serveClient(false));
        if (world.hasOlderAgent) {
            AgentInfo older =
                    new AgentInfo("older", world.groups.getFirst().group, "SECONDARY", Duration.ZERO, "0.3.1", null);
            world.control.agents().put(older.host(), older);
            world.scheduler.spawn(() -> {
                while (true) {
                    world.sleep(AgentInfo.HEARTBEAT);
                    world.control.agents().put(older.host(), older);
                }
            });
        }
        requireDone(this::backup);

        world.requestFaults = world.random.nextDouble(0.012);
        world.processFaults = world.random.nextDouble(0.002);
        world.lastingErrors = world.random.nextBoolean() ? 0 : world.random.nextDouble(0.15);
        if (world.fitfulClients) {
            // Many a load must fail in its switch, for a rewind to repair.
            world.lastingErrors *= 3;
        }
        if (world.strikes(0.3)) {
            repeat(() -> world.upToSeconds(4), () -> world.cluster.serveClient(true));
        }
        if (world.strikes(0.3)) {
            repeat(() -> world.upToSeconds(40), () -> world.storeFull = !world.storeFull);
        }
        if (world.strikes(0.3)) {
            repeat(() -> world.upToSeconds(20), this::acceptDirty);
        }
        repeat(() -> world.upToSeconds(5), () -> world.scheduler.spawn(this::command));
        observeFor(STORM);
        calmDown();
    }

    private Duration gapBetweenClients() {
        return world.upToSeconds(world.fitfulClients && world.strikes(0.1) ? 40 : 1);
    }

    private void repeat(Supplier<Duration> gap, Runnable action) {
        world.scheduler.spawn(() -> {
            for (world.sleep(gap.get()); storming; world.sleep(gap.get())) {
                action.run();
            }
        });
    }

    private void command() {
        SimProcess client = new SimProcess(world, "client", true);
        if (world.strikes(0.1)) {
            cancel(client);
        } else if (world.strikes(0.15)) {
            start(client, backup());
        } else {
            Operation restore = restore(world.random.nextBoolean() ? Request.Method.LOAD : Request.Method.REWIND);
            if (start(client, restore) && world.strikes(0.1)) {
                // As when a command that never heard its answer wakes up and asks again.
                client.sleep(world.upToSeconds(60));
                start(client, restore);
            }
        }
    }

    private void cancel(SimProcess client) {
        client.insist(client.control.operations()::running)
                .filter(running -> running.kind() == Operation.Kind.RESTORE)
                .ifPresent(running -> {
                    try {
                        client.insist(() -> {
                            new Verdicts(client.control).cancel(running, "cancelled");
                            SimRestoreJob.ending(world, client).complete(running.id());
                            return running;
                        });
                    } catch (Refused tooLate) {
                        return;
                    }
                    Violation.unless(
                            world.control.operations().result(running.id()).stream()
                                    .noneMatch(result -> result.reason().contains("cancelled")
                                            && exactOrFailed.hasChangedLiveData(running.id())),
                            exactOrFailed,
                            "cancelling %s left a mixture",
                            running.id());
                });
    }

    private void acceptDirty() {
        if (world.control.dirtyMark().value(Rows.ONLY).isPresent()) {
            try {
                Acceptance.ask(world.control, "client", world);
            } catch (Failure lapsed) {
                // A restore has begun meanwhile, or the agents are away.
            }
        }
    }

    private Operation backup() {
        return Backups.operation("backup" + commands++ + "x", "client", world.now(), new BackupRequest(false, 0));
    }

    private Operation restore(Request.Method method) {
        List<Span> spans = world.archive.view().window().spans();
        ClusterTime latest = spans.get(world.random.nextInt(spans.size())).to();
        ClusterTime time = timeToRepeat()
                .orElse(
                        world.cluster.isDurable(latest)
                                ? latest
                                : spans.getFirst().from());
        String id = "restore" + commands++ + "x";
        world.cluster.want(id, time);
        restores.add(id);
        StoreAddress from = method == Request.Method.LOAD && world.strikes(0.5) ? ANOTHER_STORE : null;
        Scope scope =
                method == Request.Method.REWIND || (world.fitfulClients && storming) ? ofRewinds : Scope.EVERYTHING;
        Request request =
                new Request(time, from, scope, method, List.of(), false, false, world.strikes(0.5), List.of());
        return new Operation(id, Operation.Kind.RESTORE, "client", world.now(), Records.toDocument(request), null);
    }

    /** After a failed switch, a rewind to any other time is refused. */
    private Optional<ClusterTime> timeToRepeat() {
        return State.rows(world.control)
                .value(Rows.ONLY)
                .filter(_ -> world.fitfulClients)
                .map(State::dirty)
                .flatMap(dirty -> dirty.switchedTo().stream().findFirst());
    }

    private boolean start(SimProcess client, Operation operation) {
        try {
            return client.insist(() -> {
                if (operation.kind() == Operation.Kind.BACKUP) {
                    Backups.start(client.control, operation);
                } else {
                    // The last release's command inserts the row itself, and its request can arrive a second time.
                    if (world.strikes(0.5)) {
                        client.control.operations().lock().insert(Rows.ONLY, operation);
                    }
                    client.control.operations().start(operation);
                }
                return true;
            });
        } catch (Refused refused) {
            world.oneOperationAtATime.refused(refused.getMessage());
            return false;
        }
    }

    private void observeFor(Duration length) {
        for (long i = 0; i < length.dividedBy(CHECK_EVERY); i++) {
            world.sleep(CHECK_EVERY);
            exactOrFailed.check();
        }
    }

    private void calmDown() {
        storming = false;
        world.requestFaults = 0;
        world.processFaults = 0;
        world.lastingErrors = 0;
        world.storeFull = false;
        observeFor(SETTLING);
        await(
                "the lock",
                () -> Optional.of(world.control.operations().running())
                        .filter(running -> running.flatMap(held ->
                                                world.control.operations().result(held.id()))
                                        .isPresent()
                                || running.isEmpty()));
        observeFor(CHECK_EVERY.multipliedBy(2));
        SimRestoreJob.history(new SimProcess(world, "agent", false)).unpinEnded();
        exactOrFailed.checkAtRest();

        requireDone(() -> restore(Request.Method.LOAD));
        requireDone(this::backup);
        exactOrFailed.check();
        restores.stream().filter(world.oneOperationAtATime.admitted()::contains).forEach(exactOrFailed::checkEnded);
        exactOrFailed.checkTimesAmidRestores();
    }

    private void requireDone(Supplier<Operation> operations) {
        Operation operation = operations.get();
        Violation.unless(
                start(new SimProcess(world, "client", false), operation),
                exactOrFailed,
                "%s was refused",
                operation.id());
        Result result = await(operation.id(), () -> world.control.operations().result(operation.id()));
        Violation.unless(result.done(), exactOrFailed, "%s failed in the calm: %s", operation.id(), result.reason());
    }

    private <T> T await(String what, Supplier<Optional<T>> attempt) {
        Duration began = world.uptime();
        while (attempt.get().isEmpty()) {
            Violation.unless(world.since(began).compareTo(LONGEST_RECOVERY) < 0, exactOrFailed, "%s is stuck", what);
            world.sleep(SECOND);
        }
        return attempt.get().orElseThrow();
    }
}
