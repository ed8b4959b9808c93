package cutline.mongo;

import cutline.bson.Fields;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;

/**
 * A connection to one process that is never opened again, for a command that no server can be made to refuse when it is late.
 * Once that process lists no connection by this name, nothing that was or will be sent here can take effect.
 */
public final class PinnedConnection implements AutoCloseable {
    private final String name = "cutline " + UUID.randomUUID();
    private final Connector connector;
    private final Server server;
    private volatile boolean pinned;

    public PinnedConnection(Connector like, String host) {
        // The driver looks the host up for each socket, and has no other way to forbid one.
        connector = like.another(name, address -> {
            if (pinned) {
                throw new UnknownHostException("the one connection to " + host + " is lost");
            }
            return Tls.resolveKeepingName(address);
        });
        try {
            server = connector.direct(host);
            server.run(Server.ADMIN, Server.command("ping"));
        } catch (RuntimeException e) {
            connector.close();
            throw e;
        }
        pinned = true;
    }

    /** The clients that still hold the connection called {@code name}, or whose command on it is still running. */
    public static List<String> holders(Endpoint process, String name) {
        return Sessions.ofApplication(process, name).stream()
                .map(connection -> Fields.text(connection, "client"))
                .toList();
    }

    public String name() {
        return name;
    }

    public Server server() {
        return server;
    }

    /** It is sent once. */
    public void write(String db, BsonDocument command) {
        ServerErrors.requireWritten(server.run(db, command), db, command, Set.of());
    }

    @Override
    public void close() {
        connector.close();
    }
}
