package cutline.job;

import java.time.Duration;

/** A {@link JobAttempt} that is being played beside the agent's loop. */
public interface StartedAttempt {
    HeldLease heldLease();

    /** A stopped worker may still be stuck in a call. Whatever it does afterwards is fenced like any stale holder. */
    boolean hasEnded();

    /** Whether it ended by finishing its part. */
    boolean hasFinished();

    Duration age();

    /** Hands the job over at once. */
    void stop(String reason);

    /** Stops an attempt whose job has ended. */
    void abandon();
}
