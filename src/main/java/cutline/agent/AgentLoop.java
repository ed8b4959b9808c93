package cutline.agent;

import cutline.agent.RequiredJobs.Duty;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.control.AgentFault;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.job.Job;
import cutline.job.JobAttempt;
import cutline.job.StartedAttempt;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * An agent's loop: look at the member, read the control tables, bring the running attempts into line with the group's duties,
 * and wait for the doorbell. It starts no thread and opens no connection, so the simulation runs it as it is.
 */
public final class AgentLoop {
    private static final Duration IDLE_STEP = Duration.ofSeconds(1);
    private static final Duration CLAIMING_STEP = Duration.ofMillis(40);

    /** The agent around the loop. */
    public interface Surroundings {
        /** Renews what {@link MemberFitness} knows. False once the member belongs to another group, which ends the loop. */
        boolean probeMember();

        /** Empty while they are not known, which leaves the running attempts alone. */
        Optional<Map<Duty, Supplier<Job>>> requiredJobs(ControlSnapshot controlSnapshot);

        /** Why this agent should leave {@code duty} to its peers. */
        default Optional<AgentFault> obstacleTo(Duty duty) {
            return Optional.empty();
        }

        /** Runs the attempt, and renews its lease, while the loop goes on. */
        StartedAttempt start(JobAttempt attempt);

        /** Runs one step, and takes care of whatever it throws. */
        void attempt(Runnable step);

        /** True if the control tables may have changed. An interrupt ends it with a {@code CancellationException}. */
        boolean awaitRing(Duration longest);
    }

    /** Whose name is on the leases that the loop claims. */
    public record Claimant(Control control, Group group, String host, Clock clock) {}

    private final Surroundings surroundings;
    private final ControlReader reader;
    private final JobScheduler jobScheduler;
    private boolean moved;
    private boolean claiming;

    public AgentLoop(Claimant claimant, MemberFitness fitness, Surroundings surroundings) {
        this.surroundings = surroundings;
        this.reader = new ControlReader(claimant.control(), claimant.group(), claimant.clock());
        this.jobScheduler = new JobScheduler(claimant, fitness, reader, surroundings::obstacleTo, surroundings::start);
    }

    /** Returns if the member turns out to belong to another group. */
    public void run() {
        while (true) {
            claiming = false;
            surroundings.attempt(this::step);
            if (moved) {
                return;
            }
            if (surroundings.awaitRing(claiming ? CLAIMING_STEP : IDLE_STEP)) {
                reader.markStale();
            }
        }
    }

    /** The latest reading. Any thread may ask. */
    public ControlSnapshot controlSnapshot() {
        return reader.controlSnapshot();
    }

    ControlReader reader() {
        return reader;
    }

    JobScheduler jobScheduler() {
        return jobScheduler;
    }

    private void step() {
        moved = !surroundings.probeMember();
        if (!moved) {
            reader.readIfDue();
            claiming = surroundings
                    .requiredJobs(reader.controlSnapshot())
                    .map(jobScheduler::fill)
                    .orElse(false);
        }
    }
}
