package cutline.restore.protocol;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.control.Rows;
import cutline.job.HeldLease;
import cutline.job.JobAttempt;
import cutline.store.ThrottledCalls;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a holder's part to a peer if the store falls silent towards this agent while writes are blocked. The holder's own
 * read would be tried for minutes. It may also rightly be long, so a small read beside it decides.
 */
public record StoreWatch(TargetArchive history, HeldLease heldLease, Duration patience) {
    public static final Duration PATIENCE = Duration.ofSeconds(9);

    private static final Logger LOG = LoggerFactory.getLogger(StoreWatch.class);
    private static final int LOOKS_IN_PATIENCE = 3;

    public void until(CountDownLatch ended) {
        while (!Uninterruptibles.awaitUninterruptibly(ended, betweenLooks())) {
            if (isBlocking() && isSilent() && isBlocking() && ended.getCount() > 0) {
                JobAttempt.giveUpInStoreOutage(
                        heldLease, "the store gave no answer for " + patience.toSeconds() + " s");
                return;
            }
        }
    }

    private Duration betweenLooks() {
        return history.archive().filter(own -> own.store().isThrottling()).isPresent()
                ? patience
                : patience.dividedBy(LOOKS_IN_PATIENCE);
    }

    private boolean isBlocking() {
        try {
            return State.rows(history.control())
                    .value(Rows.ONLY)
                    .filter(state -> state.isAtWork() && state.block().asked())
                    .isPresent();
        } catch (MongoException e) {
            LOG.debug("could not read the restore's state", e);
            return false;
        }
    }

    /** A refusal is an answer, and the holder meets it by itself. */
    private boolean isSilent() {
        AtomicBoolean answered = new AtomicBoolean(history.archive().isEmpty());
        Optional<?> _ = history.askBriefly(patience, own -> {
            ThrottledCalls.listen(() -> answered.set(true));
            try {
                return Optional.of(own.store().list(Archive.LEDGER + "/", 1));
            } finally {
                answered.set(true);
            }
        });
        return !answered.get();
    }
}
