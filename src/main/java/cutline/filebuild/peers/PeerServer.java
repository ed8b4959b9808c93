package cutline.filebuild.peers;

import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import cutline.filebuild.peers.PeerCipher.Question;
import cutline.filebuild.peers.RangeOwner.Delivered;
import cutline.filebuild.peers.RangeOwner.Withheld;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.concurrent.Executors;

/** Answers the other builds. A question is the body of a POST, and one that the group's key does not open gets a 403. */
final class PeerServer implements AutoCloseable {
    static final int ASK_AGAIN = HttpURLConnection.HTTP_ACCEPTED;
    static final int ASK_THE_STORE = HttpURLConnection.HTTP_NO_CONTENT;

    private static final int MOST_QUESTION_BYTES = 4096;
    /** The server keeps a buffer of twice the largest write for each connection. */
    private static final int WRITE_BYTES = 128 << 10;
    /** Every peer may open all its connections at once. */
    private static final int BACKLOG = 1024;

    private final HttpServer server;
    private final PeerCipher cipher;
    private final RangeOwner ranges;

    PeerServer(String address, PeerCipher cipher, RangeOwner ranges) throws IOException {
        this.cipher = cipher;
        this.ranges = ranges;
        // Otherwise the end of each answer waits for a delayed acknowledgement.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        HostAndPort own = HostAndPort.fromString(address);
        server = HttpServer.create(new InetSocketAddress(own.getHost(), own.getPort()), BACKLOG);
        server.createContext("/", this::answer);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] sealed = exchange.getRequestBody().readNBytes(MOST_QUESTION_BYTES);
            try {
                Question question = cipher.openQuestion(sealed);
                StoredRange range = question.range();
                switch (range == null ? new Delivered(new byte[0]) : ranges.ask(question.asker(), range)) {
                    case Delivered(byte[] bytes) -> send(exchange, cipher.sealAnswer(bytes, sealed));
                    case Withheld why ->
                        exchange.sendResponseHeaders(why == Withheld.ASK_AGAIN ? ASK_AGAIN : ASK_THE_STORE, -1);
                }
            } catch (GeneralSecurityException _) {
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_FORBIDDEN, -1);
            }
        }
    }

    private static void send(HttpExchange exchange, byte[] body) throws IOException {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
        for (int at = 0; at < body.length; at += WRITE_BYTES) {
            exchange.getResponseBody().write(body, at, Math.min(WRITE_BYTES, body.length - at));
        }
    }
}
