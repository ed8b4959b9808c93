package cutline.store.server;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Stands between clients and a store on loopback, injects faults, and records every call with its answer.
 *
 * <pre>{@code
 * try (Rule held = proxy.inject(call -> call.isPut() && call.pid() == holder, Fault.HOLD)) {
 *     held.awaitHits(1, Duration.ofSeconds(30));
 *     ... // The uploads reach the store when the rule closes.
 * }
 * }</pre>
 */
public final class FaultyStoreProxy implements AutoCloseable {
    public static final int NO_ANSWER = 0;
    private static final int BACKLOG = 1024;

    private final int storePort;
    private final ServerSocket listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<Rule> rules = new ConcurrentLinkedQueue<>();
    private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();

    public FaultyStoreProxy(String storeEndpoint) throws IOException {
        storePort = URI.create(storeEndpoint).getPort();
        threads.execute(this::acceptClients);
    }

    public String endpoint() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    /** Applies to every matching call until the rule is closed. The oldest rule that matches wins. */
    public Rule inject(Predicate<StoreCall> matching, Fault fault) {
        return inject(matching, fault, Integer.MAX_VALUE);
    }

    /** The same, for the next {@code times} matching calls only. */
    public Rule inject(Predicate<StoreCall> matching, Fault fault, int times) {
        Rule rule = new Rule(matching, fault, times);
        rules.add(rule);
        return rule;
    }

    /** In the order that they were answered. */
    public List<Exchange> exchanges() {
        return List.copyOf(exchanges);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private void acceptClients() {
        try {
            while (true) {
                Socket client = listener.accept();
                threads.execute(() -> serve(client));
            }
        } catch (IOException e) {
            // The proxy was closed.
        }
    }

    private void serve(Socket client) {
        try (client;
                Connection connection = new Connection(client)) {
            while (!client.isClosed()) {
                connection.relay();
            }
        } catch (IOException | InterruptedException e) {
            // One side has gone, and the other learns of it from its closed socket.
        }
    }

    /** Waits out a delay or a hold, and returns the fault. */
    private Fault admit(StoreCall call) throws InterruptedException {
        for (Rule rule : rules) {
            if (rule.takes(call)) {
                if (rule.fault instanceof Fault.Delay(Duration duration)) {
                    Thread.sleep(duration);
                } else if (rule.fault.equals(Fault.HOLD)) {
                    rule.closed.await();
                }
                return rule.fault;
            }
        }
        return Fault.NONE;
    }

    private final class Connection implements AutoCloseable {
        private final Socket client;
        private final DataInputStream fromClient;
        private Socket store;
        private DataInputStream fromStore;
        private Instant idleUntil = Instant.MAX;

        Connection(Socket client) throws IOException {
            this.client = client;
            client.setTcpNoDelay(true);
            fromClient = new DataInputStream(new BufferedInputStream(client.getInputStream()));
            connect();
        }

        @Override
        public void close() throws IOException {
            store.close();
        }

        private void connect() throws IOException {
            store = new Socket(InetAddress.getLoopbackAddress(), storePort);
            store.setTcpNoDelay(true);
            fromStore = new DataInputStream(new BufferedInputStream(store.getInputStream()));
        }

        void relay() throws IOException, InterruptedException {
            HttpMessage request = HttpMessage.read(fromClient, true);
            StoreCall call = StoreCall.of(request);
            Fault fault = admit(call);
            if (Instant.now().isAfter(idleUntil)) {
                close();
                connect();
            }
            if (fault.equals(Fault.CUT_UPLOAD)) {
                if (call.bodyBytes() > 0) {
                    request.write(store.getOutputStream(), call.bodyBytes() / 2);
                }
                exchanges.add(new Exchange(call, fault, NO_ANSWER, Instant.now()));
                client.close();
                return;
            }
            HttpMessage reply = fault instanceof Fault.Answer(int status, String code)
                    ? HttpMessage.error(status, code)
                    : askStore(request, fault);
            exchanges.add(new Exchange(call, fault, Integer.parseInt(reply.word(1)), Instant.now()));
            answerClient(reply, fault);
        }

        private HttpMessage askStore(HttpMessage request, Fault fault) throws IOException {
            if (fault.equals(Fault.CORRUPT_UPLOAD) && request.body().length > 0) {
                request.body()[request.body().length / 2] ^= 1;
            }
            request.write(store.getOutputStream());
            HttpMessage reply = HttpMessage.read(fromStore, !request.word(0).equals("HEAD"));
            // Azurite hangs up on a connection that has been idle for some seconds.
            idleUntil =
                    reply.head().contains("Keep-Alive: timeout") ? Instant.now().plusSeconds(1) : Instant.MAX;
            return reply;
        }

        private void answerClient(HttpMessage reply, Fault fault) throws IOException {
            if (fault.equals(Fault.LOSE_REPLY)) {
                client.close();
            } else if (fault.equals(Fault.CUT_REPLY)) {
                reply.write(client.getOutputStream(), reply.body().length / 2);
                client.close();
            } else if (fault.equals(Fault.HEAD_ONLY)) {
                reply.write(client.getOutputStream(), 0);
                client.close();
            } else if (fault.equals(Fault.EMPTY_REPLY)) {
                new HttpMessage("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n", new byte[0])
                        .write(client.getOutputStream());
                client.close();
            } else {
                reply.write(client.getOutputStream());
                if (fault.equals(Fault.HANG_UP)) {
                    client.close();
                }
            }
        }
    }

    /** A fault in force. Closing it ends the fault and lets go of the calls that it holds. */
    public final class Rule implements AutoCloseable {
        private final Predicate<StoreCall> matching;
        private final Fault fault;
        private final AtomicInteger timesLeft;
        private final Semaphore hits = new Semaphore(0);
        private final CountDownLatch closed = new CountDownLatch(1);

        private Rule(Predicate<StoreCall> matching, Fault fault, int times) {
            this.matching = matching;
            this.fault = fault;
            this.timesLeft = new AtomicInteger(times);
        }

        public int hits() {
            return hits.availablePermits();
        }

        /** Waits until the rule has caught {@code count} calls in all. */
        public void awaitHits(int count, Duration timeout) throws InterruptedException {
            if (!hits.tryAcquire(count, timeout.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new AssertionError(fault + " caught " + hits() + " of " + count + " calls in " + timeout);
            }
            hits.release(count);
        }

        @Override
        public void close() {
            rules.remove(this);
            closed.countDown();
        }

        private boolean takes(StoreCall call) {
            boolean taken = matching.test(call) && timesLeft.getAndDecrement() > 0;
            if (taken) {
                hits.release();
            }
            return taken;
        }
    }

    /** {@code status} is the store's, even if the client never saw it, or else the injected one. */
    public record Exchange(StoreCall call, Fault fault, int status, Instant answered) {}
}
