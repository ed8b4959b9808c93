package cutline.local;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import cutline.base.Refused;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;

/**
 * Where a {@link PrivateServer} takes connections. It always takes them on loopback too, as this process is its client.
 *
 * @param port 0 for any that is free
 */
public record Listening(InetAddress address, int port) {
    static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

    public static final Listening PRIVATE = new Listening(LOOPBACK, 0);

    /** A socket that is bound and does not listen keeps the port from others, also during a restart, and lets the server use it. */
    Socket reserve() {
        Socket socket = new Socket();
        try {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(address, port));
            return socket;
        } catch (IOException e) {
            throw new Refused("cannot listen on " + spell(address, port) + ": " + e.getMessage());
        }
    }

    List<String> serverOptions() {
        boolean hasLoopback = address.equals(LOOPBACK) || address.equals(InetAddress.ofLiteral("0.0.0.0"));
        String bind = "--bind_ip=" + InetAddresses.toAddrString(address)
                + (hasLoopback ? "" : "," + LOOPBACK.getHostAddress());
        return address instanceof Inet6Address
                ? List.of(bind, "--port=" + port, "--ipv6")
                : List.of(bind, "--port=" + port);
    }

    String forThisProcess() {
        return spell(LOOPBACK, port);
    }

    String forClients() {
        return spell(address.isAnyLocalAddress() ? LOOPBACK : address, port);
    }

    private static String spell(InetAddress host, int number) {
        return HostAndPort.fromParts(InetAddresses.toAddrString(host), number).toString();
    }
}
