package cutline.sim;

import cutline.backup.BackupJob;
import cutline.backup.MajorityWatch;
import cutline.backup.MajorityWatch.Watched;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.control.Board;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Operation;
import cutline.job.Hold;
import cutline.job.Job;
import cutline.job.Turn;
import cutline.owner.AdmittedJob;
import cutline.owner.OwnerCheck;
import cutline.owner.OwnerWatch;
import cutline.restore.steps.Acceptance;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** An agent's loop on simulated threads, around the real leases, turns, backup job and majority watch. */
final class SimAgent {
    private static final Duration STEP = Duration.ofSeconds(1);
    private static final Duration RENEW_EVERY = Duration.ofSeconds(2);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(5);

    private final World world;
    private final FakeGroup group;
    private final SimProcess process;
    private final Set<String> running = new HashSet<>();
    private final OwnerCheck owner;
    private Board board = Board.EMPTY;
    private int runs;

    private SimAgent(World world, FakeGroup group, SimProcess process) {
        this.world = world;
        this.group = group;
        this.process = process;
        this.owner = new OwnerCheck(
                HistorySimulation.STORE,
                process.archive,
                process.control,
                new FakeLeadingGroup(world),
                world.deployment);
    }

    /** Starts an agent, and starts another whenever it crashes. */
    static void keepRunning(World world, FakeGroup group, String host, boolean fragile) {
        world.scheduler.spawn(() -> {
            for (int life = 0; ; life++) {
                SimAgent agent = new SimAgent(world, group, new SimProcess(world, host + "#" + life, fragile));
                world.scheduler.spawn(agent::serve);
                world.scheduler.spawn(agent::watchBackups);
                if (world.site != null) {
                    world.scheduler.spawn(agent::watchOwner);
                }
                if (group.group.leads()) {
                    world.scheduler.spawn(agent::repairRestores);
                }
                do {
                    world.scheduler.sleep(LOOK_EVERY);
                } while (!agent.process.hasCrashed());
            }
        });
    }

    private void serve() {
        while (true) {
            process.insist(this::step);
            process.sleep(STEP.plusMillis(world.random.nextInt(200)));
        }
    }

    private Board step() {
        board = process.control.board(group.group);
        if (board.settings() != null && board.settings().value().keepLog()) {
            offer(Lease.LOG, new FakeLog(world, group, process, () -> board.operation()));
            if (world.compacting) {
                offer(Lease.COMPACTION, new Housekeeping(group.group, process));
            }
        }
        Operation operation = board.operation();
        if (operation != null) {
            offer(operation.id(), jobFor(operation));
        }
        return board;
    }

    private Job jobFor(Operation operation) {
        if (operation.kind() == Operation.Kind.RESTORE) {
            return new SimRestoreJob(world, group, process, operation);
        }
        return new BackupJob(
                operation, new FakeSource(world, group, process), process.control, process.archive, process);
    }

    private void offer(String name, Job job) {
        if (running.contains(name)
                || group.isDown()
                || owner.last().filter(verdict -> !verdict.isOwn()).isPresent()
                || !board.lease(name).map(Leases::isFree).orElse(true)) {
            return;
        }
        process.control
                .leases()
                .claim(name, group.group, process.name, "run" + runs++)
                .ifPresent(claimed -> {
                    Hold hold = new Hold(process.control, process, claimed);
                    running.add(name);
                    boolean[] ended = {false};
                    world.scheduler.spawn(() -> {
                        SimProcess.holding(hold, () -> new Turn(admitted(name, job), hold).play());
                        ended[0] = true;
                        running.remove(name);
                    });
                    world.scheduler.spawn(() -> {
                        while (!ended[0] && renews(hold)) {
                            process.sleep(RENEW_EVERY);
                        }
                    });
                });
    }

    private Job admitted(String name, Job job) {
        Operation operation = Optional.ofNullable(board.operation())
                .filter(running -> running.id().equals(name))
                .orElse(null);
        return world.site == null
                ? job
                : new AdmittedJob(job, owner, operation, false, () -> group.tick(ClusterTime.MIN));
    }

    private void watchOwner() {
        OwnerWatch watch = new OwnerWatch(owner, process);
        while (true) {
            boolean own = process.insist(group.group.leads() ? watch::look : owner::judge)
                    .isOwn();
            process.sleep(own ? LOOK_EVERY : STEP);
        }
    }

    /** A holder that loses its lease is not told, so that only the fence can stop it. */
    private boolean renews(Hold hold) {
        Operation operation = board.operation();
        if (!hold.lease().isStanding()
                && (operation == null || !operation.id().equals(hold.lease().job()))) {
            return false;
        }
        try {
            return process.insist(() -> {
                hold.renew();
                return true;
            });
        } catch (Fenced lost) {
            return false;
        }
    }

    private void repairRestores() {
        while (true) {
            process.sleep(LOOK_EVERY);
            if (world.cluster.hasRestores()) {
                try {
                    if (Acceptance.isAsked(process.control)) {
                        SimRestoreJob.acceptance(world, process).carryOut();
                    }
                    SimRestoreJob.ending(world, process).repair();
                } catch (RuntimeException e) {
                    // Like every chore, it is simply tried again.
                }
            }
        }
    }

    private void watchBackups() {
        List<Watched> groups = world.groups.stream()
                .filter(other -> group.group.leads() || other.group.leads())
                .map(other -> new Watched(
                        other.group.name(),
                        other.group.leads() ? Optional.empty() : Optional.of(other.group.shard()),
                        () -> other.isDown() || process.isCutOff() ? Optional.of("has no primary") : Optional.empty()))
                .toList();
        while (true) {
            Operation watched = board.operation();
            process.sleep(LOOK_EVERY);
            if (watched != null && watched.kind() == Operation.Kind.BACKUP) {
                MajorityWatch watch = new MajorityWatch(watched.id(), process.control, process.archive, process);
                while (board.operation() != null && board.operation().id().equals(watched.id())) {
                    process.insist(() -> {
                        watch.look(groups);
                        return watch;
                    });
                    process.sleep(LOOK_EVERY);
                }
            }
        }
    }
}
