package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import cutline.lab.sandbox.Sandbox;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the config group's agent reports while the restorable time stands still. */
class MetricsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Pattern GAUGE = Pattern.compile("(?m)^cutline_(\\w+).* (\\S+)$");
    private static final Duration SCRAPE_LIMIT = Duration.ofSeconds(20);

    private static Sandbox sandbox;
    private static Node shard;
    private static int port;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandboxWithoutAgents(ClusterSpec.sharded(1).members(1));
        Node config = sandbox.cluster().members().getFirst();
        shard = sandbox.cluster().members().getLast();
        port = Ports.take();
        sandbox.init();
        sandbox.startAgent(config, AgentSpec.beside(config).withArguments("--listen", Ports.HOST + ":" + port));
        sandbox.startAgent(shard, AgentSpec.beside(shard));
        sandbox.cli().json("backup");
    }

    @Test
    void theLagGoesOnRisingWhileTheStoreIsFrozen() {
        awaitGauge("store_up", 1);
        sandbox.store().process().pause();
        try {
            awaitGauge("store_up", 0);
            Await.until("the lag to rise", () -> scrape().getOrDefault("restorable_lag_seconds", 0.0) >= 15);
            assertThat(scrape()).containsKey("oplog_headroom_seconds");
        } finally {
            sandbox.store().process().resume();
        }
    }

    @Test
    void theConfigGroupCountsAShardThatHasNoAgent() {
        awaitGauge("groups_without_log", 0);
        sandbox.agent(shard).stop();
        awaitGauge("groups_without_log", 1);
        sandbox.agent(shard).start();
        awaitGauge("groups_without_log", 0);
    }

    @Test
    void theStoresCostAndTheRecoveryTimeAreShown() {
        sandbox.cli().json("init", "--objective", "15min");

        awaitGauge("recovery_objective_seconds", 900);
        for (String name : List.of(
                "recovery_estimate_seconds",
                "stored_bytes",
                "store_put_requests_total",
                "store_read_bytes_total",
                "work_seconds_total",
                "work_store_bytes_total")) {
            Await.until(name, () -> scrape().getOrDefault(name, 0.0) > 0);
        }
    }

    private static void awaitGauge(String name, double value) {
        Await.until(name + " to be " + value, () -> scrape().getOrDefault(name, -1.0) == value);
    }

    /** Those of one name are added up. */
    private static Map<String, Double> scrape() {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + Ports.HOST + ":" + port + "/metrics"))
                    .timeout(SCRAPE_LIMIT)
                    .build();
            String page = client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .join()
                    .body();
            return GAUGE.matcher(page)
                    .results()
                    .collect(Collectors.toMap(
                            gauge -> gauge.group(1), gauge -> Double.valueOf(gauge.group(2)), Double::sum));
        }
    }
}
