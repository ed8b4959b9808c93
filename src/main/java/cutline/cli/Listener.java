package cutline.cli;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import cutline.agent.Agent;
import cutline.agent.AgentState;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.control.Result;
import cutline.explain.Explanations;
import cutline.job.AgentContext;
import cutline.monitor.MetricSources;
import cutline.monitor.Metrics;
import cutline.monitor.MonitorServer;
import cutline.monitor.Status;
import cutline.monitor.StatusReader;
import cutline.past.Reading;
import cutline.search.ChangeSearch;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts an agent's status page, metrics and health where {@code --listen} says. */
final class Listener implements AutoCloseable {
    static final String USUAL_ADDRESS = "127.0.0.1:9477";
    private static final HostAndPort USUAL = HostAndPort.fromString(USUAL_ADDRESS);
    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
    /** However many are asking, the cluster and the store are read no more often than this. */
    private static final Duration FRESH_FOR = Duration.ofSeconds(2);

    private static final Duration CHART_FRESH_FOR = Duration.ofSeconds(25);
    private static final Duration CHARTED = Duration.ofHours(1);
    private static final int CHARTS_SHOWN = 6;
    private static final int EVENTS_SHOWN = 100;

    private final Optional<MonitorServer> server;

    Listener(String typed, Agent agent) {
        server = parse(typed).map(address -> serve(address, content(agent)));
        server.ifPresent(started -> LOG.info("status page, /metrics and /health at {}", started.url()));
    }

    /** Empty for {@code off}. A port alone is on loopback, and a host alone has the usual port. */
    static Optional<InetSocketAddress> parse(String typed) {
        String text = Ascii.toLowerCase(typed.strip()).replaceAll("^http://|/$", "");
        if (text.equals("off")) {
            return Optional.empty();
        }
        try {
            HostAndPort parts = HostAndPort.fromString(text.matches("\\d+") ? ":" + text : text);
            InetSocketAddress address = new InetSocketAddress(
                    parts.getHost().isEmpty() ? USUAL.getHost() : parts.getHost(),
                    parts.getPortOrDefault(USUAL.getPort()));
            if (address.isUnresolved()) {
                throw new WrongUsage("--listen names an unknown host, '" + parts.getHost() + "'");
            }
            return Optional.of(address);
        } catch (IllegalArgumentException wrong) {
            throw new WrongUsage("--listen takes HOST:PORT or off, not '" + typed + "'");
        }
    }

    @Override
    public void close() {
        server.ifPresent(MonitorServer::close);
    }

    /** Backups matter more than the page, so a port that is taken does not stop the agent. */
    private static MonitorServer serve(InetSocketAddress address, MonitorServer.Content content) {
        try {
            return new MonitorServer(address, content);
        } catch (IOException e) {
            if (e instanceof BindException && address.getPort() != 0) {
                LOG.warn("cannot listen on port {} ({}); using a free one", address.getPort(), e.getMessage());
                return serve(new InetSocketAddress(address.getAddress(), 0), content);
            }
            throw new Failure(
                    "cannot listen on " + address.getHostString() + ": " + e.getMessage()
                            + ". Give --listen an address of this machine",
                    e);
        }
    }

    private static MonitorServer.Content content(Agent agent) {
        MetricSources sources = new MetricSources();
        return new MonitorServer.Content(
                Suppliers.memoizeWithExpiration(() -> statusJson(agent), FRESH_FOR),
                Suppliers.memoizeWithExpiration(() -> changesJson(agent), CHART_FRESH_FOR),
                Suppliers.memoizeWithExpiration(() -> Metrics.of(agent, sources, Main.release()), FRESH_FOR),
                () -> Metrics.ailment(agent));
    }

    private static AgentContext context(Agent agent) {
        return agent.state().map(AgentState::context).orElseThrow(() -> new Failure(agent.whyNoGroup()));
    }

    private static String changesJson(Agent agent) {
        AgentContext context = context(agent);
        ArchiveView view = context.archive(context.control().requireSettings().store())
                .view()
                .asLogged();
        ClusterTime newest = Reading.newest(view);
        ClusterTime since = ClusterTime.endOfSecond(newest.instant().minus(CHARTED))
                .max(view.window().spans().getFirst().from());
        return Json.plain(ChangesJson.forPage(ChangeSearch.summariesOf(view, new Span(since, newest)), CHARTS_SHOWN));
    }

    private static String statusJson(Agent agent) {
        AgentContext context = context(agent);
        Status status = new StatusReader(context.cluster(), context.archives(), context.clock()).read();
        Optional<String> latest = Optional.ofNullable(status.running())
                .map(running -> running.operation().id())
                .or(() -> Optional.ofNullable(status.lastResult()).map(Result::id));
        return PageJson.of(
                status,
                context.control().cappedTables().audited(EVENTS_SHOWN),
                latest.flatMap(new Explanations(context.control())::find));
    }
}
