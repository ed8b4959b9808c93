package cutline.sim;

import cutline.base.Fenced;
import cutline.job.Hold;
import cutline.job.StartedTurn;
import cutline.job.Turn;
import java.time.Duration;

/** A turn on simulated threads. One that loses its lease or its job is not told, so that only the fence can stop it. */
final class SimTurn implements StartedTurn {
    private static final Duration RENEW_EVERY = Duration.ofSeconds(2);

    private final Turn turn;
    private final SimProcess process;
    private final Duration startedAt;
    private boolean ended;
    private boolean finished;
    private boolean abandoned;

    SimTurn(World world, SimProcess process, Turn turn) {
        this.turn = turn;
        this.process = process;
        this.startedAt = process.uptime();
        world.scheduler.spawn(() -> {
            SimProcess.holding(turn.hold(), () -> finished = turn.play());
            ended = true;
        });
        world.scheduler.spawn(() -> {
            while (!ended && !abandoned && renews()) {
                process.sleep(RENEW_EVERY);
            }
        });
    }

    @Override
    public Hold hold() {
        return turn.hold();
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
                hold().renew();
                return true;
            });
        } catch (Fenced lost) {
            return false;
        }
    }
}
