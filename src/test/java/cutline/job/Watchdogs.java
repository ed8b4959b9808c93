package cutline.job;

import java.time.Duration;

/** Shows other packages' tests what decides whether a job has stalled. */
public final class Watchdogs {
    private Watchdogs() {}

    public static Duration silenceOf(HeldLease heldLease) {
        return heldLease.watchdog().silenceOfJob();
    }
}
