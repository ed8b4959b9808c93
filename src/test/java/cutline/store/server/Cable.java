package cutline.store.server;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * One agent's way to MongoDB, as a SOCKS5 relay to loopback. While it is cut, bytes wait; then they arrive late. Closing
 * it ends every connection.
 */
public final class Cable implements AutoCloseable {
    private static final byte[] NO_LOGIN = {5, 0};
    private static final byte[] CONNECTED = {5, 0, 0, 1, 0, 0, 0, 0, 0, 0};
    private static final int IPV4 = 1;
    private static final int BUFFER_BYTES = 16_384;

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Set<Socket> agents = ConcurrentHashMap.newKeySet();
    private volatile CountDownLatch mended = new CountDownLatch(0);

    private volatile Consumer<byte[]> editor = _ -> {};
    private final ObjIntConsumer<byte[]> beforeRequest;

    public Cable() throws IOException {
        this(null);
    }

    /** {@code beforeRequest} gets each unencrypted message with its server's port, and holds it up for as long as it runs. */
    public Cable(ObjIntConsumer<byte[]> beforeRequest) throws IOException {
        this.beforeRequest = beforeRequest;
        Thread.startVirtualThread(this::accept);
    }

    public String uriOptions() {
        return "/?proxyHost=127.0.0.1&proxyPort=" + listener.getLocalPort();
    }

    /** From now on {@code inPlace} may change what passes. It gets a small message whole. */
    public void edit(Consumer<byte[]> inPlace) {
        editor = inPlace;
    }

    public void cut() {
        mended = new CountDownLatch(1);
    }

    public void mend() {
        mended.countDown();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket agent : agents) {
            agent.close();
        }
        mend();
    }

    private void accept() {
        try {
            while (true) {
                Socket agent = listener.accept();
                agents.add(agent);
                Thread.startVirtualThread(() -> serve(agent));
            }
        } catch (IOException e) {
            // The cable was closed.
        }
    }

    private void serve(Socket agent) {
        try (agent;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), requestedPort(agent))) {
            agent.getOutputStream().write(CONNECTED);
            Thread.startVirtualThread(() -> copy(server, agent));
            if (beforeRequest == null) {
                copy(agent, server);
            } else {
                copyRequests(agent, server);
            }
        } catch (IOException e) {
            // The server is down, which the agent learns from its closed socket.
        } finally {
            agents.remove(agent);
        }
    }

    private static int requestedPort(Socket agent) throws IOException {
        DataInputStream in = new DataInputStream(agent.getInputStream());
        in.skipNBytes(1);
        in.skipNBytes(in.readUnsignedByte());
        agent.getOutputStream().write(NO_LOGIN);
        in.skipNBytes(3);
        in.skipNBytes(in.readUnsignedByte() == IPV4 ? Integer.BYTES : in.readUnsignedByte());
        return in.readUnsignedShort();
    }

    private void copyRequests(Socket agent, Socket server) throws IOException {
        server.setTcpNoDelay(true);
        DataInputStream in = new DataInputStream(agent.getInputStream());
        while (true) {
            int length = in.readInt();
            byte[] message = ByteBuffer.allocate(Integer.reverseBytes(length))
                    .putInt(length)
                    .array();
            in.readFully(message, Integer.BYTES, message.length - Integer.BYTES);
            beforeRequest.accept(message, server.getPort());
            Uninterruptibles.awaitUninterruptibly(mended);
            server.getOutputStream().write(message);
        }
    }

    private void copy(Socket from, Socket to) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (to) {
            to.setTcpNoDelay(true);
            for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
                Uninterruptibles.awaitUninterruptibly(mended);
                editor.accept(buffer);
                to.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException e) {
            // One side has gone, and closing tells the other.
        }
    }
}
