package cutline.image;

import com.mongodb.MongoException;
import cutline.bson.Fields;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.mongo.Server;
import java.time.Duration;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a {@link ClientPace} how long the writes at the group's primary take, on a thread that no copy waits for. */
public final class ClientWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClientWatch.class);
    private static final Duration PROBE = Duration.ofSeconds(2);
    private static final BsonDocument STATUS = Fields.of(
            "serverStatus", 1, "opLatencies", Fields.of("histograms", true), "wiredTiger", 0, "metrics", 0, "locks", 0);

    private final ClientPace pace = new ClientPace();
    private @Nullable Thread thread;

    private record Sample(BsonValue process, WriteLatencies writes, long copiedBytes, Duration at) {}

    private ClientWatch() {}

    /** It sets no limit. */
    public static ClientWatch none() {
        return new ClientWatch();
    }

    public static ClientWatch start(AgentContext context, HeldLease heldLease) {
        ClientWatch watch = new ClientWatch();
        watch.thread = Thread.startVirtualThread(() -> watch.run(context, heldLease));
        return watch;
    }

    /** If so, the copy's speed says nothing about the member's. */
    public boolean hasGivenWay() {
        return pace.hasGivenWay();
    }

    long bytesPerSecond() {
        return pace.bytesPerSecond();
    }

    @Override
    public void close() {
        if (thread != null) {
            thread.interrupt();
        }
    }

    private void run(AgentContext context, HeldLease heldLease) {
        Sample last = null;
        try {
            while (true) {
                Sample now = sample(context, heldLease);
                if (last != null && now != null && now.process().equals(last.process())) {
                    long millis = Math.max(1, now.at().minus(last.at()).toMillis());
                    pace.step(
                            now.writes().since(last.writes()),
                            (now.copiedBytes() - last.copiedBytes()) * 1000 / millis);
                }
                last = now;
                Thread.sleep(ClientPace.STEP);
            }
        } catch (InterruptedException closed) {
            LOG.debug("the copy has ended", closed);
        }
    }

    private static @Nullable Sample sample(AgentContext context, HeldLease heldLease) {
        try {
            BsonDocument status = context.place().primary().run(Server.ADMIN, STATUS, PROBE);
            return new Sample(
                    status.getDocument("repl").getDocument("topologyVersion").getObjectId("processId"),
                    WriteLatencies.of(status),
                    heldLease.bytesRead(),
                    context.clock().uptime());
        } catch (MongoException noPrimary) {
            LOG.debug("the copy keeps its rate", noPrimary);
            return null;
        }
    }
}
