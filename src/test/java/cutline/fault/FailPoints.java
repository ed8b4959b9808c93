package cutline.fault;

import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Node;
import java.time.Duration;
import java.util.List;
import org.bson.Document;

/** Has a server delay or refuse Cutline's commands, and nobody else's. A server keeps one such rule at a time. */
public final class FailPoints {
    private static final String FAIL_COMMAND = "failCommand";
    private static final Document ONCE = new Document("times", 1);
    private static final int UNKNOWN_ERROR = 8;

    private FailPoints() {}

    /** A rule that is waiting for its command. */
    public record Trap(Node server, long earlierHits) {
        public void awaitHit() {
            server.admin(new Document("waitForFailPoint", FAIL_COMMAND)
                    .append("timesEntered", earlierHits + 1)
                    .append("maxTimeMS", Await.PATIENCE.toMillis()));
        }
    }

    static void delayAll(Node server, List<String> commands, Duration delay) {
        set(server, "alwaysOn", commands, delayBy(delay));
    }

    /** The command runs after {@code delay}, whatever has become of its sender. */
    static Trap delayNext(Node server, String command, Duration delay) {
        return set(server, ONCE, List.of(command), delayBy(delay));
    }

    /** Closes the connection that next reads {@code namespace}. */
    public static Trap cutNextRead(Node server, String namespace) {
        return set(server, ONCE, List.of("find"), new Document("closeConnection", true).append("namespace", namespace));
    }

    /** With an error that no retry would mend. */
    static void refuseAll(Node server, String command) {
        set(server, "alwaysOn", List.of(command), new Document("errorCode", UNKNOWN_ERROR));
    }

    /** Also waits for the commands that are being delayed. */
    static void clear(Node server) {
        server.admin(new Document("configureFailPoint", FAIL_COMMAND).append("mode", "off"));
    }

    private static Document delayBy(Duration delay) {
        return new Document("blockConnection", true).append("blockTimeMS", (int) delay.toMillis());
    }

    private static Trap set(Node server, Object mode, List<String> commands, Document effect) {
        Document reply = server.admin(new Document("configureFailPoint", FAIL_COMMAND)
                .append("mode", mode)
                .append("data", effect.append("failCommands", commands).append("appName", "cutline")));
        return new Trap(server, reply.get("count", Number.class).longValue());
    }
}
