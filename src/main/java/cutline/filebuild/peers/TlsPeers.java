package cutline.filebuild.peers;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.net.ssl.SSLSocket;
import org.bouncycastle.operator.OperatorCreationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TLS connection for each call, between builds that have {@linkplain #learn learnt} each other's cards. It makes its key
 * and opens its port in the background, and only once it is asked to {@link #serve}. Calls fail at once until then.
 */
public final class TlsPeers implements Peers, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TlsPeers.class);
    private static final int MOST_REQUEST_BYTES = 1 << 20;
    private static final int RECORD_BYTES = 16 << 10;
    /** Strangers who connect and say nothing can take no more threads than this. */
    private static final int MOST_HANDSHAKES = 32;

    private static final Duration PAUSE_AFTER_ERROR = Duration.ofMillis(100);

    private final PeerSettings settings;
    private final Consumer<PeerCard> announce;
    private final Semaphore handshakes = new Semaphore(MOST_HANDSHAKES);
    private volatile Map<String, PeerCard> cards = Map.of();
    private volatile @Nullable PinnedTls tls;
    private volatile @Nullable ServerSocket listener;

    /** @param announce is given this build's own card, once, for the others to learn */
    public TlsPeers(PeerSettings settings, Consumer<PeerCard> announce) {
        this.settings = settings;
        this.announce = announce;
    }

    /** Loads the libraries, which takes most of the time until a build can be called. */
    public static void prepare() {
        try {
            PinnedTls _ = new PinnedTls(_ -> false);
        } catch (GeneralSecurityException | OperatorCreationException | LinkageError e) {
            LOG.debug("could not prepare TLS", e);
        }
    }

    /** These are all that count from now on. */
    public void learn(List<PeerCard> published) {
        cards = published.stream()
                .filter(card ->
                        settings.hosts().contains(card.host()) && card.terms().equals(settings.terms()))
                .collect(Collectors.toUnmodifiableMap(PeerCard::host, card -> card));
    }

    @Override
    public int members() {
        return settings.hosts().size();
    }

    @Override
    public int self() {
        return settings.hosts().indexOf(settings.self());
    }

    @Override
    public void serve(Handler handler) {
        Thread.ofPlatform().daemon().name("peers").start(() -> {
            try (ServerSocket socket = PeerSocket.listener()) {
                listener = socket;
                PinnedTls made = new PinnedTls(this::isKnown);
                tls = made;
                announce.accept(new PeerCard(settings.self(), bind(socket), made.certificate(), settings.terms()));
                while (socket.isBound() && !socket.isClosed()) {
                    accept(socket, made, handler);
                }
            } catch (IOException | GeneralSecurityException | OperatorCreationException | LinkageError e) {
                LOG.warn("builds alone, as it cannot set up TLS: {}", e.toString());
            }
        });
    }

    @Override
    public InputStream call(int member, byte[] request) throws IOException {
        String host = settings.hosts().get(member);
        PinnedTls own = tls;
        PeerCard card = cards.get(host);
        if (own == null || card == null || card.address() == null) {
            throw new IOException("the build beside " + host + " cannot be called yet");
        }
        PeerSocket socket = new PeerSocket();
        try {
            socket.connectTo(card.address());
            SSLSocket secured = own.call(socket, card.certificate());
            DataOutputStream question = new DataOutputStream(buffered(secured));
            question.writeInt(request.length);
            question.write(request);
            question.flush();
            return new FilterInputStream(secured.getInputStream()) {
                // Closing TLS would write, and so could block.
                @Override
                public void close() throws IOException {
                    socket.close();
                }
            };
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Closes the port. Calls that are open go on. */
    @Override
    public void close() throws IOException {
        ServerSocket socket = listener;
        if (socket != null) {
            socket.close();
        }
    }

    private boolean isKnown(String certificate) {
        return cards.values().stream().anyMatch(card -> card.certificate().equals(certificate));
    }

    private @Nullable String bind(ServerSocket socket) {
        try {
            return settings.port().bind(socket);
        } catch (IOException e) {
            LOG.warn(
                    "gives its peers nothing, as it cannot listen at {}: {}",
                    settings.port().address(),
                    e.getMessage());
            return null;
        }
    }

    private void accept(ServerSocket socket, PinnedTls own, Handler handler) {
        handshakes.acquireUninterruptibly();
        try {
            Socket caller = socket.accept();
            Thread.ofPlatform().daemon().name("peer").start(() -> answer(caller, own, handler));
        } catch (IOException e) {
            handshakes.release();
            LOG.debug("could not take a call", e);
            Uninterruptibles.sleepUninterruptibly(PAUSE_AFTER_ERROR);
        }
    }

    private void answer(Socket caller, PinnedTls own, Handler handler) {
        try (caller;
                SSLSocket secured = admit(caller, own)) {
            DataInputStream question = new DataInputStream(secured.getInputStream());
            byte[] request = new byte[Math.clamp(question.readInt(), 0, MOST_REQUEST_BYTES)];
            question.readFully(request);
            OutputStream reply = buffered(secured);
            handler.answer(request, reply);
            reply.flush();
        } catch (IOException e) {
            LOG.debug("a call from {} has ended", caller.getInetAddress(), e);
        } catch (RuntimeException e) {
            // The caller can build it itself.
            LOG.warn("could not answer a peer: {}", e.toString());
        }
    }

    private SSLSocket admit(Socket caller, PinnedTls own) throws IOException {
        try {
            PeerSocket.prepare(caller);
            return own.answer(caller);
        } finally {
            handshakes.release();
        }
    }

    private static OutputStream buffered(SSLSocket socket) throws IOException {
        return new BufferedOutputStream(socket.getOutputStream(), RECORD_BYTES);
    }
}
