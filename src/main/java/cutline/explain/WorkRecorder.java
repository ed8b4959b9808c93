package cutline.explain;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.archive.Group;
import cutline.control.Control;
import cutline.work.Measured;
import cutline.work.Strand;
import cutline.work.WorkKind;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An agent's records of work. It has a thread only while the agent works, and a write that fails holds nothing up. */
public final class WorkRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(WorkRecorder.class);

    /** Enough to outlast an election in the config group. */
    private static final int LAST_TRIES = 8;

    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(2);

    private final Map<String, Recording> recordings = new HashMap<>();

    /** One thread, so that an attempt's last write comes before the next attempt's first. */
    private final ExecutorService writes =
            Executors.newSingleThreadExecutor(threads("work-writer").factory());

    private Totals totals = new Totals(Measured.NONE, 0);

    /** Whose work it is, and where it is written. */
    public record Site(String host, Group group, Control control) {}

    /** Of all operations, since the agent started. */
    public record Totals(Measured measured, long bytesDone) {}

    /** One part in an operation. Put its threads {@link cutline.work.Work#on} the strand. */
    public record Part(String operation, Strand strand, Runnable end) {}

    /** For the holder of a group's lease. */
    public Part asHolder(Site site, String operation) {
        return join(site, operation, new Strand(WorkKind.PREPARING), false);
    }

    /** For a member in a restore by files. */
    public Part asMember(Site site, String operation) {
        return join(site, operation, new Strand(WorkKind.WAITING), true);
    }

    public synchronized Totals totals() {
        return totals;
    }

    synchronized void count(Measured more, long bytesDone) {
        totals = new Totals(totals.measured().plus(more), totals.bytesDone() + bytesDone);
    }

    /** False if it has been given a new part meanwhile. */
    synchronized boolean retire(Recording recording) {
        return !recording.hasParts() && recordings.values().remove(recording);
    }

    Future<?> write(Runnable write) {
        return writes.submit(() -> attempt(write));
    }

    void writeAtLast(Runnable write) {
        writes.execute(() -> {
            for (int tries = 1; !attempt(write) && tries < LAST_TRIES; tries++) {
                Uninterruptibles.sleepUninterruptibly(BETWEEN_TRIES);
            }
        });
    }

    private synchronized Part join(Site site, String operation, Strand strand, boolean isMember) {
        Recording running = recordings.get(operation);
        Recording recording = running == null ? new Recording(this, site, operation) : running;
        recording.add(strand, isMember);
        if (running == null) {
            recordings.put(operation, recording);
            threads("work-meter").start(() -> recording.run(strand));
        }
        return new Part(operation, strand, () -> recording.remove(strand));
    }

    private static boolean attempt(Runnable write) {
        try {
            write.run();
            return true;
        } catch (RuntimeException e) {
            LOG.debug("could not write the record of work", e);
            return false;
        }
    }

    private static Thread.Builder threads(String name) {
        return Thread.ofPlatform().daemon().name(name).inheritInheritableThreadLocals(false);
    }
}
