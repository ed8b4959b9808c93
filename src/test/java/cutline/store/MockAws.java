package cutline.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import nl.altindag.ssl.SSLFactory;
import nl.altindag.ssl.pem.util.PemUtils;

/** An empty bucket, STS, SSO and a container's credentials, on one loopback port. Each issues a key named for itself. */
final class MockAws implements AutoCloseable {
    static final String BUCKET = "backups";
    static final String EXPIRED_TOKEN = "expired-token";

    private final HttpServer server;
    private final List<Call> calls = new CopyOnWriteArrayList<>();

    record Call(String path, Headers headers, String body) {
        /** The access key and the region that signed it. */
        String signer() {
            return headers.getFirst("Authorization").replaceAll(".*Credential=([^/]+)/\\d+/([^/]+)/.*", "$1 $2");
        }
    }

    private MockAws(HttpServer server) throws IOException {
        this.server = server;
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answer);
        server.start();
    }

    static MockAws plain() throws IOException {
        return new MockAws(HttpServer.create());
    }

    static MockAws withTls(Path certificateAndKey) throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(SSLFactory.builder()
                .withIdentityMaterial(PemUtils.loadIdentityMaterial(certificateAndKey))
                .build()
                .getSslContext()));
        return new MockAws(server);
    }

    int port() {
        return server.getAddress().getPort();
    }

    String endpoint() {
        return (server instanceof HttpsServer ? "https" : "http") + "://127.0.0.1:" + port();
    }

    List<Call> bucketCalls() {
        return calls.stream()
                .filter(call -> call.path().startsWith("/" + BUCKET))
                .toList();
    }

    List<Call> otherCalls() {
        return calls.stream()
                .filter(call -> !call.path().startsWith("/" + BUCKET))
                .toList();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String body = URLDecoder.decode(new String(exchange.getRequestBody().readAllBytes(), UTF_8), UTF_8);
        calls.add(new Call(path, exchange.getRequestHeaders(), body));
        Instant expiry = Instant.now().plus(Duration.ofHours(1));
        if (exchange.getRequestMethod().equals("PUT")) {
            send(exchange, 200, "");
        } else if (path.equals("/" + BUCKET)) {
            send(exchange, 200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
        } else if (path.startsWith("/" + BUCKET)) {
            send(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
        } else if (path.equals("/federation/credentials")) {
            send(exchange, 200, """
                    {"roleCredentials": {"accessKeyId": "Sso", "secretAccessKey": "s", "sessionToken": "t", "expiration": %d}}
                    """.formatted(expiry.toEpochMilli()));
        } else if (path.equals("/container")) {
            send(exchange, 200, """
                    {"AccessKeyId": "Container", "SecretAccessKey": "s", "Token": "t", "Expiration": "%s"}
                    """.formatted(expiry));
        } else if (body.contains(EXPIRED_TOKEN)) {
            send(exchange, 400, """
                    <ErrorResponse><Error><Code>ExpiredTokenException</Code><Message>Token expired</Message></Error></ErrorResponse>""");
        } else {
            send(exchange, 200, """
                    <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%1$s</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
                    <SessionToken>t</SessionToken><Expiration>%2$s</Expiration></Credentials></%1$sResult></%1$sResponse>
                    """.formatted(body.replaceAll(".*Action=(\\w+).*", "$1"), expiry));
        }
    }

    private static void send(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            byte[] bytes = body.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
