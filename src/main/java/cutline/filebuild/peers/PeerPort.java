package cutline.filebuild.peers;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Set;

/**
 * Where a member's builds listen.
 *
 * @param host by which the others reach it
 * @param onEveryInterface for a {@code host} that is not this machine's own address, as behind NAT
 * @param isUsual whether nobody chose the port, so that any other will do if it is taken
 */
public record PeerPort(String host, int port, boolean onEveryInterface, boolean isUsual) {
    /** Above the ports that Linux gives to outgoing connections, and far from those that servers are given. */
    private static final int FIRST = 61_000;
    /** So 27017 becomes 64017. */
    private static final int COUNT = 4000;

    private static final int MONGODB = 27_017;
    private static final Set<String> EVERY_INTERFACE = Set.of("0.0.0.0", "::");

    /** @param member as its group's configuration names it */
    public static PeerPort beside(String member) {
        HostAndPort server = HostAndPort.fromString(member);
        return new PeerPort(server.getHost(), FIRST + server.getPortOrDefault(MONGODB) % COUNT, false, true);
    }

    /** @param chosen stands for the member's own name if it has no host, or that of every interface */
    public static PeerPort beside(String member, HostAndPort chosen) {
        boolean everywhere = EVERY_INTERFACE.contains(chosen.getHost());
        String host = everywhere || chosen.getHost().isEmpty() ? beside(member).host() : chosen.getHost();
        return new PeerPort(host, chosen.getPort(), everywhere, false);
    }

    public String address() {
        return addressWith(port);
    }

    /** Binds {@code socket}, and returns the address that it then has for others. */
    public String bind(ServerSocket socket) throws IOException {
        try {
            socket.bind(local(port));
        } catch (BindException taken) {
            if (!isUsual) {
                throw taken;
            }
            socket.bind(local(0));
        }
        return addressWith(socket.getLocalPort());
    }

    private InetSocketAddress local(int number) {
        return onEveryInterface ? new InetSocketAddress(number) : new InetSocketAddress(host, number);
    }

    private String addressWith(int number) {
        return HostAndPort.fromParts(host, number).toString();
    }
}
