package cutline.log;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.mongo.MajorityPoint;
import cutline.mongo.MemberOplog;
import cutline.mongo.OpenTransactions;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a group's majority-committed oplog. */
final class Oplog {
    /** Short, because nothing is read while a member is being asked how far it has got. */
    static final Duration PROBE = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(Oplog.class);
    private static final Duration RETRY = Duration.ofMillis(200);

    /**
     * How long a member that cannot be asked may hold up the finding that an entry is gone. A gap costs a new image, so this
     * outlasts a host's reboot. But nothing is logged meanwhile, and the member may never return.
     */
    private static final Duration WAIT_FOR_ABSENT_MEMBERS = Duration.ofMinutes(10);

    private final AgentContext context;
    private final HeldLease heldLease;

    Oplog(AgentContext context, HeldLease heldLease) {
        this.context = context;
        this.heldLease = heldLease;
    }

    /** Where to start reading so as to see the whole of every transaction that is decided from now on. */
    ClusterTime startOfOpenTransactions() {
        Server member = context.member().server();
        ClusterTime committed =
                MemberOplog.timeOf(MemberOplog.of(member).committed().newest().orElseThrow());
        return OpenTransactions.oldestStart(member).map(committed::min).orElse(committed);
    }

    /**
     * Moves {@code start}, an entry that the member has committed, back far enough to see every entry after {@code time}.
     * Empty if the member has dropped some of those.
     */
    Optional<ClusterTime> reachBack(ClusterTime start, ClusterTime time) {
        MemberOplog oplog = MemberOplog.of(context.member().server()).committed();
        ClusterTime earlier =
                oplog.firstFrom(time).map(MemberOplog::timeOf).map(start::min).orElse(start);
        return oplog.oldest()
                .map(MemberOplog::timeOf)
                .filter(oldest -> !oldest.isAfter(time))
                .map(_ -> earlier);
    }

    /**
     * A tail whose first entry is the one at {@code time}. It reads a peer if the local member has yet to reach that entry
     * or has dropped it, and throws {@link Gap} if every member has dropped it.
     */
    Tail tailFrom(ClusterTime time) {
        Duration began = context.clock().uptime();
        boolean announced = false;
        while (true) {
            Optional<RawCursor> local = open(context.member().server(), time);
            if (local.isEmpty()) {
                Optional<Tail> primary = tailPrimary(time);
                if (primary.isPresent()) {
                    return primary.get();
                }
                // That is no progress, so a peer's agent takes over if it lasts.
                context.clock().sleep(RETRY);
                continue;
            }
            if (startsAt(local.get(), time)) {
                return new Tail(context, context.member().server(), local.get());
            }
            boolean lastTry = context.clock().since(began).compareTo(WAIT_FOR_ABSENT_MEMBERS) > 0;
            Optional<Tail> peer = heldLease.waiting(() -> tailFirstOf(
                    context.member().status().peers(),
                    time,
                    lastTry,
                    host -> heldLease.post("reading the oplog from " + host
                            + ", as this member's no longer reaches back far enough")));
            if (peer.isPresent()) {
                return peer.get();
            }
            if (!announced) {
                announced = true;
                heldLease.post("no member that answers has the entry at " + time.describe()
                        + ", so the log waits up to " + Units.span(WAIT_FOR_ABSENT_MEMBERS)
                        + " for the others; remove one that is gone for good");
            }
            heldLease.pause(RETRY);
        }
    }

    private Optional<Tail> tailPrimary(ClusterTime time) {
        try {
            Server primary = context.member()
                    .peer(MajorityPoint.of(context.place().primary(), PROBE).host());
            return open(primary, time)
                    .filter(cursor -> startsAt(cursor, time))
                    .map(cursor -> new Tail(context, primary, cursor));
        } catch (MongoException e) {
            LOG.debug("could not read the primary's oplog", e);
            return Optional.empty();
        }
    }

    /** One look at every member. Empty if none has the entry and some did not answer; throws {@link Gap} if all did. */
    Optional<Tail> tailAnyMember(ClusterTime time) {
        List<String> hosts = Stream.concat(
                        Stream.of(context.member().host()), context.member().status().peers().stream())
                .toList();
        return tailFirstOf(hosts, time, false, host -> LOG.debug("{} has the entry at {}", host, time));
    }

    private Optional<Tail> tailFirstOf(List<String> hosts, ClusterTime time, boolean lastTry, Consumer<String> chosen) {
        boolean allAnswered = true;
        for (String peer : hosts) {
            try {
                Server member = context.member().peer(peer);
                Optional<RawCursor> cursor = open(member, time);
                allAnswered &= cursor.isPresent();
                if (cursor.isPresent() && startsAt(cursor.get(), time)) {
                    chosen.accept(peer);
                    return Optional.of(new Tail(context, member, cursor.get()));
                }
            } catch (MongoException e) {
                LOG.debug("could not read the oplog of {}", peer, e);
                allAnswered = false;
            }
        }
        if (allAnswered || lastTry) {
            throw new Gap("no member's oplog still has the entry at " + time.describe(), !allAnswered);
        }
        return Optional.empty();
    }

    /** Empty if the member has nothing at or after {@code time} yet. */
    static Optional<RawCursor> open(Server member, ClusterTime time) {
        RawCursor cursor = MemberOplog.tail(member, time);
        if (cursor.batch().isEmpty()) {
            cursor.close();
            return Optional.empty();
        }
        return Optional.of(cursor);
    }

    /** A query for entries that are gone silently starts at the oldest one left. Such a cursor is closed. */
    private static boolean startsAt(RawCursor cursor, ClusterTime time) {
        boolean starts = MemberOplog.timeOf(cursor.batch().getFirst()).equals(time);
        if (!starts) {
            cursor.close();
        }
        return starts;
    }
}
