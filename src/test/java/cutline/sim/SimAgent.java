package cutline.sim;

import cutline.agent.AgentLoop;
import cutline.agent.MemberFitness;
import cutline.agent.RequiredJobs.Duty;
import cutline.agent.RequiredJobs.Needs;
import cutline.backup.BackupJob;
import cutline.backup.MajorityWatch;
import cutline.backup.MajorityWatch.Watched;
import cutline.base.ClusterTime;
import cutline.control.ControlSnapshot;
import cutline.control.Lease;
import cutline.control.Operation;
import cutline.job.Job;
import cutline.job.JobAttempt;
import cutline.job.StartedAttempt;
import cutline.owner.AdmittedJob;
import cutline.owner.OwnerCheck;
import cutline.owner.OwnerWatch;
import cutline.restore.files.member.MemberLoop;
import cutline.restore.protocol.Acceptance;
import cutline.standby.protocol.StandbyLeader;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The real agent's loop on simulated threads, with the real turns, backup job, majority watch and member's loop. */
final class SimAgent implements AgentLoop.Surroundings, MemberFitness {
    private static final Duration STEP = Duration.ofSeconds(1);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(5);

    private final World world;
    private final FakeGroup group;
    private final SimProcess process;
    private final OwnerCheck owner;
    private final AgentLoop loop;

    private SimAgent(World world, FakeGroup group, SimProcess process) {
        this.world = world;
        this.group = group;
        this.process = process;
        this.owner = new OwnerCheck(
                HistorySimulation.STORE,
                process.archive,
                process.control,
                new FakeLeadingGroup(world),
                world.deployment,
                null);
        this.loop =
                new AgentLoop(new AgentLoop.Claimant(process.control, group.group, process.name, process), this, this);
    }

    /** Starts an agent, and starts another whenever it crashes. */
    static void keepRunning(World world, FakeGroup group, String host, boolean fragile) {
        world.scheduler.spawn(() -> {
            for (int life = 0; ; life++) {
                SimAgent agent = new SimAgent(world, group, new SimProcess(world, host + "#" + life, fragile));
                world.scheduler.spawn(agent.loop::run);
                world.scheduler.spawn(agent::watchBackups);
                if (world.context != null) {
                    world.scheduler.spawn(agent::watchOwner);
                }
                if (world.files.containsKey(group.group)) {
                    world.scheduler.spawn(() -> agent.seeToMember(host));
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

    @Override
    public boolean probeMember() {
        return true;
    }

    @Override
    public Optional<Map<Duty, Supplier<Job>>> requiredJobs(ControlSnapshot controlSnapshot) {
        // In a fixed order, so that a seed repeats.
        Map<Duty, Supplier<Job>> requiredJobs = new LinkedHashMap<>();
        if (controlSnapshot.settings() != null
                && controlSnapshot.settings().value().keepLog()) {
            requiredJobs.put(
                    duty(Lease.LOG),
                    () -> admitted(
                            null,
                            new FakeLog(
                                    world,
                                    group,
                                    process,
                                    () -> loop.controlSnapshot().operation())));
            if (world.compacting) {
                requiredJobs.put(duty(Lease.COMPACTION), () -> admitted(null, new Housekeeping(group.group, process)));
            }
        }
        Operation operation = controlSnapshot.operation();
        if (operation != null && operation.kind() == Operation.Kind.STANDBY) {
            requiredJobs.put(duty(operation.id()), () -> world.standby.follower(process));
            if (group.group.leads()) {
                requiredJobs.put(duty(Lease.STANDBY), () -> world.standby.leader(process, operation.id()));
            }
        } else if (operation != null) {
            requiredJobs.put(duty(operation.id()), () -> admitted(operation, jobFor(operation)));
        }
        return Optional.of(requiredJobs);
    }

    @Override
    public StartedAttempt start(JobAttempt turn) {
        return new SimAttempt(world, process, turn);
    }

    @Override
    public void attempt(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            if (!World.isInjected(e)) {
                throw e;
            }
        }
    }

    /** As if the doorbell rang all the time, which puts claims in the way of more takeovers. */
    @Override
    public boolean awaitRing(Duration longest) {
        process.sleep(longest.plusMillis(world.random.nextInt(200)));
        return true;
    }

    @Override
    public Optional<String> problem() {
        boolean foreign = owner.last().filter(verdict -> !verdict.isOwn()).isPresent();
        return group.isDown() || foreign ? Optional.of("it takes no work") : Optional.empty();
    }

    /** So that only the fence stops a holder. */
    @Override
    public Optional<String> lastingProblem() {
        return Optional.empty();
    }

    @Override
    public Duration waitBeforeClaiming(boolean primaryFirst, Duration forBeingBusy) {
        return Duration.ZERO;
    }

    private static Duty duty(String job) {
        return new Duty(job, null, Needs.NOTHING);
    }

    private Job jobFor(Operation operation) {
        if (!world.files.isEmpty() && operation.request().isEmpty()) {
            return new SimFilesJob(new SimStagedGroup(world, world.files.get(group.group), process, operation.id()));
        }
        if (operation.kind() == Operation.Kind.RESTORE) {
            return new SimRestoreJob(world, group, process, operation);
        }
        return new BackupJob(
                operation, new FakeSource(world, group, process), process.control, process.archive, process);
    }

    private Job admitted(Operation operation, Job job) {
        return world.context == null
                ? job
                : new AdmittedJob(
                        job,
                        owner,
                        operation,
                        false,
                        end -> group.tick(ClusterTime.MIN).isAfter(end));
    }

    private void seeToMember(String host) {
        FakeMongod member = world.files.get(group.group).members.stream()
                .filter(one -> one.host.equals(host))
                .findAny()
                .orElseThrow();
        MemberLoop memberLoop = new MemberLoop(
                new MemberLoop.Context(
                        host,
                        group.group,
                        process.control,
                        new FakeMemberServer(world, member, process),
                        new FakeMemberDisk(world, member, process)),
                process);
        while (true) {
            process.sleep(process.insist(() -> memberLoop.step(new MemberLoop.AgentView(
                    Optional.ofNullable(loop.controlSnapshot().operation()).map(Operation::id),
                    member.answers(),
                    loop.controlSnapshot().hasLateMembers()))));
        }
    }

    private void watchOwner() {
        OwnerWatch watch = new OwnerWatch(owner, process);
        while (true) {
            boolean own = process.insist(group.group.leads() ? watch::look : owner::judge)
                    .isOwn();
            process.sleep(own ? LOOK_EVERY : STEP);
        }
    }

    private void repairRestores() {
        while (true) {
            process.sleep(LOOK_EVERY);
            if (world.standby != null) {
                attempt(() -> StandbyLeader.repair(process.control, new FakeTarget(world, process, "")));
            } else if (world.cluster.hasRestores()) {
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
            Operation watched = loop.controlSnapshot().operation();
            process.sleep(LOOK_EVERY);
            if (watched != null && watched.kind() == Operation.Kind.BACKUP) {
                MajorityWatch watch = new MajorityWatch(watched.id(), process.control, process.archive, process);
                while (loop.controlSnapshot().operation() != null
                        && loop.controlSnapshot().operation().id().equals(watched.id())) {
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
