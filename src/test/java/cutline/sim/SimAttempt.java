package cutline.sim;

import cutline.base.Fenced;
import cutline.job.HeldLease;
import cutline.job.JobAttempt;
import cutline.job.StartedAttempt;
import java.time.Duration;

/** A turn on simulated threads. One that loses its lease or its job is not told, so that only the fence can stop it. */
final class SimAttempt implements StartedAttempt {
    private static final Duration RENEW_EVERY = Duration.ofSeconds(2);

    private final JobAttempt turn;
    private final SimProcess process;
    private final Duration startedAt;
    private boolean ended;
    private boolean finished;
    private boolean abandoned;

    SimAttempt(World world, SimProcess process, JobAttempt turn) {
        this.turn = turn;
        this.process = process;
        this.startedAt = process.uptime();
        world.scheduler.spawn(() -> {
            SimProcess.holding(turn.heldLease(), () -> finished = turn.run());
            ended = true;
        });
        world.scheduler.spawn(() -> {
            while (!ended && !abandoned && renews()) {
                process.sleep(RENEW_EVERY);
            }
        });
    }

    @Override
    public HeldLease heldLease() {
        return turn.heldLease();
    }

    @Override
    public boolean hasEnded() {
        return ended;
    }

    @Override
    public boolean hasFinished() {
        return finished;
    }

    @Override
    public Duration age() {
        return process.since(startedAt);
    }

    @Override
    public void stop(String reason) {
        abandoned = true;
    }

    @Override
    public void abandon() {
        abandoned = true;
    }

    private boolean renews() {
        try {
            return process.insist(() -> {
                heldLease().renew();
                return true;
            });
        } catch (Fenced lost) {
            return false;
        }
    }
}
