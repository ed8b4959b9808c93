package cutline.monitor;

import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import com.google.common.net.HttpHeaders;
import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import cutline.base.Io;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** An agent's read-only HTTP face: the status page, metrics and health. It does nothing until it is asked. */
public final class MonitorServer implements AutoCloseable {
    private static final String TEXT = "text/plain";
    private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4";
    private static final String OWN_FILES_ONLY = "default-src 'self'; img-src data:; frame-ancestors 'none'";

    private final HttpServer server;
    private final Content content;

    /** {@code ailment} is empty while the agent is healthy. */
    public record Content(
            Supplier<String> statusJson,
            Supplier<String> changesJson,
            Supplier<String> metrics,
            Supplier<Optional<String>> ailment) {}

    private record Reply(int status, String type, String body) {
        static Reply ok(String type, String body) {
            return new Reply(HttpURLConnection.HTTP_OK, type, body);
        }

        static Reply unavailable(String why) {
            return new Reply(HttpURLConnection.HTTP_UNAVAILABLE, TEXT, why + "\n");
        }
    }

    public MonitorServer(InetSocketAddress address, Content content) throws IOException {
        this.content = content;
        server = HttpServer.create(address, 0);
        server.createContext("/", this::answer);
        server.setExecutor(
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory()));
        server.start();
    }

    public String url() {
        InetSocketAddress bound = server.getAddress();
        return "http://" + InetAddresses.toUriString(bound.getAddress()) + ":" + bound.getPort() + "/";
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = replyTo(exchange);
            exchange.getResponseHeaders().set(HttpHeaders.CONTENT_TYPE, reply.type() + "; charset=utf-8");
            exchange.getResponseHeaders().set(HttpHeaders.CONTENT_SECURITY_POLICY, OWN_FILES_ONLY);
            exchange.getResponseHeaders().set(HttpHeaders.X_CONTENT_TYPE_OPTIONS, "nosniff");
            exchange.getResponseHeaders().set(HttpHeaders.CACHE_CONTROL, "no-store");
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(reply.status(), -1);
                return;
            }
            byte[] body = reply.body().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(reply.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Reply replyTo(HttpExchange exchange) {
        if (!exchange.getRequestMethod().matches("GET|HEAD")) {
            return new Reply(HttpURLConnection.HTTP_BAD_METHOD, TEXT, "this page is read-only\n");
        }
        try {
            return isMeantForUs(exchange.getRequestHeaders().getFirst(HttpHeaders.HOST))
                    ? route(exchange.getRequestURI().getPath())
                    : new Reply(
                            HttpURLConnection.HTTP_FORBIDDEN,
                            TEXT,
                            "ask for localhost, or start the agent with --listen\n");
        } catch (RuntimeException e) {
            return Reply.unavailable(String.valueOf(e.getMessage()));
        }
    }

    /** A web site can point its own name at loopback, and so read this page through the operator's browser. */
    private boolean isMeantForUs(String hostHeader) {
        if (!server.getAddress().getAddress().isLoopbackAddress() || hostHeader == null) {
            return true;
        }
        String host = HostAndPort.fromString(hostHeader).getHost();
        return host.equals("localhost") || InetAddresses.isInetAddress(host);
    }

    private Reply route(String path) {
        return switch (path) {
            case "/" -> Reply.ok("text/html", resource("index.html"));
            case "/page.css" -> Reply.ok("text/css", resource("page.css"));
            case "/page.js" -> Reply.ok("text/javascript", resource("page.js"));
            case "/status.json" ->
                Reply.ok("application/json", content.statusJson().get());
            case "/changes.json" ->
                Reply.ok("application/json", content.changesJson().get());
            case "/metrics" -> Reply.ok(PROMETHEUS_TEXT, content.metrics().get());
            case "/health" -> content.ailment().get().map(Reply::unavailable).orElse(Reply.ok(TEXT, "ok\n"));
            default -> new Reply(HttpURLConnection.HTTP_NOT_FOUND, TEXT, "try /, /metrics or /health\n");
        };
    }

    private static String resource(String name) {
        return Io.get(
                () -> Resources.toString(Resources.getResource(MonitorServer.class, name), StandardCharsets.UTF_8));
    }
}
