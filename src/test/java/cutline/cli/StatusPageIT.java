package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import cutline.control.Event;
import cutline.kit.Lab;
import cutline.lab.sandbox.Cli;
import cutline.monitor.BigCluster;
import cutline.monitor.MonitorServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The status page in a real browser, where Chromium is installed. It leaves a picture in target/status-page.png. */
class StatusPageIT {
    private static final Path CHROMIUM = Path.of("/usr/bin/chromium");

    private static final String CHANGES = """
            {"chart": {"start": "2027-01-05T14:00:00Z", "secondsEach": 60, "columns": 4}, "unknown": [], "collections": [
              {"name": "shop.<u>orders", "inserts": 7, "updates": 9050, "deletes": 0,
               "chart": {"inserts": [2, 2, 1, 2], "updates": [20, 0, 9000, 30], "deletes": [0, 0, 0, 0]}}]}""";

    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void drawsFortyEightShardsAndKeepsNamesAsText() throws IOException {
        BigCluster cluster = new BigCluster()
                .withGapHoursAgo(60)
                .lagging(17, 250)
                .named(5, "<img src=x>")
                .backingUp();
        MonitorServer server = serve(() -> PageJson.of(
                cluster.status(), List.of(new Event(Instant.EPOCH, "delete", "<b>alice@admin", "deleted backup b7"))));

        String page = browse(server, "--dump-dom");

        assertThat(count(page, "<progress")).isEqualTo(49);
        assertThat(count(page, "<div class=\"restorable\"")).isEqualTo(2);
        assertThat(count(page, "<div class=\"done\"")).isEqualTo(167);
        assertThat(page)
                .contains("held back by shard17 (4m10s)", ">&lt;img src=x&gt;</strong>")
                .contains("21 TB in the store", "<td>&lt;b&gt;alice@admin</td><td>deleted backup b7</td>")
                .contains("shop.&lt;u&gt;orders", "most: 9,000 at 14:02:00")
                .containsPattern("is running, about \\d+[smhd] left")
                .contains("data-hours=\"168\" aria-pressed=\"true\"")
                .doesNotContain("<img src=\"x\"");
        assertThat(count(page, "<td>done")).isGreaterThanOrEqualTo(167);
        browse(server, "--screenshot=" + Path.of("target/status-page.png").toAbsolutePath());
    }

    @Test
    void saysSoWhenThereIsNoStatus() throws IOException {
        MonitorServer server = serve(() -> {
            throw new IllegalStateException("no primary");
        });

        assertThat(browse(server, "--dump-dom")).contains("out of date", "no primary");
    }

    @Test
    void answersOnlyReadsThatAreMeantForIt() throws IOException {
        MonitorServer server = serve(() -> "{}");

        assertThat(send(server, "GET /status.json", "localhost:1")).startsWith("HTTP/1.1 200");
        assertThat(send(server, "GET /health", "127.0.0.1"))
                .startsWith("HTTP/1.1 503")
                .endsWith("lagging\n");
        assertThat(send(server, "POST /status.json", "localhost")).startsWith("HTTP/1.1 405");
        assertThat(send(server, "GET /status.json", "elsewhere.example")).startsWith("HTTP/1.1 403");
        assertThat(send(server, "GET /../Main.class", "localhost")).startsWith("HTTP/1.1 404");
    }

    private static MonitorServer serve(Supplier<String> status) throws IOException {
        return LAB.closing(new MonitorServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new MonitorServer.Content(status, () -> CHANGES, () -> "", () -> Optional.of("lagging"))));
    }

    private static String browse(MonitorServer server, String action) {
        assumeTrue(Files.isExecutable(CHROMIUM), "Chromium is not installed");
        return Cli.of(CHROMIUM, Map.of(), LAB.newFolder())
                .limitedTo(Duration.ofMinutes(2))
                .run(
                        "--headless",
                        "--no-sandbox",
                        "--disable-gpu",
                        "--disable-background-networking",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                        "--window-size=1600,1000",
                        "--virtual-time-budget=3000",
                        "--user-data-dir=" + LAB.newFolder(),
                        action,
                        server.url())
                .succeeded()
                .out();
    }

    private static String send(MonitorServer server, String request, String host) throws IOException {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(server.url()).getPort())) {
            String head = request + " HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n";
            socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private static long count(String page, String text) {
        return Pattern.compile(text, Pattern.LITERAL).matcher(page).results().count();
    }
}
