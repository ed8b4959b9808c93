package cutline.sim;

import cutline.archive.ArchiveView;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.backup.AbandonedBackups;
import cutline.backup.BackupRequest;
import cutline.backup.Backups;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** One seeded run: a storm of faults over clients and agents, then calm, in which everything must finish. */
public final class Simulation {
    private static final int MEMBERS = 3;
    private static final int CLIENTS = 2;
    private static final Duration STORM = Duration.ofSeconds(90);
    private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(4);
    private static final Duration LONG_OUTAGE = Duration.ofMinutes(2);
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final World world;
    private final ExactlyOneTime exactlyOneTime;
    private final EndsOnceAndRightly endsOnceAndRightly;
    private final Map<String, List<ClusterTime>> acknowledgedBefore = new HashMap<>();
    private final Set<String> cancelled = new HashSet<>();
    private final Set<String> checked = new HashSet<>();

    /** Whether more than a minority of a group may fail. Then any backup may. */
    private final boolean wild;

    private boolean storming = true;

    /** Throws {@link AssertionError} if the seed breaks a promise. It is how a mutant's class loader is entered. */
    public static final class Seeds implements LongConsumer {
        @Override
        public void accept(long seed) {
            Simulation simulation = new Simulation(seed);
            simulation.world.run(simulation::run);
        }
    }

    /** By chance alone, only about one seed in a thousand lets a seal land where links have been deleted. */
    public static final class SlowSeals implements LongConsumer {
        @Override
        public void accept(long seed) {
            Simulation simulation = new Simulation(seed);
            simulation.world.slowSeals = true;
            simulation.world.run(simulation::run);
        }
    }

    /** By chance alone it is as rare that an agent is cut off for as long as the config group's first slice is late. */
    public static final class CutOffBesideALag implements LongConsumer {
        @Override
        public void accept(long seed) {
            Simulation simulation = new Simulation(seed);
            simulation.world.run(simulation::cutOffBesideALag);
        }
    }

    /** A command that cannot reach the store frees the lock under a running backup, at any step of it. */
    public static final class Abandoning implements LongConsumer {
        @Override
        public void accept(long seed) {
            Simulation simulation = new Simulation(seed);
            simulation.world.run(simulation::abandon);
        }
    }

    private Simulation(long seed) {
        this.world = new World(seed);
        this.exactlyOneTime = new ExactlyOneTime(world);
        this.endsOnceAndRightly = new EndsOnceAndRightly(world);
        this.wild = world.random.nextBoolean();
    }

    private void init() {
        Settings settings = new Settings(new StoreAddress("bucket", "", null), null, Housekeeping.RETAIN, false, null);
        world.control.settings().put(Rows.ONLY, settings);
    }

    private void cutOffBesideALag() {
        init();
        world.config().lagFor(STORM);
        startSturdyAgents();
        String backup = startWhenFree();
        observeFor(Duration.ofSeconds(10));
        world.cutOff.add("east0#0");
        awaitEnd(backup);
        endsOnceAndRightly.checkEnded(backup, false);
    }

    private void abandon() {
        init();
        startSturdyAgents();
        String abandoned = startWhenFree();
        world.sleep(world.upToSeconds(20));
        AbandonedBackups backups = new AbandonedBackups(world.control);
        backups.abandon(Outcome.cancelledBy(abandoned, "client", world.now()));
        // The next backup's leader would end it in the store, and so hide a cut that came too late.
        world.sleep(world.upToSeconds(10));
        String next = startWhenFree();
        awaitEnd(next);
        backups.settle(_ -> world.archive);
        world.oneOperationAtATime.checkCuts();
        endsOnceAndRightly.checkEnded(abandoned, true);
        endsOnceAndRightly.checkEnded(next, false);
    }

    private void startSturdyAgents() {
        for (FakeGroup group : world.groups) {
            for (int member = 0; member < MEMBERS; member++) {
                SimAgent.keepRunning(world, group, group.group.name() + member, false);
            }
        }
    }

    private void run() {
        init();
        world.requestFaults = world.random.nextDouble(0.01);
        world.processFaults = world.random.nextDouble(wild ? 0.004 : 0.01);
        for (FakeGroup group : world.groups) {
            for (int member = 0; member < MEMBERS; member++) {
                SimAgent.keepRunning(world, group, group.group.name() + member, wild || member == 0);
            }
            repeat(() -> world.upToSeconds(1), group::writeSomething);
            repeat(() -> world.upToSeconds(120), () -> strike(group));
        }
        for (int client = 0; client < CLIENTS; client++) {
            repeat(() -> world.upToSeconds(25), () -> world.scheduler.spawn(this::command));
        }
        repeat(() -> world.upToSeconds(30), () -> world.scheduler.spawn(this::readPinned));
        observeFor(STORM);
        calmDown();
    }

    private void repeat(Supplier<Duration> gap, Runnable action) {
        world.scheduler.spawn(() -> {
            for (world.sleep(gap.get()); storming; world.sleep(gap.get())) {
                action.run();
            }
        });
    }

    private void strike(FakeGroup group) {
        switch (world.random.nextInt(wild ? 3 : 2)) {
            case 0 -> group.lagFor(world.upToSeconds(40));
            case 1 -> group.dropOplog();
            default -> group.loseMajorityFor(world.upToSeconds(70));
        }
    }

    private void command() {
        SimProcess client = new SimProcess(world, "client", true);
        if (world.strikes(0.15)) {
            client.insist(client.control.operations()::running).ifPresent(running -> {
                cancelled.add(running.id());
                client.insist(
                        () -> Backups.cancel(client.control, client.archive, running.id(), "client", client.now()));
            });
        } else {
            startBackup(client);
        }
    }

    private Optional<String> startBackup(SimProcess client) {
        String id = "backup" + acknowledgedBefore.size() + "x";
        acknowledgedBefore.put(
                id, world.groups.stream().map(FakeGroup::committed).toList());
        Operation backup = Backups.operation(id, "client", client.now(), new BackupRequest(world.strikes(0.5), 0));
        try {
            return client.insist(() -> {
                Backups.start(client.control, backup);
                return Optional.of(id);
            });
        } catch (Refused refused) {
            world.oneOperationAtATime.refused(refused.getMessage());
            return Optional.empty();
        }
    }

    /** Reads as a restore does: it pins the oldest time, takes its view, and is slow about the rest. */
    private void readPinned() {
        SimProcess reader = new SimProcess(world, "reader", false);
        String name = "reader" + world.uptime();
        List<Span> spans = world.archive.view().window().spans();
        if (spans.isEmpty()) {
            return;
        }
        ClusterTime time = spans.getFirst().from();
        reader.sleep(world.upToSeconds(6));
        try {
            reader.insist(() -> {
                reader.archive.ledger().pin(name, time);
                return name;
            });
        } catch (Refused expired) {
            return;
        }
        ArchiveView view = world.archive.view();
        reader.sleep(world.upToSeconds(20));
        Violation.unless(view.window().contains(time), exactlyOneTime, "%s was pinned, yet is not restorable", time);
        exactlyOneTime.check(view, time);
        world.archive.ledger().unpin(name);
    }

    private void observeFor(Duration length) {
        for (long second = 1; second <= length.toSeconds(); second++) {
            world.sleep(SECOND);
            for (String backup : world.oneOperationAtATime.admitted()) {
                endsOnceAndRightly.checkSettled(backup);
                world.archive
                        .outcome(backup)
                        .filter(outcome -> outcome.isDone() && checked.add(backup))
                        .ifPresent(
                                done -> exactlyOneTime.checkDone(backup, done.time(), acknowledgedBefore.get(backup)));
            }
            if (second % 15 == 0) {
                exactlyOneTime.checkWindow();
            }
        }
    }

    private void calmDown() {
        storming = false;
        world.slowSeals = false;
        world.requestFaults = 0;
        world.processFaults = 0;
        String last = startWhenFree();
        if (world.strikes(0.1)) {
            world.groups.get(1 + world.random.nextInt(2)).loseMajorityFor(LONG_OUTAGE);
            awaitEnd(last);
            endsOnceAndRightly.checkFailed(last);
            cancelled.add(last);
            world.groups.forEach(group -> group.loseMajorityFor(Duration.ZERO));
            last = startWhenFree();
        }
        awaitEnd(last);
        for (String backup : List.copyOf(world.oneOperationAtATime.admitted())) {
            awaitEnd(backup);
            endsOnceAndRightly.checkEnded(backup, wild || cancelled.contains(backup));
        }
        world.oneOperationAtATime.checkCuts();
        exactlyOneTime.checkWindow();
    }

    private String startWhenFree() {
        Duration began = world.uptime();
        while (true) {
            Optional<String> started = startBackup(new SimProcess(world, "client", false));
            if (started.isPresent()) {
                return started.get();
            }
            Violation.unless(
                    world.since(began).compareTo(LONGEST_RECOVERY) < 0, endsOnceAndRightly, "the lock is stuck");
            observeFor(SECOND);
        }
    }

    private void awaitEnd(String backup) {
        Duration began = world.uptime();
        while (world.control.operations().result(backup).isEmpty()
                && world.since(began).compareTo(LONGEST_RECOVERY) < 0) {
            observeFor(SECOND);
        }
        observeFor(Duration.ZERO);
    }
}
