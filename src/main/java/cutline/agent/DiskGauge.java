package cutline.agent;

import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.control.AgentInfo;
import cutline.mongo.OplogSize;
import cutline.mongo.Server;
import java.time.Duration;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks a member what room it has, for the plans of restores. An agent need not be able to see its data folder for that. */
final class DiskGauge {
    private static final Logger LOG = LoggerFactory.getLogger(DiskGauge.class);
    private static final Duration ASK_EVERY = Duration.ofSeconds(5);
    private static final Duration ASK_OF_OPLOG_EVERY = Duration.ofMinutes(1);
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(2);

    private final Clock clock;
    private volatile AgentInfo.@Nullable Disk latest;
    private Duration askedAt;
    private Duration askedOfOplogAt = Duration.ZERO;

    DiskGauge(Clock clock) {
        this.clock = clock;
        this.askedAt = clock.uptime().minus(ASK_EVERY);
    }

    /** Null while the member does not say. */
    AgentInfo.@Nullable Disk latest() {
        return latest;
    }

    void askIfDue(Server member) {
        if (clock.since(askedAt).compareTo(ASK_EVERY) < 0) {
            return;
        }
        askedAt = clock.uptime();
        try {
            BsonDocument stats = member.run(Server.ADMIN, Server.command("dbStats"), ANSWER_LIMIT);
            // A server that cannot measure its file system gives no size, or -1.
            latest = stats.getNumber("fsTotalSize", new BsonInt32(0)).longValue() > 0
                    ? new AgentInfo.Disk(Server.freeDiskBytes(stats), oplogRoomBytes(member))
                    : null;
        } catch (MongoException e) {
            LOG.debug("the member does not say what room it has", e);
            latest = null;
        }
    }

    private long oplogRoomBytes(Server member) {
        AgentInfo.Disk known = latest;
        if (known != null && clock.since(askedOfOplogAt).compareTo(ASK_OF_OPLOG_EVERY) < 0) {
            return known.oplogRoomBytes();
        }
        askedOfOplogAt = clock.uptime();
        return OplogSize.roomBytes(member, ANSWER_LIMIT);
    }
}
