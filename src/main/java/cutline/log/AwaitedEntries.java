package cutline.log;

import com.google.common.collect.Range;
import com.mongodb.MongoException;
import cutline.archive.Epoch;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.mongo.MemberOplog;
import cutline.mongo.Release;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches, beside the running log, for a member that has the entries which an ended epoch lacks. */
final class AwaitedEntries implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AwaitedEntries.class);

    /** The running log has at least this long before each turn of the ended one. */
    private static final Duration BEFORE_FIRST_LOOK = Duration.ofSeconds(2);

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);

    private final Epoch epoch;
    private final LogPosition position;
    private final ClusterTime nextStart;
    private final FutureTask<Tail> search;
    private boolean taken;

    private AwaitedEntries(Epoch epoch, LogPosition position, ClusterTime nextStart, Oplog oplog, Clock clock) {
        this.epoch = epoch;
        this.position = position;
        this.nextStart = nextStart;
        this.search = new FutureTask<>(() -> search(oplog, position.replayFrom(), clock));
        Thread.startVirtualThread(search);
    }

    /** For the newest epoch that may still get more, if any may. */
    static Optional<AwaitedEntries> of(LogState log, Oplog oplog, Clock clock) {
        List<Epoch> epochs = log.epochs();
        for (int next = epochs.size() - 1; next > 0; next--) {
            Epoch ended = epochs.get(next - 1);
            LogPosition position = ended.late() == null ? null : ended.late().position();
            if (position != null) {
                return Optional.of(
                        new AwaitedEntries(ended, position, epochs.get(next).start(), oplog, clock));
            }
        }
        return Optional.empty();
    }

    Epoch epoch() {
        return epoch.extended();
    }

    LogPosition position() {
        return position;
    }

    /** Those of the entries that are still to be read. */
    Range<ClusterTime> times() {
        return Range.closedOpen(position.replayFrom(), nextStart.max(position.replayFrom()));
    }

    /** False from where the next epoch takes over. */
    boolean wants(byte[] entry) {
        return MemberOplog.timeOf(entry).isBefore(nextStart);
    }

    /** Whether {@link #tail} has its answer. */
    boolean isDecided() {
        return search.isDone();
    }

    /** The caller closes it. Throws {@link Gap} if every member has answered, and none has the entries. */
    Tail tail() {
        taken = true;
        return Parallel.await(search);
    }

    @Override
    public void close() {
        search.cancel(true);
        if (!taken && search.state() == Future.State.SUCCESS) {
            search.resultNow().close();
        }
    }

    private static Tail search(Oplog oplog, ClusterTime from, Clock clock) {
        clock.sleep(BEFORE_FIRST_LOOK);
        while (true) {
            try {
                Optional<Tail> found = oplog.tailAnyMember(from);
                if (found.isPresent() && Release.of(found.get().source()).isKnown()) {
                    return found.get();
                }
                found.ifPresent(Tail::close);
            } catch (MongoException e) {
                LOG.debug("could not ask the members", e);
            }
            clock.sleep(BETWEEN_LOOKS);
        }
    }
}
