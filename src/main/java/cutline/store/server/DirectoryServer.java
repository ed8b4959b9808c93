package cutline.store.server;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import cutline.base.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** A running S3 server in which each folder of one directory is a bucket. */
public final class DirectoryServer implements AutoCloseable {
    public static final String LOOPBACK = "127.0.0.1";
    private static final int MAX_THREADS = 400;
    private static final int MIN_THREADS = 4;
    private static final int ACCEPT_QUEUE = 1024;
    private static final int INPUT_BUFFER_BYTES = 64 * 1024;
    /** Longer than the AWS SDK keeps an idle connection, so that it never sends on one that is closing. */
    private static final long IDLE_TIMEOUT_MS = 150_000;

    private final Server server;
    private final String endpoint;

    private DirectoryServer(Server server, String endpoint) {
        this.server = server;
        this.endpoint = endpoint;
    }

    /** Port 0 takes a free one. */
    public static DirectoryServer start(Path directory, String host, int port, AwsCredentials credentials) {
        return start(directory, host, port, credentials, UnaryOperator.identity());
    }

    /** Each request passes through what {@code wrap} puts around the server's own handler. */
    public static DirectoryServer start(
            Path directory, String host, int port, AwsCredentials credentials, UnaryOperator<Handler> wrap) {
        Server server = new Server(
                new QueuedThreadPool(MAX_THREADS, MIN_THREADS),
                null,
                new ArrayByteBufferPool.Quadratic(0, Download.BUFFER_BYTES, MAX_THREADS));
        ServerConnector connector = new ServerConnector(server, new HttpConnectionFactory(httpConfiguration()));
        connector.setHost(host);
        connector.setPort(port);
        connector.setAcceptQueueSize(ACCEPT_QUEUE);
        connector.setIdleTimeout(IDLE_TIMEOUT_MS);
        server.addConnector(connector);
        try {
            DataFolder data = new DataFolder(directory);
            // The port comes first, so that starting a server twice does not disturb the one that runs.
            connector.open();
            data.files().removeUploadsFromBefore(Instant.MAX);
            server.setHandler(wrap.apply(new S3Handler(data, credentials)));
        } catch (IOException e) {
            connector.close();
            throw new Failure(
                    "cannot serve " + directory + " on " + host + ":" + port + " (" + Throwables.getRootCause(e)
                            + "). Choose a folder that you can write to and a port that is free.",
                    e);
        }
        LifeCycle.start(server);
        return new DirectoryServer(server, "http://" + HostAndPort.fromParts(host, connector.getLocalPort()));
    }

    private static HttpConfiguration httpConfiguration() {
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        http.setInputBufferSize(INPUT_BUFFER_BYTES);
        // The cache takes 100 KB a connection, and a restore of 48 shards opens over 4,000.
        http.setHeaderCacheSize(0);
        // Signatures cover headers as they were sent, and S3Request does its own decoding of keys such as "100%".
        http.setHeaderCacheCaseSensitive(true);
        http.setUriCompliance(UriCompliance.DEFAULT.with("S3", UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING));
        return http;
    }

    /** Serves the same over TLS on a free port of loopback, and returns that endpoint. */
    public String alsoOverTls(SSLContext identity) {
        SslContextFactory.Server tls = new SslContextFactory.Server();
        tls.setSslContext(identity);
        HttpConfiguration http = httpConfiguration();
        // A client sends no name for an address.
        http.addCustomizer(new SecureRequestCustomizer(false));
        ServerConnector connector = new ServerConnector(server, tls, new HttpConnectionFactory(http));
        connector.setHost(LOOPBACK);
        connector.setAcceptQueueSize(ACCEPT_QUEUE);
        connector.setIdleTimeout(IDLE_TIMEOUT_MS);
        server.addConnector(connector);
        LifeCycle.start(connector);
        server.manage(connector);
        return "https://" + HostAndPort.fromParts(LOOPBACK, connector.getLocalPort());
    }

    public String endpoint() {
        return endpoint;
    }

    public void join() throws InterruptedException {
        server.join();
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
    }
}
