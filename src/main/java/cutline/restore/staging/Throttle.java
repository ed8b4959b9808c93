package cutline.restore.staging;

import cutline.archive.Archive;
import cutline.archive.LogPosition;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.filebuild.DiskNeed;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.restore.route.RestoreContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;

/** Keeps one group's writes within the agent's memory and its members' disks, and from outrunning the group's own log. */
public final class Throttle {
    /** The driver copies each batch, so this allows only one of the largest documents. */
    private static final int BYTES_IN_FLIGHT = 24 << 20;

    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    /** One that is frozen holds the writes up each time. */
    private static final Duration ASK_PEERS_EVERY = Duration.ofSeconds(5);

    private static final Duration LOG_PAUSE = Duration.ofMillis(200);
    private static final long LOG_LAG_SECONDS = 6;

    /** A log that stands still for this long has other trouble, and recovery does not wait for it. */
    private static final Duration LOG_PATIENCE = Duration.ofSeconds(20);

    /** A restore from another store must not depend on the cluster's own, and each question holds its writes up. */
    private static final Duration STORE_PATIENCE = Duration.ofSeconds(3);

    private static final Duration LOST_STORE_RESTS_FOR = Duration.ofMinutes(1);

    private final RestoreContext job;
    private final Endpoint group;
    private final String activity;
    private final Clock clock;
    private final Permits bytesInFlight = new Permits(BYTES_IN_FLIGHT);
    private Duration lastLooked;
    private Duration lastAskedPeers;
    private ClusterTime logged = ClusterTime.MIN;
    private Duration logMovedAt;
    private Duration nextAskAt;

    /** {@code activity} is what status shows while it is not waiting. */
    public Throttle(RestoreContext job, Endpoint group, String activity) {
        this.activity = activity;
        this.job = job;
        this.group = group;
        this.clock = job.context().clock();
        this.lastLooked = clock.uptime();
        this.logMovedAt = lastLooked;
        this.nextAskAt = lastLooked;
        this.lastAskedPeers = lastLooked.minus(ASK_PEERS_EVERY);
    }

    /** Waits until there is room for {@code batch}. The result runs {@code insert} and then frees that room. */
    public Runnable admit(List<byte[]> batch, Runnable insert) {
        lookAround();
        return bytesInFlight.reserve(
                batch.stream().mapToInt(document -> document.length).sum(), insert);
    }

    private synchronized void lookAround() {
        if (clock.since(lastLooked).compareTo(LOOK_EVERY) < 0) {
            return;
        }
        BsonDocument stats = group.run(Server.ADMIN, Server.command("dbStats"));
        requireDisk("the primary", stats);
        if (clock.since(lastAskedPeers).compareTo(ASK_PEERS_EVERY) >= 0) {
            new MemberRoom(job.hosts(), group)
                    .ask("dbStats")
                    .forEach(
                            member -> requireDisk(member.member(), member.each().getFirst()));
            lastAskedPeers = clock.uptime();
        }
        ClusterTime now = ClusterTime.of(stats.getTimestamp("operationTime"));
        while (isLogBehind(now)) {
            job.heldLease().note("waiting for the log to catch up");
            job.heldLease().pause(LOG_PAUSE);
        }
        job.heldLease().note(activity);
        lastLooked = clock.uptime();
    }

    private static void requireDisk(String member, BsonDocument stats) {
        long free = Server.freeDiskBytes(stats);
        if (free < DiskNeed.RESERVED_BY_A_LOAD) {
            throw new Failure(member + " has only " + Units.bytes(free) + " of disk left, and a load needs room for"
                    + " a second copy; free some, or restore a part at a time with --only");
        }
    }

    /** Asking the store stops the writes for two round trips, so it is asked only once its last answer is too old. */
    private boolean isLogBehind(ClusterTime now) {
        if (now.seconds() - logged.seconds() <= LOG_LAG_SECONDS) {
            return false;
        }
        Optional<ClusterTime> read =
                job.request().from() == null ? job.history().archive().flatMap(this::loggedIn) : loggedIfStoreAnswers();
        if (read.isPresent() && read.get().isAfter(logged)) {
            logged = read.get();
            logMovedAt = clock.uptime();
        }
        return read.isPresent()
                && now.seconds() - logged.seconds() > LOG_LAG_SECONDS
                && clock.since(logMovedAt).compareTo(LOG_PATIENCE) < 0;
    }

    private Optional<ClusterTime> loggedIfStoreAnswers() {
        if (clock.uptime().compareTo(nextAskAt) < 0) {
            return Optional.empty();
        }
        Optional<ClusterTime> read =
                job.heldLease().waiting(() -> job.history().askBriefly(STORE_PATIENCE, this::loggedIn));
        if (read.isEmpty()) {
            nextAskAt = clock.uptime().plus(LOST_STORE_RESTS_FOR);
        }
        return read;
    }

    private Optional<ClusterTime> loggedIn(Archive own) {
        return Optional.ofNullable(
                        own.log(job.context().group().id()).tail().state().position())
                .map(LogPosition::time);
    }
}
