package cutline.log;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.job.AgentContext;
import cutline.mongo.MajorityPoint;
import cutline.mongo.MemberOplog;
import cutline.mongo.RawCursor;
import cutline.mongo.Release;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A group's majority-committed entries, each once and in order, from a member that keeps up. That is the agent's own
 * when it can be, and otherwise the primary: a write counts towards the majority before a secondary has applied it, so
 * every secondary can trail at once.
 */
final class Tail implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Tail.class);

    /** No member is asked anything unless an interval's first entry is this late. */
    private static final Duration OVERDUE = Duration.ofMillis(500);

    private static final Duration BETWEEN_REVIEWS = Duration.ofMillis(500);

    /** A member that has fallen behind once will probably do so again. */
    private static final Duration STAY_AWAY = Duration.ofSeconds(30);

    private final AgentContext context;
    private final Clock clock;
    private Server source;
    private RawCursor cursor;
    private List<byte[]> batch;
    private byte[] last;
    private Duration movedAt;
    private Duration reviewedAt;
    private @Nullable Fetch ahead;

    private record Fetch(Future<List<byte[]>> batch, Thread thread) {}

    /** {@code cursor} is on {@code source}, and holds at least one entry. */
    Tail(AgentContext context, Server source, RawCursor cursor) {
        this.context = context;
        this.clock = context.clock();
        this.source = source;
        this.cursor = cursor;
        this.batch = cursor.takeBatch();
        this.last = batch.getLast();
        this.movedAt = clock.uptime();
        this.reviewedAt = movedAt;
    }

    List<byte[]> batch() {
        return batch;
    }

    /** The member that is being read. */
    Server source() {
        return source;
    }

    /** Begins what {@link #advance} would, which must be called before the source is reviewed. */
    void fetchAhead() {
        if (cursor.hasMore()) {
            FutureTask<List<byte[]>> fetch = new FutureTask<>(this::fetch);
            ahead = new Fetch(fetch, Thread.startVirtualThread(fetch));
        }
    }

    void advance() {
        // Two batches at once would double the memory that a backlog takes.
        batch = List.of();
        if (ahead != null) {
            batch = Parallel.await(ahead.batch());
            ahead = null;
        } else {
            batch = cursor.hasMore() ? fetch() : reopen();
        }
        if (!batch.isEmpty()) {
            last = batch.getLast();
        }
    }

    private List<byte[]> fetch() {
        cursor.advance(new BsonDocument());
        return cursor.takeBatch();
    }

    /** A member closes each cursor at once while it takes its oplog for empty, as it can after a crash and a rollback. */
    private List<byte[]> reopen() {
        List<byte[]> later = MemberOplog.batchAfter(source, MemberOplog.timeOf(last));
        // Second, to show that the member had dropped nothing in between.
        RawCursor opened = openAtLast(source)
                .orElseThrow(() -> new Failure("the member's oplog no longer has the entry that the log read last"));
        cursor.close();
        cursor = opened;
        // A cursor that stays open gives those entries itself.
        return cursor.hasMore() ? fetch() : later;
    }

    /** Changes the member that the next batch comes from, if another would do better. */
    void reviewSource() {
        if (clock.since(reviewedAt).compareTo(BETWEEN_REVIEWS) < 0) {
            return;
        }
        boolean mayReturn = isAway() && clock.since(movedAt).compareTo(STAY_AWAY) >= 0;
        boolean overdue =
                SliceInterval.of(clock.now().minus(OVERDUE)).isAfter(SliceInterval.of(MemberOplog.timeOf(last)));
        try {
            if (mayReturn) {
                moveTo(context.member().host());
            }
            if (overdue) {
                moveToPrimaryIfAhead();
            }
        } catch (MongoException e) {
            LOG.debug("keeping to the same member", e);
        }
        if (mayReturn || overdue) {
            reviewedAt = clock.uptime();
        }
    }

    @Override
    public void close() {
        if (ahead != null) {
            // The cursor's session serves one thread at a time.
            ahead.batch().cancel(true);
            Uninterruptibles.joinUninterruptibly(ahead.thread());
        }
        cursor.close();
    }

    private boolean isAway() {
        return !source.equals(context.member().server());
    }

    /** Asked first, the primary is ahead only if the source really trails it. */
    private void moveToPrimaryIfAhead() {
        MajorityPoint primary = MajorityPoint.of(context.place().primary(), Oplog.PROBE);
        MajorityPoint current = MajorityPoint.of(source, Oplog.PROBE);
        if (SliceInterval.of(primary.time()).isAfter(SliceInterval.of(current.time()))) {
            moveTo(primary.host());
        }
    }

    private void moveTo(String host) {
        Server member = context.member().peer(host);
        if (!Release.of(member).isKnown()) {
            return;
        }
        openAtLast(member).ifPresent(opened -> {
            RawCursor left = cursor;
            cursor = opened;
            source = member;
            movedAt = clock.uptime();
            LOG.info("reading the oplog from {}", host);
            left.close();
        });
    }

    /** Empty unless the member has the last entry read, which shows that it continues the same history. */
    private Optional<RawCursor> openAtLast(Server member) {
        Optional<RawCursor> opened = Oplog.open(member, MemberOplog.timeOf(last));
        if (opened.isPresent() && Arrays.equals(opened.get().batch().getFirst(), last)) {
            return opened;
        }
        opened.ifPresent(RawCursor::close);
        return Optional.empty();
    }
}
