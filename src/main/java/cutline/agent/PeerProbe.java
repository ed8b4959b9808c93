package cutline.agent;

import cutline.base.Clock;
import cutline.base.Parallel;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.control.Measurement.Unreached;
import cutline.control.OpenPort;
import cutline.control.Rows;
import cutline.filebuild.peers.PeerPort;
import cutline.hardware.LinkProbe;
import cutline.hardware.PeerRates;
import cutline.hardware.TrafficMeter;
import cutline.job.AgentContext;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member's part in trying the ways between its group's builds. A peer counts as out of reach only if its {@link OpenPort}
 * stood before and after the call, so one that is late or busy is never taken for a firewall.
 */
final class PeerProbe {
    private static final Logger LOG = LoggerFactory.getLogger(PeerProbe.class);
    /** For a peer that hears the request late. */
    private static final Duration OPEN_FOR = Duration.ofSeconds(10);
    /** No build can want the port so soon after an operation has begun. */
    private static final Duration OPEN_WHEN_BUSY = Duration.ofMillis(500);

    private static final Duration AWAITS_A_PEER = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(50);

    private final AgentContext context;
    private final Clock clock;
    private final String id;
    private final List<String> peers;
    private final Rows<OpenPort> ports;
    private final TrafficMeter traffic;
    private volatile LongSupplier sentBytes = () -> 0;
    private volatile boolean isOver;
    private @Nullable Duration busySince;

    /** @param rates null if no peer was timed */
    record Found(@Nullable PeerRates rates, List<Unreached> unreached) {}

    private record Call(
            LinkProbe.Received received, @Nullable Unreached unreached) {
        static Call failed(String peer, OpenPort port, String why) {
            return new Call(new LinkProbe.Received(0, 0), new Unreached(peer, port.address(), why));
        }
    }

    PeerProbe(AgentContext context, String id) {
        this.context = context;
        this.clock = context.clock();
        this.id = id;
        this.traffic = new TrafficMeter(clock);
        this.ports = OpenPort.rows(context.control());
        this.peers = LiveAgents.of(context.control()).in(context.group()::equals).all().stream()
                .filter(agent -> agent.peerAddress().isPresent())
                .map(AgentInfo::host)
                .filter(host -> !host.equals(context.member().host()))
                .toList();
    }

    /** In the background. A build wants the same port, so it is closed soon after {@code isBusy}. */
    Thread listen(PeerPort port, BooleanSupplier isBusy) {
        Duration start = clock.uptime();
        BooleanSupplier isWanted =
                () -> !isOver && !hasBeenBusy(isBusy) && clock.since(start).compareTo(OPEN_FOR) < 0;
        return Thread.startVirtualThread(() -> {
            try {
                if (!peers.isEmpty()) {
                    answer(port, isWanted);
                }
            } catch (RuntimeException e) {
                LOG.debug("could not tell its peers of its port", e);
            }
        });
    }

    void stopListening() {
        isOver = true;
    }

    /**
     * All wait for each other's ports, so they call at the same time, as builds do.
     *
     * @param timed the peers whose links may be filled for a moment
     */
    Found call(List<String> timed) {
        Map<String, OpenPort> open = awaitPorts();
        if (open.keySet().stream().anyMatch(timed::contains)) {
            traffic.endQuiet();
        }
        long sentBefore = sentBytes.getAsLong();
        List<Call> calls = Parallel.flatMap(
                        Math.max(1, open.size()),
                        List.copyOf(open.entrySet()),
                        peer -> call(peer.getKey(), peer.getValue(), timed.contains(peer.getKey())).stream()
                                .toList())
                .toList();
        long received =
                calls.stream().mapToLong(call -> call.received().bytes()).sum();
        long rate = calls.stream()
                .mapToLong(call -> call.received().bytesPerSecond())
                .sum();
        return new Found(
                rate > 0
                        ? new PeerRates(rate, traffic.secondsSpent() / (received + sentBytes.getAsLong() - sentBefore))
                        : null,
                calls.stream()
                        .flatMap(call -> Stream.ofNullable(call.unreached()))
                        .toList());
    }

    private boolean hasBeenBusy(BooleanSupplier isBusy) {
        if (busySince == null && isBusy.getAsBoolean()) {
            busySince = clock.uptime();
        }
        return busySince != null && clock.since(busySince).compareTo(OPEN_WHEN_BUSY) >= 0;
    }

    private Map<String, OpenPort> awaitPorts() {
        Duration start = clock.uptime();
        Map<String, OpenPort> open = new TreeMap<>();
        while (true) {
            peers.forEach(peer -> open.computeIfAbsent(peer, _ -> portOf(peer).orElse(null)));
            if (open.size() == peers.size() || clock.since(start).compareTo(AWAITS_A_PEER) >= 0) {
                return open;
            }
            clock.sleep(POLL);
        }
    }

    private void answer(PeerPort port, BooleanSupplier isWanted) {
        String host = context.member().host();
        try (LinkProbe link = new LinkProbe(port, id)) {
            sentBytes = link::sentBytes;
            ports.put(host, new OpenPort(id, link.address(), null));
            link.answer(peers.size(), isWanted);
            ports.deleteIf(host, _ -> true);
        } catch (IOException e) {
            ports.put(host, new OpenPort(id, port.address(), "it cannot listen there: " + e.getMessage()));
        }
    }

    private Optional<Call> call(String peer, OpenPort port, boolean isTimed) {
        if (port.trouble() != null) {
            return Optional.of(Call.failed(peer, port, port.trouble()));
        }
        try {
            return Optional.of(new Call(
                    LinkProbe.call(port.address(), id, isTimed ? LinkProbe.TIME : Duration.ZERO, clock), null));
        } catch (IOException e) {
            String why = e instanceof SocketTimeoutException ? "no answer" : String.valueOf(e.getMessage());
            return portOf(peer).map(_ -> Call.failed(peer, port, why));
        }
    }

    private Optional<OpenPort> portOf(String peer) {
        return ports.value(peer).filter(port -> port.request().equals(id));
    }
}
