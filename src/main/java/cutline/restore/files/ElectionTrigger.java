package cutline.restore.files;

import com.mongodb.MongoException;
import cutline.bson.Fields;
import cutline.job.AgentContext;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls an election as soon as members that restarted together can hold one. Left alone they would wait for the election
 * timeout, usually 10 s. It has its own thread, as the control tables may be in this very group. It only saves time.
 */
final class ElectionTrigger implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ElectionTrigger.class);
    private static final Duration EVERY = Duration.ofMillis(50);
    private static final Duration PROBE = Duration.ofSeconds(1);

    private final AgentContext context;
    private final List<String> hosts;
    private final Thread thread;

    ElectionTrigger(AgentContext context, List<String> hosts) {
        this.context = context;
        this.hosts = hosts;
        this.thread = Thread.startVirtualThread(this::run);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        try {
            for (int turn = 0; ; ) {
                if (!isLed(context.member().peer(hosts.get(turn % hosts.size())))) {
                    turn++;
                }
                context.clock().sleep(EVERY);
            }
        } catch (CancellationException closed) {
            LOG.debug("no more elections are called", closed);
        }
    }

    /** Makes {@code member} stand if it knows of no primary. False if it cannot tell, or has lost. */
    private static boolean isLed(Server member) {
        try {
            BsonDocument hello = member.run(Server.ADMIN, Server.command("hello"), PROBE);
            if (!hello.containsKey("primary") && Fields.flag(hello, "secondary", false)) {
                member.run(Server.ADMIN, Server.command("replSetStepUp"), PROBE);
                return true;
            }
            return hello.containsKey("primary");
        } catch (MongoException e) {
            LOG.debug("a member could not stand for election", e);
            return false;
        }
    }
}
