package cutline.agent;

import cutline.agent.AgentLoop.Claimant;
import cutline.agent.RequiredJobs.Duty;
import cutline.agent.RequiredJobs.Needs;
import cutline.base.Parallel;
import cutline.control.AgentFault;
import cutline.control.ControlSnapshot;
import cutline.control.FailedAttempts;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.job.JobAttempt;
import cutline.job.NoProgress;
import cutline.job.StartedAttempt;
import cutline.restore.protocol.State;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Brings the attempts that this agent runs into line with its group's duties. */
final class JobScheduler {
    /** Lets an idle peer get there first. */
    private static final Duration WAIT_PER_RUNNING_TURN = Duration.ofMillis(40);

    /** The log must keep up, so other work goes beside another member. That is the same one each time, and so is warm. */
    private static final Duration WAIT_FOR_HOLDING_LOG = Duration.ofMillis(200);

    private static final Duration DESERTED_AFTER = Duration.ofSeconds(45);
    private static final int RUN_ID_DIGITS = 8;

    private final Claimant claimant;
    private final MemberFitness fitness;
    private final ControlReader reader;
    private final Function<Duty, Optional<AgentFault>> obstacles;
    private final Function<JobAttempt, StartedAttempt> starter;
    private final Map<Duty, JobSlot> jobScheduler = new ConcurrentHashMap<>();

    /** {@code obstacles} says why the agent itself cannot do a duty. */
    JobScheduler(
            Claimant claimant,
            MemberFitness fitness,
            ControlReader reader,
            Function<Duty, Optional<AgentFault>> obstacles,
            Function<JobAttempt, StartedAttempt> starter) {
        this.claimant = claimant;
        this.fitness = fitness;
        this.reader = reader;
        this.obstacles = obstacles;
        this.starter = starter;
    }

    /** True if a lease is free and this agent is waiting for its turn to claim it. */
    boolean fill(Map<Duty, Supplier<Job>> requiredJobs) {
        jobScheduler.forEach((duty, slot) -> {
            if (!requiredJobs.containsKey(duty)) {
                jobScheduler.remove(duty);
                slot.attempt().ifPresent(StartedAttempt::abandon);
            }
        });
        boolean waiting = false;
        for (Map.Entry<Duty, Supplier<Job>> duty : requiredJobs.entrySet()) {
            waiting |= fill(duty.getKey(), duty.getValue());
        }
        return waiting;
    }

    List<Lease> leases() {
        return running().stream().map(attempt -> attempt.heldLease().lease()).toList();
    }

    boolean holds(String job) {
        return leases().stream().anyMatch(lease -> lease.job().equals(job));
    }

    void handOver(String reason) {
        List<StartedAttempt> attempts = running();
        Parallel.forEach(attempts.size() + 1, attempts, attempt -> attempt.stop(reason));
    }

    private boolean fill(Duty duty, Supplier<Job> job) {
        JobSlot slot = jobScheduler.computeIfAbsent(duty, _ -> new JobSlot(claimant.clock()));
        slot.noteEnd();
        Optional<StartedAttempt> attempt = slot.attempt();
        if (attempt.isPresent()) {
            fitness.lastingProblem()
                    .filter(_ -> duty.needs() == Needs.FIT_MEMBER)
                    .ifPresent(attempt.get()::stop);
            return false;
        }
        reader.controlSnapshot()
                .lease(duty.job())
                .filter(row -> reader.isInContact() && slot.hasLeftBehind(row.value()))
                .ifPresent(this::releaseLate);
        if (!isFree(reader.controlSnapshot(), duty) || fitness.problem().isPresent()) {
            slot.noteTaken();
            return false;
        }
        Optional<AgentFault> obstacle = obstacles.apply(duty);
        if (obstacle.isPresent()) {
            failIfDeserted(duty, slot, job, obstacle.get());
            return false;
        }
        if (!slot.isItsTurn(fitness.waitBeforeClaiming(duty.needs() == Needs.NEARBY_PRIMARY, waitForBeingBusy())
                .plus(waitForTagged(duty)))) {
            return true;
        }
        claim(duty, slot, job.get());
        return false;
    }

    /** A restore may be blocking writes, so if no peer takes the part, an agent that cannot do it takes it to fail it. */
    private void failIfDeserted(Duty duty, JobSlot slot, Supplier<Job> job, AgentFault obstacle) {
        Operation operation = reader.controlSnapshot().operation();
        if (operation == null
                || operation.kind() != Operation.Kind.RESTORE
                || !operation.id().equals(duty.job())) {
            slot.noteTaken();
        } else if (slot.isItsTurn(DESERTED_AFTER)) {
            Job restore = job.get();
            NoProgress failure = new NoProgress("no agent of "
                    + claimant.group().name() + " can do its part; " + claimant.host() + ": " + obstacle.text());
            claim(duty, slot, waitsOut(restore, obstacle) ? restore : heldLease -> restore.fail(heldLease, failure));
        }
    }

    /** Then it is tried all the same, and its failed attempts keep the time and show the cause. */
    private boolean waitsOut(Job job, AgentFault obstacle) {
        return waitsOutStore(job, obstacle) || isChangingLiveData();
    }

    /** Failing early would then lift no block. */
    private boolean isChangingLiveData() {
        return State.rows(claimant.control())
                .value(Rows.ONLY)
                .filter(state -> state.phase().changesLiveData())
                .isPresent();
    }

    private boolean waitsOutStore(Job job, AgentFault obstacle) {
        return obstacle.kind() == AgentFault.Kind.STORE_CALL
                && job.patienceWith(FailedAttempts.NONE.inStoreOutage()).equals(Job.LONGEST_STORE_OUTAGE);
    }

    private Duration waitForTagged(Duty duty) {
        ControlSnapshot controlSnapshot = reader.controlSnapshot();
        Operation operation = controlSnapshot.operation();
        Map<String, String> tags = controlSnapshot.rules().preferredTags();
        if (operation == null
                || operation.kind() != Operation.Kind.BACKUP
                || !operation.id().equals(duty.job())
                || tags.isEmpty()) {
            return Duration.ZERO;
        }
        // The fault may be the tagged host's own, and it would otherwise get every attempt.
        return controlSnapshot
                .lease(duty.job())
                .filter(JobScheduler::hasFailedAgain)
                .map(row -> row.value().claimed().host().equals(claimant.host()) ? Leases.TERM : Duration.ZERO)
                .orElseGet(() -> fitness.waitForTagged(tags));
    }

    /** A holder that let its lease expire is counted only by the next claim. One failure may be just a restart. */
    private static boolean hasFailedAgain(Row<Lease> free) {
        return free.value().failedAttempts().count() + (Leases.hasExpired(free) ? 1 : 0) > 1;
    }

    private Duration waitForBeingBusy() {
        return WAIT_PER_RUNNING_TURN
                .multipliedBy(running().size())
                .plus(holds(Lease.LOG) ? WAIT_FOR_HOLDING_LOG : Duration.ZERO);
    }

    /** An attempt that ended because the config group was away could not release its lease, and peers would sit out the grace. */
    private void releaseLate(Row<Lease> row) {
        reader.markStale();
        claimant.control().leases().reopen(row);
        claimant.control()
                .cappedTables()
                .ring(claimant.group(), "released " + row.value().job());
    }

    private boolean isFree(ControlSnapshot controlSnapshot, Duty duty) {
        Optional<Row<Lease>> lease = controlSnapshot.lease(duty.job());
        return reader.isInContact()
                && lease.map(row -> Leases.hasExpired(row) ? reader.trustsExpiry() : Leases.isFree(row))
                        .orElse(true);
    }

    private void claim(Duty duty, JobSlot slot, Job job) {
        String run = UUID.randomUUID().toString().substring(0, RUN_ID_DIGITS);
        Duration unheldFor =
                reader.controlSnapshot().lease(duty.job()).map(Row::age).orElse(Duration.ZERO);
        reader.markStale();
        claimant.control()
                .leases()
                .claim(duty.job(), claimant.group(), claimant.host(), run)
                .ifPresent(claimed -> {
                    HeldLease heldLease = new HeldLease(claimant.control(), claimant.clock(), claimed, unheldFor);
                    slot.begin(starter.apply(new JobAttempt(job, heldLease)));
                });
    }

    private List<StartedAttempt> running() {
        return jobScheduler.values().stream()
                .flatMap(slot -> slot.attempt().stream())
                .toList();
    }
}
