package cutline.cli;

import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.mongo.Login;
import java.net.InetAddress;
import java.net.UnknownHostException;

/** Who is typing, so that a colleague whose command is refused knows whom to ask. */
public final class User {
    private User() {}

    /** The MongoDB login, if there is one, and the account on this machine. */
    public static String on(Cluster cluster) {
        return cluster.connector().logsIn()
                ? String.join(
                                ", ",
                                Failovers.outlast(() -> Login.on(cluster.config()))
                                        .users()) + " (" + local() + ")"
                : local();
    }

    /** For a command that reaches no cluster. */
    public static String local() {
        String user = System.getProperty("user.name");
        try {
            return user + "@" + InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException nameless) {
            return user;
        }
    }
}
