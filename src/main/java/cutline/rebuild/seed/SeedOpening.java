package cutline.rebuild.seed;

import com.mongodb.MongoException;
import com.mongodb.ServerAddress;
import cutline.base.Clock;
import cutline.bson.Fields;
import cutline.mongo.Member;
import cutline.mongo.Server;
import cutline.restore.files.member.MongoMemberServer;
import cutline.restore.files.member.Supervision;
import cutline.wiredtiger.swap.LockedFolder;
import cutline.wiredtiger.swap.MemberFolder;
import java.time.Duration;
import java.util.Optional;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops an empty member, puts its seed in place, and has it started. It needs no control row, and any agent can go on with it. */
final class SeedOpening {
    private static final Logger LOG = LoggerFactory.getLogger(SeedOpening.class);
    private static final Duration PROBE = Duration.ofSeconds(2);
    private static final Duration LOCK_POLL = Duration.ofMillis(10);
    private static final Duration LOCK_WAIT = Duration.ofSeconds(5);
    private static final Duration START_AGAIN_AFTER = Duration.ofSeconds(10);

    private final Member member;
    private final Supervision supervision;
    private final Clock clock;
    private Duration mayStartAt = Duration.ZERO;

    SeedOpening(Member member, Supervision supervision, Clock clock) {
        this.member = member;
        this.supervision = supervision;
        this.clock = clock;
    }

    /** True once the member runs, and has its seed or needs none. */
    boolean step(SeedFolder folder, Optional<BsonDocument> hello) {
        MemberFolder data = new MemberFolder(folder.data());
        if (hello.isPresent() && (!folder.isReady() || isServing(hello.get()))) {
            folder.discard();
            return true;
        }
        if (hello.isPresent()) {
            stop();
        } else if (!folder.isReady() && clock.uptime().compareTo(mayStartAt) < 0) {
            return false; // Holding its lock would make a server exit that is just starting.
        }

        Optional<LockedFolder> stopped = lock(data, folder.isReady() ? LOCK_WAIT : Duration.ZERO);
        if (stopped.isPresent()) {
            try (LockedFolder locked = stopped.get()) {
                folder.putInPlace(locked);
            }
            mayStartAt = clock.uptime().plus(START_AGAIN_AFTER);
            supervision.start(new ServerAddress(member.address()).getPort());
        }
        return false;
    }

    private static boolean isServing(BsonDocument hello) {
        return Fields.flag(hello, "isWritablePrimary", false) || Fields.flag(hello, "secondary", false);
    }

    private void stop() {
        LOG.info("stopping its member, to give it the shard's files");
        try {
            MongoMemberServer.forShutdown(member)
                    .run(Server.ADMIN, Fields.of("shutdown", 1, "force", true, "timeoutSecs", 0), PROBE);
        } catch (MongoException e) {
            LOG.debug("the reply to shutdown", e);
        }
    }

    /** It must be quicker than a supervisor. */
    private Optional<LockedFolder> lock(MemberFolder data, Duration patience) {
        Duration began = clock.uptime();
        Optional<LockedFolder> locked = data.tryLock();
        while (locked.isEmpty() && clock.since(began).compareTo(patience) < 0) {
            clock.sleep(LOCK_POLL);
            locked = data.tryLock();
        }
        return locked;
    }
}
