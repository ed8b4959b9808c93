package cutline.agent;

import com.mongodb.MongoException;
import cutline.agent.RequiredJobs.Duty;
import cutline.agent.RequiredJobs.Needs;
import cutline.base.Clock;
import cutline.base.SystemClock;
import cutline.control.AgentInfo;
import cutline.control.ControlSnapshot;
import cutline.control.Lease;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.job.JobAttempt;
import cutline.job.RunningAttempt;
import cutline.job.StartedAttempt;
import cutline.mongo.CommandListener;
import cutline.mongo.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An agent's coordination, light enough for a thousand to share a process. The loop, doorbell, fitness probe, leases and
 * renewals are the real ones. The jobs only report progress, and of the chores there are only the two that reach the config group.
 */
final class StandInAgent implements AgentLoop.Surroundings, AutoCloseable {
    private final Clock clock = new SystemClock();
    private final WakeSignal wakeSignal = new WakeSignal();
    private final AgentLoop.Claimant claimant;
    private final Fitness fitness;
    private final AgentLoop loop;
    private final StandInRestore restore;
    private final List<Thread> threads;
    private @Nullable Row<AgentInfo> lastBeat;

    StandInAgent(Member member, Member.Place place, StandInRestore restore) {
        this.restore = restore;
        claimant = new AgentLoop.Claimant(place.cluster().control(), place.group(), member.host(), clock);
        fitness = new Fitness(member, clock);
        loop = new AgentLoop(claimant, fitness, this);
        CommandListener commandListener = new CommandListener(place.cluster().config(), clock);
        threads = List.of(
                repeat(Duration.ZERO, loop::run),
                repeat(Duration.ZERO, () -> commandListener.listen(place.group(), wakeSignal::ring)),
                repeat(StandInRestore.STEP, this::stepMember),
                repeat(AgentInfo.HEARTBEAT, this::heartbeat),
                repeat(AgentInfo.HEARTBEAT.multipliedBy(2), place.cluster()::shards));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        loop.jobScheduler().fill(Map.of());
    }

    @Override
    public boolean probeMember() {
        fitness.probe();
        return true;
    }

    @Override
    public StartedAttempt start(JobAttempt turn) {
        return RunningAttempt.start(turn, clock, wakeSignal::ring);
    }

    @Override
    public void attempt(Runnable step) {
        try {
            step.run();
        } catch (MongoException e) {
            // The next step tries again.
        }
    }

    @Override
    public boolean awaitRing(Duration longest) {
        return wakeSignal.await(longest);
    }

    @Override
    public Optional<Map<Duty, Supplier<Job>>> requiredJobs(ControlSnapshot controlSnapshot) {
        Map<Duty, Supplier<Job>> requiredJobs = new HashMap<>();
        requiredJobs.put(new Duty(Lease.LOG, null, Needs.FIT_MEMBER), () -> StandInAgent::work);
        requiredJobs.put(new Duty(Lease.COMPACTION, null, Needs.NOTHING), () -> StandInAgent::work);
        if (controlSnapshot.operation() != null) {
            Job job = controlSnapshot.operation().kind() == Operation.Kind.RESTORE
                    ? heldLease -> restore.hold(heldLease, loop::controlSnapshot)
                    : StandInAgent::work;
            requiredJobs.put(new Duty(controlSnapshot.operation().id(), null, Needs.FIT_MEMBER), () -> job);
        }
        return Optional.of(requiredJobs);
    }

    private static void work(HeldLease heldLease) {
        heldLease.activate();
        while (true) {
            heldLease.pause(Duration.ofSeconds(1));
        }
    }

    private void stepMember() {
        Operation operation = loop.controlSnapshot().operation();
        if (operation != null && operation.kind() == Operation.Kind.RESTORE) {
            restore.stepMember(operation.id(), claimant.host());
        }
    }

    private void heartbeat() {
        String host = claimant.host();
        lastBeat = claimant.control()
                .agents()
                .put(
                        host,
                        new AgentInfo(host, claimant.group(), "SECONDARY", Duration.ZERO, "stand-in", null),
                        lastBeat);
    }

    private Thread repeat(Duration pause, Runnable task) {
        Thread thread = Thread.ofVirtual().unstarted(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                try {
                    task.run();
                } catch (MongoException e) {
                    // A chore is tried again at its next turn.
                }
                clock.sleep(pause);
            }
        });
        thread.setUncaughtExceptionHandler((_, e) -> {
            if (!(e instanceof CancellationException)) {
                Thread.currentThread().getThreadGroup().uncaughtException(Thread.currentThread(), e);
            }
        });
        thread.start();
        return thread;
    }
}
