package cutline.filebuild.peers;

import com.google.common.net.HostAndPort;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.jspecify.annotations.Nullable;

/** A connection between two members. It is buffered beneath TLS, which would otherwise send each 16 KB by itself. */
final class PeerSocket extends Socket {
    private static final int BUFFER_BYTES = 128 << 10;
    private static final int CONNECT_MILLIS = 3000;
    private static final int SILENCE_MILLIS = 10_000;

    private @Nullable InputStream input;
    private @Nullable OutputStream output;

    /** Not yet bound. */
    static ServerSocket listener() throws IOException {
        return new ServerSocket() {
            @Override
            public Socket accept() throws IOException {
                PeerSocket socket = new PeerSocket();
                implAccept(socket);
                return socket;
            }
        };
    }

    static void prepare(Socket connected) throws IOException {
        connected.setSoTimeout(SILENCE_MILLIS);
        connected.setTcpNoDelay(true);
        connected.setKeepAlive(true);
    }

    void connectTo(String address) throws IOException {
        HostAndPort parts = HostAndPort.fromString(address);
        connect(new InetSocketAddress(parts.getHost(), parts.getPort()), CONNECT_MILLIS);
        prepare(this);
    }

    @Override
    public synchronized InputStream getInputStream() throws IOException {
        if (input == null) {
            input = new BufferedInputStream(super.getInputStream(), BUFFER_BYTES);
        }
        return input;
    }

    @Override
    public synchronized OutputStream getOutputStream() throws IOException {
        if (output == null) {
            output = new BufferedOutputStream(super.getOutputStream(), BUFFER_BYTES);
        }
        return output;
    }
}
