package cutline.filebuild.peers;

import cutline.filebuild.peers.PeerCipher.Question;
import cutline.work.Cause;
import cutline.work.Work;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another build. After any fault it is passed over at once, until it has answered a probe in the background. */
final class RemoteOwner implements RangeOwner, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteOwner.class);
    private static final Timeout SILENCE = Timeout.of(ANSWER_WITHIN.multipliedBy(4));
    private static final int CONNECTIONS = 128;

    /** It doubles with each fault, so that a peer which keeps coming and going costs little. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(50);

    private static final int MOST_DOUBLINGS = 10;
    private static final Duration PROBE_EVERY = Duration.ofMillis(200);
    /** One that is only starting later is not worth a line. */
    private static final int PROBES_BEFORE_WARNING = 25;

    private final String address;
    private final PeerCipher cipher;
    private final CloseableHttpClient http;
    private final AtomicBoolean passedOver = new AtomicBoolean();
    private int faults;
    private volatile boolean closed;

    RemoteOwner(String address, PeerCipher cipher) {
        this.address = address;
        this.cipher = cipher;
        this.http = HttpClients.createMinimal(PoolingHttpClientConnectionManagerBuilder.create()
                // Left to itself, it would load the system's certificates for a protocol that is never used.
                .setTlsSocketStrategy((_, _, _, _, _) -> {
                    throw new IOException("peers do not use TLS");
                })
                .setMaxConnTotal(CONNECTIONS)
                .setMaxConnPerRoute(CONNECTIONS)
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setConnectTimeout(SILENCE)
                        .setSocketTimeout(SILENCE)
                        .build())
                .build());
    }

    @Override
    public Answer ask(String asker, StoredRange range) {
        if (passedOver.get()) {
            return Withheld.UNREACHABLE;
        }
        try (Work.Scope _ = Work.awaiting(Cause.PEERS)) {
            return post(new Question(asker, range), range.length());
        } catch (IOException | GeneralSecurityException _) {
            passOver();
            return Withheld.UNREACHABLE;
        }
    }

    void passOver() {
        if (passedOver.compareAndSet(false, true)) {
            Thread.startVirtualThread(this::probeUntilBack);
        }
    }

    @Override
    public void close() {
        closed = true;
        http.close(CloseMode.IMMEDIATE);
    }

    private void probeUntilBack() {
        try {
            Thread.sleep(FIRST_PAUSE.multipliedBy(1L << Math.min(faults++, MOST_DOUBLINGS)));
            for (int probes = 1; !closed && passedOver.get(); probes++) {
                try {
                    if (post(new Question("", null), 0) instanceof Delivered) {
                        passedOver.set(false);
                        return;
                    }
                } catch (IOException | GeneralSecurityException e) {
                    if (probes == PROBES_BEFORE_WARNING) {
                        LOG.warn("downloading without the build at {}: {}", address, e.getMessage());
                    }
                }
                Thread.sleep(PROBE_EVERY);
            }
        } catch (InterruptedException | IllegalStateException _) {
            // The client was closed.
        }
    }

    private Answer post(Question question, int mostBytes) throws IOException, GeneralSecurityException {
        byte[] sealed = cipher.seal(question);
        HttpPost post = new HttpPost("http://" + address + "/");
        post.setEntity(new ByteArrayEntity(sealed, ContentType.APPLICATION_OCTET_STREAM));
        Answer answer = http.execute(post, response -> read(response, mostBytes));
        return answer instanceof Delivered(byte[] bytes) ? new Delivered(cipher.openAnswer(bytes, sealed)) : answer;
    }

    private static Answer read(ClassicHttpResponse response, int mostBytes) throws IOException {
        return switch (response.getCode()) {
            case PeerServer.ASK_AGAIN -> Withheld.ASK_AGAIN;
            case PeerServer.ASK_THE_STORE -> Withheld.ASK_THE_STORE;
            case HttpURLConnection.HTTP_FORBIDDEN ->
                throw new IOException("it has another secret, or is in another restore");
            case HttpURLConnection.HTTP_OK -> {
                long length = response.getEntity().getContentLength();
                if (length < 0 || length - PeerCipher.OVERHEAD_BYTES > mostBytes) {
                    throw new IOException("it answers with " + length + " bytes");
                }
                byte[] body = new byte[(int) length];
                response.getEntity().getContent().readNBytes(body, 0, body.length);
                yield new Delivered(body);
            }
            default -> throw new IOException("it answers with status " + response.getCode());
        };
    }
}
