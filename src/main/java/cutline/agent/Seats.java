package cutline.agent;

import cutline.agent.AgentLoop.Claimant;
import cutline.agent.Duties.Duty;
import cutline.agent.Duties.Needs;
import cutline.base.Parallel;
import cutline.control.Board;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.job.Hold;
import cutline.job.Job;
import cutline.job.NoProgress;
import cutline.job.StartedTurn;
import cutline.job.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Brings the turns that this agent runs into line with its group's duties. */
final class Seats {
    /** Lets an idle peer get there first. */
    private static final Duration WAIT_PER_RUNNING_TURN = Duration.ofMillis(40);

    /** The log must keep up, so other work goes beside another member. That is the same one each time, and so is warm. */
    private static final Duration WAIT_FOR_HOLDING_LOG = Duration.ofMillis(200);

    private static final Duration DESERTED_AFTER = Duration.ofSeconds(45);
    private static final int RUN_ID_DIGITS = 8;

    private final Claimant claimant;
    private final MemberFitness fitness;
    private final BoardReader reader;
    private final Function<Duty, Optional<String>> obstacles;
    private final Function<Turn, StartedTurn> starter;
    private final Map<Duty, Seat> seats = new ConcurrentHashMap<>();

    /** {@code obstacles} says why the agent itself cannot do a duty. */
    Seats(
            Claimant claimant,
            MemberFitness fitness,
            BoardReader reader,
            Function<Duty, Optional<String>> obstacles,
            Function<Turn, StartedTurn> starter) {
        this.claimant = claimant;
        this.fitness = fitness;
        this.reader = reader;
        this.obstacles = obstacles;
        this.starter = starter;
    }

    /** True if a lease is free and this agent is waiting for its turn to claim it. */
    boolean fill(Map<Duty, Supplier<Job>> duties) {
        seats.forEach((duty, seat) -> {
            if (!duties.containsKey(duty)) {
                seats.remove(duty);
                seat.turn().ifPresent(StartedTurn::abandon);
            }
        });
        boolean waiting = false;
        for (Map.Entry<Duty, Supplier<Job>> duty : duties.entrySet()) {
            waiting |= fill(duty.getKey(), duty.getValue());
        }
        return waiting;
    }

    List<Lease> leases() {
        return running().stream().map(turn -> turn.hold().lease()).toList();
    }

    boolean holds(String job) {
        return leases().stream().anyMatch(lease -> lease.job().equals(job));
    }

    void handOver(String reason) {
        List<StartedTurn> turns = running();
        Parallel.forEach(turns.size() + 1, turns, turn -> turn.stop(reason));
    }

    private boolean fill(Duty duty, Supplier<Job> job) {
        Seat seat = seats.computeIfAbsent(duty, _ -> new Seat(claimant.clock()));
        seat.noteEnd();
        Optional<StartedTurn> turn = seat.turn();
        if (turn.isPresent()) {
            fitness.lastingProblem()
                    .filter(_ -> duty.needs() == Needs.FIT_MEMBER)
                    .ifPresent(turn.get()::stop);
            return false;
        }
        reader.board()
                .lease(duty.job())
                .filter(row -> reader.isInContact() && seat.hasLeftBehind(row.value()))
                .ifPresent(this::releaseLate);
        if (!isFree(reader.board(), duty) || fitness.problem().isPresent()) {
            seat.noteTaken();
            return false;
        }
        Optional<String> obstacle = obstacles.apply(duty);
        if (obstacle.isPresent()) {
            failIfDeserted(duty, seat, job, obstacle.get());
            return false;
        }
        if (!seat.isItsTurn(fitness.waitBeforeClaiming(duty.needs() == Needs.NEARBY_PRIMARY, waitForBeingBusy()))) {
            return true;
        }
        claim(duty, seat, job.get());
        return false;
    }

    /** A restore may be blocking writes, so if no peer takes the part, an agent that cannot do it takes it to fail it. */
    private void failIfDeserted(Duty duty, Seat seat, Supplier<Job> job, String obstacle) {
        Operation operation = reader.board().operation();
        if (operation == null
                || operation.kind() != Operation.Kind.RESTORE
                || !operation.id().equals(duty.job())) {
            seat.noteTaken();
        } else if (seat.isItsTurn(DESERTED_AFTER)) {
            Job restore = job.get();
            NoProgress failure = new NoProgress("no agent of "
                    + claimant.group().name() + " can do its part; " + claimant.host() + ": " + obstacle);
            claim(duty, seat, hold -> restore.fail(hold, failure));
        }
    }

    private Duration waitForBeingBusy() {
        return WAIT_PER_RUNNING_TURN
                .multipliedBy(running().size())
                .plus(holds(Lease.LOG) ? WAIT_FOR_HOLDING_LOG : Duration.ZERO);
    }

    /** A turn that ended because the config group was away could not release its lease, and peers would sit out the grace. */
    private void releaseLate(Row<Lease> row) {
        reader.markStale();
        claimant.control().leases().reopen(row);
        claimant.control().bulletin().ring("released " + row.value().job());
    }

    private boolean isFree(Board board, Duty duty) {
        Optional<Row<Lease>> lease = board.lease(duty.job());
        return reader.isInContact()
                && lease.map(row -> Leases.hasExpired(row) ? reader.trustsExpiry() : Leases.isFree(row))
                        .orElse(true);
    }

    private void claim(Duty duty, Seat seat, Job job) {
        String run = UUID.randomUUID().toString().substring(0, RUN_ID_DIGITS);
        Duration unheldFor = reader.board().lease(duty.job()).map(Row::age).orElse(Duration.ZERO);
        reader.markStale();
        claimant.control()
                .leases()
                .claim(duty.job(), claimant.group(), claimant.host(), run)
                .ifPresent(claimed -> {
                    Hold hold = new Hold(claimant.control(), claimant.clock(), claimed, unheldFor);
                    seat.begin(starter.apply(new Turn(job, hold)));
                });
    }

    private List<StartedTurn> running() {
        return seats.values().stream().flatMap(seat -> seat.turn().stream()).toList();
    }
}
