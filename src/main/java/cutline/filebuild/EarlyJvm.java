package cutline.filebuild;

import cutline.archive.Archive;
import cutline.base.Budget;
import cutline.store.ObjectStore;
import cutline.store.Stores;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a build's JVM ready while its restore is being checked and planned. That JVM starts, opens the store and reads its manifests,
 * and writes nothing. It only saves time: a build that finds none, or one of the wrong size, starts its own. Any thread may use this.
 */
public final class EarlyJvm implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyJvm.class);
    /** A shard that has nothing to write never asks for it. */
    private static final Duration KEPT_FOR = Duration.ofMinutes(1);
    /** The files, their spills and the reserve, for ordinary documents and indexes. */
    private static final int DISK_BYTES_A_DOCUMENT_BYTE = 2;

    /** Rises whenever what was expected no longer is. */
    private long turn;

    private @Nullable Waiting waiting;

    private record Waiting(Process process, BuildJvm jvm) {}

    /** Returns at once, and takes the place of what was expected before. Another thread asks for the {@code notice}. */
    public synchronized void expect(Supplier<Optional<BuildNotice>> notice) {
        close();
        long own = turn;
        Thread.startVirtualThread(() -> {
            try {
                Optional<BuildNotice> known = notice.get();
                if (known.isPresent()) {
                    start(own, known.get(), BuildJvm.sizedFor(Budget.ofProcess(), guessDiskBytes(known.get())));
                }
            } catch (IOException | RuntimeException e) {
                LOG.debug("could not start a build's JVM early", e);
            }
        });
        CompletableFuture.delayedExecutor(KEPT_FOR.toSeconds(), TimeUnit.SECONDS)
                .execute(() -> giveUp(own));
    }

    /** Expects no build any more, until it is told of the next. */
    @Override
    public synchronized void close() {
        turn++;
        if (waiting != null) {
            waiting.process().destroyForcibly();
            waiting = null;
        }
    }

    synchronized Optional<ProcessHandle> handle() {
        return Optional.ofNullable(waiting)
                .map(Waiting::process)
                .filter(Process::isAlive)
                .map(Process::toHandle);
    }

    /** The caller then owns the process, which waits for its {@link BuildMessages.Start}. */
    synchronized Optional<Process> takeInPlaceOf(BuildJvm wanted) {
        Optional<Process> suited = Optional.ofNullable(waiting)
                .filter(early -> early.process().isAlive() && early.jvm().isMuchLike(wanted))
                .map(Waiting::process);
        if (suited.isPresent()) {
            waiting = null;
        }
        close();
        return suited;
    }

    private synchronized void start(long own, BuildNotice notice, BuildJvm jvm) throws IOException {
        if (own == turn) {
            Process process = jvm.start();
            waiting = new Waiting(process, jvm);
            BuildMessages.send(notice, process.getOutputStream());
        }
    }

    private synchronized void giveUp(long own) {
        if (own == turn) {
            close();
        }
    }

    private static long guessDiskBytes(BuildNotice notice) {
        if (!notice.whole()) {
            return 1;
        }
        // The JVM itself looks for the landmarks.
        try (ObjectStore store = Stores.open(notice.store().withLandmarks(null))) {
            long largest = new Archive(store).ledger().read().largestGroupBytes();
            return Math.max(1, DISK_BYTES_A_DOCUMENT_BYTE * largest);
        }
    }
}
