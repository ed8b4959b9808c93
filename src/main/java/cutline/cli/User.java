package cutline.cli;

import java.net.InetAddress;
import java.net.UnknownHostException;

/** Who is typing, so that a colleague whose command is refused knows whom to ask. */
public final class User {
    private User() {}

    public static String name() {
        String user = System.getProperty("user.name");
        try {
            return user + "@" + InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException nameless) {
            return user;
        }
    }
}
