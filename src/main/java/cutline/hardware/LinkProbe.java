package cutline.hardware;

import com.google.common.net.HostAndPort;
import cutline.base.Clock;
import cutline.filebuild.peers.PeerPort;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tries the port that a member's builds would use. A caller names the probe, and is sent zeros, so nothing needs guarding. */
public final class LinkProbe implements AutoCloseable {
    public static final Duration TIME = Duration.ofMillis(600);

    private static final Logger LOG = LoggerFactory.getLogger(LinkProbe.class);
    private static final int PATIENCE_MILLIS = 2500;
    private static final int LOOK_EVERY_MILLIS = 50;
    private static final int BUFFER_BYTES = 128 << 10;
    private static final int MOST_BYTES = 256 << 20;

    private final ServerSocket socket = new ServerSocket();
    private final String id;
    private final String address;
    private final LongAdder sent = new LongAdder();

    /** What one call has read. */
    public record Received(long bytes, long bytesPerSecond) {}

    public LinkProbe(PeerPort port, String id) throws IOException {
        this.id = id;
        try {
            socket.setSoTimeout(LOOK_EVERY_MILLIS);
            this.address = port.bind(socket);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    public String address() {
        return address;
    }

    /** To all callers so far. */
    public long sentBytes() {
        return sent.sum();
    }

    /** Until so many have called, or it is no longer wanted. */
    public void answer(int callers, BooleanSupplier isWanted) throws IOException {
        for (int called = 0; called < callers && isWanted.getAsBoolean(); ) {
            try {
                Socket caller = socket.accept();
                if (namesThisProbe(caller)) {
                    called++;
                    Thread.startVirtualThread(() -> sendZeros(caller));
                } else {
                    caller.close();
                }
            } catch (SocketTimeoutException _) {
                // It is time to look again.
            }
        }
    }

    /** Reads from {@code address} for at most {@code time}. It fails unless the probe {@code id} answers there. */
    public static Received call(String address, String id, Duration time, Clock clock) throws IOException {
        HostAndPort parts = HostAndPort.fromString(address);
        try (Socket peer = new Socket()) {
            peer.connect(new InetSocketAddress(parts.getHost(), parts.getPort()), PATIENCE_MILLIS);
            peer.setSoTimeout(PATIENCE_MILLIS);
            new DataOutputStream(peer.getOutputStream()).writeUTF(id);
            InputStream zeros = peer.getInputStream();
            if (zeros.read() != 0) {
                throw new EOFException("something else answers there");
            }
            byte[] buffer = new byte[BUFFER_BYTES];
            Duration start = clock.uptime();
            long bytes = 0;
            for (int read = 0; read >= 0 && clock.since(start).compareTo(time) < 0; read = zeros.read(buffer)) {
                bytes += read;
            }
            return new Received(
                    bytes,
                    Math.round(bytes * 1e9 / Math.max(1, clock.since(start).toNanos())));
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private boolean namesThisProbe(Socket caller) {
        try {
            caller.setSoTimeout(PATIENCE_MILLIS);
            return new DataInputStream(caller.getInputStream()).readUTF().equals(id);
        } catch (IOException _) {
            return false;
        }
    }

    private void sendZeros(Socket caller) {
        byte[] zeros = new byte[BUFFER_BYTES];
        try (caller) {
            for (int bytes = 0; bytes < MOST_BYTES; bytes += zeros.length) {
                caller.getOutputStream().write(zeros);
                sent.add(zeros.length);
            }
        } catch (IOException e) {
            LOG.debug("the caller has had enough", e);
        }
    }
}
