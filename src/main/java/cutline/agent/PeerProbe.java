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
import cutline.job.AgentContext;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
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
    /** The others call when they have measured their machines. */
    private static final Duration OPEN_FOR = Duration.ofSeconds(20);

    private static final Duration AWAITS_A_PEER = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(100);

    private final AgentContext context;
    private final Clock clock;
    private final String id;
    private final List<String> peers;
    private final Rows<OpenPort> ports;
    private volatile boolean isOver;

    /** @param bytesPerSecond from all that were timed, together; null if none was */
    record Found(@Nullable Long bytesPerSecond, List<Unreached> unreached) {}

    private record Call(long bytesPerSecond, @Nullable Unreached unreached) {}

    PeerProbe(AgentContext context, String id) {
        this.context = context;
        this.clock = context.clock();
        this.id = id;
        this.ports = OpenPort.rows(context.control());
        this.peers = LiveAgents.of(context.control()).in(context.group()::equals).all().stream()
                .filter(agent -> agent.peerAddress().isPresent())
                .map(AgentInfo::host)
                .filter(host -> !host.equals(context.member().host()))
                .toList();
    }

    /** In the background. A build wants the same port, so it is closed as soon as {@code isBusy}. */
    Thread listen(PeerPort port, BooleanSupplier isBusy) {
        Duration start = clock.uptime();
        BooleanSupplier isWanted =
                () -> !isOver && !isBusy.getAsBoolean() && clock.since(start).compareTo(OPEN_FOR) < 0;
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

    /** @param timed the peers whose links may be filled for a moment */
    Found call(List<String> timed) {
        List<Call> calls = Parallel.flatMap(
                        Math.max(1, peers.size()),
                        peers,
                        peer -> call(peer, timed.contains(peer)).stream().toList())
                .toList();
        long rate = calls.stream().mapToLong(Call::bytesPerSecond).sum();
        return new Found(
                rate > 0 ? rate : null,
                calls.stream()
                        .flatMap(call -> Stream.ofNullable(call.unreached()))
                        .toList());
    }

    private void answer(PeerPort port, BooleanSupplier isWanted) {
        String host = context.member().host();
        try (LinkProbe link = new LinkProbe(port, id)) {
            ports.put(host, new OpenPort(id, link.address(), null));
            link.answer(peers.size(), isWanted);
            ports.deleteIf(host, _ -> true);
        } catch (IOException e) {
            ports.put(host, new OpenPort(id, port.address(), "it cannot listen there: " + e.getMessage()));
        }
    }

    private Optional<Call> call(String peer, boolean isTimed) {
        Duration start = clock.uptime();
        Optional<OpenPort> open = portOf(peer);
        while (open.isEmpty() && clock.since(start).compareTo(AWAITS_A_PEER) < 0) {
            clock.sleep(POLL);
            open = portOf(peer);
        }
        return open.flatMap(port -> {
            if (port.trouble() != null) {
                return Optional.of(new Call(0, new Unreached(peer, port.address(), port.trouble())));
            }
            try {
                return Optional.of(new Call(
                        LinkProbe.bytesPerSecond(port.address(), id, isTimed ? LinkProbe.TIME : Duration.ZERO, clock),
                        null));
            } catch (IOException e) {
                String why = e instanceof SocketTimeoutException ? "no answer" : String.valueOf(e.getMessage());
                return portOf(peer).map(_ -> new Call(0, new Unreached(peer, port.address(), why)));
            }
        });
    }

    private Optional<OpenPort> portOf(String peer) {
        return ports.value(peer).filter(port -> port.request().equals(id));
    }
}
