package cutline.job;

import cutline.base.Clock;
import cutline.base.Fenced;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.store.ThrottledCalls;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An attempt on a thread of its own, and a second thread that renews its lease for as long as it makes progress. */
public final class RunningAttempt implements StartedAttempt {
    private static final Logger LOG = LoggerFactory.getLogger(RunningAttempt.class);
    private static final Duration RENEW_EVERY = Duration.ofSeconds(2);
    private static final Duration STALL_LIMIT = Duration.ofSeconds(9);
    private static final int MOST_DOUBLINGS = 4;
    /** One task may queue behind the others, or list a million objects. */
    private static final int LIMITS_FOR_ONE_TASK = 40;

    private static final int LIMITS_UNTIL_FORGIVEN = 3;

    private final JobAttempt attempt;
    private final Clock clock;
    private final Duration startedAt;
    private final Thread worker;
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

    private RunningAttempt(JobAttempt attempt, Clock clock, Runnable onEnd) {
        this.attempt = attempt;
        this.clock = clock;
        this.startedAt = clock.uptime();
        this.worker = Thread.ofPlatform()
                .daemon()
                .name(attempt.heldLease().lease().job())
                .unstarted(() -> {
                    ThrottledCalls.listen(attempt.heldLease().watchdog()::progressed);
                    try {
                        finished.complete(attempt.run());
                    } finally {
                        finished.complete(false);
                        onEnd.run();
                    }
                });
    }

    public static RunningAttempt start(JobAttempt attempt, Clock clock, Runnable onEnd) {
        RunningAttempt running = new RunningAttempt(attempt, clock, onEnd);
        running.worker.start();
        Thread.ofPlatform().daemon().name(running.worker.getName() + "-lease").start(running::keep);
        return running;
    }

    @Override
    public HeldLease heldLease() {
        return attempt.heldLease();
    }

    @Override
    public boolean hasEnded() {
        return finished.isDone();
    }

    @Override
    public boolean hasFinished() {
        return finished.getNow(false);
    }

    @Override
    public Duration age() {
        return clock.since(startedAt);
    }

    @Override
    public void stop(String reason) {
        stop(reason, UnaryOperator.identity());
    }

    /** It is worth an event only if the job ended while this holder was away. */
    @Override
    public void abandon() {
        if (heldLease().sinceRenewal().compareTo(Leases.TERM) < 0) {
            end(heldLease().lose(new Fenced("the job has ended", heldLease().token())));
        } else {
            stop("the job has ended");
        }
    }

    private void stop(String reason, UnaryOperator<Lease> lastChange) {
        if (!hasEnded()) {
            end(attempt.giveUp(reason, lastChange));
        }
    }

    /** A worker that has already given up is left to release its lease and say why. */
    private void end(boolean stillWorking) {
        if (stillWorking) {
            worker.interrupt();
        }
        finished.complete(false);
    }

    private void keep() {
        // The limit doubles with each holder that stalls, so that work which is slow everywhere still ends.
        Duration limit =
                STALL_LIMIT.multipliedBy(1L << Math.min(heldLease().lease().stalls(), MOST_DOUBLINGS));
        Duration lastTry = clock.uptime();
        // Counted from the start of the last try, so that one which timed out is followed at once.
        while (!endsWithin(RENEW_EVERY.minus(clock.since(lastTry)))) {
            lastTry = clock.uptime();
            Duration taskLimit = limit.multipliedBy(LIMITS_FOR_ONE_TASK);
            if (heldLease().watchdog().silenceOfJob().compareTo(limit) > 0) {
                stall("no progress for " + limit.toSeconds() + " s");
            } else if (heldLease().watchdog().longestSilenceOfATask().compareTo(taskLimit) > 0) {
                stall("one of its threads made no progress for " + taskLimit.toSeconds() + " s");
            } else {
                renew(age().compareTo(limit.multipliedBy(LIMITS_UNTIL_FORGIVEN)) > 0);
            }
        }
    }

    private void stall(String cause) {
        stop(
                cause,
                lease -> lease.withStalls(lease.stalls() + 1)
                        .failedWith(cause, heldLease().databaseTime()));
    }

    private void renew(boolean forgiveStalls) {
        try {
            heldLease().write(lease -> forgiveStalls ? forgiven(lease) : lease);
        } catch (Fenced fenced) {
            if (heldLease().lease().isHeld()) {
                stop(String.valueOf(fenced.getMessage()));
            }
        } catch (RuntimeException e) {
            // The job carries on while the config group is away: its fence is not the lease.
            LOG.debug("the lease was not renewed", e);
        }
    }

    /** A standing job has no end to get nearer to, so lasting is its progress. */
    private static Lease forgiven(Lease lease) {
        return (lease.isStanding() ? lease.advanced() : lease).withStalls(0);
    }

    private boolean endsWithin(Duration wait) {
        return finished.thenApply(_ -> true)
                .completeOnTimeout(false, wait.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
