package cutline.fault;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Carries one agent's connections to MongoDB on loopback, so that closing it cuts that agent off from every member. */
final class SocksProxy implements AutoCloseable {
    private static final byte[] NO_LOGIN = {5, 0};
    private static final byte[] CONNECTED = {5, 0, 0, 1, 0, 0, 0, 0, 0, 0};
    private static final int IPV4 = 1;

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();

    private interface Io {
        void run() throws IOException;
    }

    SocksProxy() throws IOException {
        inBackground(() -> {
            while (true) {
                Socket client = listener.accept();
                sockets.add(client);
                inBackground(() -> connect(client));
            }
        });
    }

    /** The options that send a MongoDB URI through it. */
    String options() {
        return "/?proxyHost=127.0.0.1&proxyPort=" + listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void connect(Socket client) throws IOException {
        DataInputStream request = new DataInputStream(client.getInputStream());
        request.skipNBytes(1);
        request.skipNBytes(request.read());
        client.getOutputStream().write(NO_LOGIN);
        request.skipNBytes(3);
        request.skipNBytes(request.read() == IPV4 ? 4 : request.read());
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), request.readUnsignedShort())) {
            client.getOutputStream().write(CONNECTED);
            inBackground(() -> server.getInputStream().transferTo(client.getOutputStream()));
            request.transferTo(server.getOutputStream());
        }
    }

    private static void inBackground(Io work) {
        Thread.startVirtualThread(() -> {
            try {
                work.run();
            } catch (IOException closed) {
                // Either side, or the test, has ended the connection.
            }
        });
    }
}
