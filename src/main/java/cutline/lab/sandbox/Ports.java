package cutline.lab.sandbox;

import cutline.base.Failure;
import cutline.base.Io;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Hands out loopback ports. Each stays reserved until this JVM ends, by a lock on one byte of a file that all JVMs
 * share, so nobody takes the port of a server that is starting or was killed on purpose.
 */
public final class Ports {
    public static final String HOST = "127.0.0.1";
    // Below the range that the kernel gives to outgoing connections, and below MongoDB's own 27017.
    private static final int FIRST = 16_000;
    private static final int COUNT = 11_000;
    private static final FileChannel RESERVATIONS = openReservations();
    private static final Map<Integer, FileLock> RESERVED = new HashMap<>();

    private Ports() {}

    public static synchronized int take() {
        int offset = ThreadLocalRandom.current().nextInt(COUNT);
        for (int i = 0; i < COUNT; i++) {
            int port = FIRST + (offset + i) % COUNT;
            if (!RESERVED.containsKey(port) && reserve(port) && isUnbound(port)) {
                return port;
            }
        }
        throw new Failure("No free port from " + FIRST + " to " + (FIRST + COUNT - 1) + ".");
    }

    static InetSocketAddress address(int port) {
        return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
    }

    private static boolean reserve(int port) {
        try {
            FileLock lock = RESERVATIONS.tryLock(port, 1, false);
            if (lock != null) {
                RESERVED.put(port, lock);
            }
            return lock != null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isUnbound(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(address(port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static FileChannel openReservations() {
        Path file = Path.of(System.getProperty("java.io.tmpdir"), "cutline-ports-" + System.getProperty("user.name"));
        return Io.get(() -> FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    }
}
