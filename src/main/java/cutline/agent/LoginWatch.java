package cutline.agent;

import com.mongodb.ConnectionString;
import com.mongodb.MongoCredential;
import cutline.mongo.Connector;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The agent's login, which follows its URI. A new one is taken only once the agent's member accepts it. So the file may be
 * changed before the password is, and a typing mistake in it stops nothing.
 */
final class LoginWatch implements Supplier<@Nullable MongoCredential>, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LoginWatch.class);
    private static final Duration EVERY = Duration.ofSeconds(1);

    private final ConnectionString first;
    private final Supplier<ConnectionString> latest;
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    private volatile @Nullable MongoCredential credential;
    private String complaint = "";

    LoginWatch(ConnectionString first, Supplier<ConnectionString> latest) {
        this.first = first;
        this.latest = latest;
        this.credential = first.getCredential();
    }

    void start() {
        Future<?> _ = timer.scheduleWithFixedDelay(this::look, 0, EVERY.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public @Nullable MongoCredential get() {
        return credential;
    }

    /** On a connection of its own, as those that are open stay logged in. */
    void prove(@Nullable MongoCredential login) {
        if (login != null) {
            try (Connector fresh = new Connector(first, login)) {
                fresh.direct(first.getHosts().getFirst()).run(Server.ADMIN, Server.command("ping"));
            }
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void look() {
        try {
            MongoCredential written = latest.get().getCredential();
            if (written != null && !written.equals(credential)) {
                prove(written);
                credential = written;
                LOG.info("logging in anew, as {}", written.getUserName());
            }
            complaint = "";
        } catch (RuntimeException e) {
            String problem = Objects.requireNonNullElse(e.getMessage(), e.toString());
            if (!problem.equals(complaint)) {
                LOG.warn("the node file cannot be used yet, so the earlier login stays: {}", problem);
            }
            complaint = problem;
        }
    }
}
