package cutline.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** An HTTP proxy that demands a login, and tunnels to one loopback port whatever it is asked for. */
final class TunnelProxy implements AutoCloseable {
    private static final String LOGIN = Base64.getEncoder().encodeToString("ops:p@ss".getBytes(US_ASCII));

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final AtomicInteger tunnels = new AtomicInteger();
    private final int target;

    private interface Io {
        void run() throws IOException;
    }

    TunnelProxy(int target) throws IOException {
        this.target = target;
        untilClosed(() -> {
            while (true) {
                Socket client = listener.accept();
                untilClosed(() -> serve(client));
            }
        });
    }

    String url() {
        return "http://ops:p%40ss@127.0.0.1:" + listener.getLocalPort();
    }

    int tunnels() {
        return tunnels.get();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void serve(Socket client) throws IOException {
        try (client) {
            List<String> head = new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .toList();
            if (!head.contains("Proxy-Authorization: Basic " + LOGIN)) {
                reply(
                        client,
                        "407 Login\r\nProxy-Authenticate: Basic realm=\"x\"\r\nContent-Length: 0\r\nConnection: close");
                return;
            }
            try (Socket server = new Socket(InetAddress.getLoopbackAddress(), target)) {
                tunnels.incrementAndGet();
                reply(client, "200 OK");
                untilClosed(() -> server.getInputStream().transferTo(client.getOutputStream()));
                client.getInputStream().transferTo(server.getOutputStream());
            }
        }
    }

    private static void reply(Socket client, String head) throws IOException {
        client.getOutputStream().write(("HTTP/1.1 " + head + "\r\n\r\n").getBytes(US_ASCII));
    }

    private static void untilClosed(Io work) {
        Thread.startVirtualThread(() -> {
            try {
                work.run();
            } catch (IOException closed) {
                // One side has hung up.
            }
        });
    }
}
