package cutline.mongo;

import com.google.common.base.Stopwatch;
import com.mongodb.MongoCredential;
import com.mongodb.MongoStalePrimaryException;
import com.mongodb.ServerAddress;
import com.mongodb.client.MongoClient;
import com.mongodb.connection.ServerDescription;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A driver's client, replaced when the login changes, or when it cannot accept its group's primary. The driver remembers the latest election for ever, so
 * it takes the primary of a group whose disks were put back for a deposed one. Forgetting is safe: fencing rests on majority
 * writes, and a process that has just started knows of no election either.
 */
final class RenewedClient {
    /** Longer than a deposed primary takes to notice. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final Supplier<@Nullable MongoCredential> login;
    private final BiFunction<@Nullable MongoCredential, List<ServerAddress>, MongoClient> connect;
    private final Stopwatch rejecting = Stopwatch.createUnstarted();
    private @Nullable MongoCredential credential;
    private MongoClient client;

    /** {@code connect} is also given the servers that the last client knew. */
    RenewedClient(
            Supplier<@Nullable MongoCredential> login,
            BiFunction<@Nullable MongoCredential, List<ServerAddress>, MongoClient> connect) {
        this.login = login;
        this.connect = connect;
        this.credential = login.get();
        this.client = connect.apply(credential, List.of());
    }

    synchronized MongoClient get() {
        if (!Objects.equals(credential, login.get())) {
            renew();
        }
        List<ServerDescription> servers = client.getClusterDescription().getServerDescriptions();
        if (servers.stream().anyMatch(ServerDescription::isPrimary)) {
            rejecting.reset();
        } else if (servers.stream().anyMatch(server -> server.getException() instanceof MongoStalePrimaryException)) {
            if (!rejecting.isRunning()) {
                rejecting.start();
            } else if (rejecting.elapsed().compareTo(PATIENCE) > 0) {
                renew();
            }
        }
        return client;
    }

    synchronized void close() {
        client.close();
    }

    private void renew() {
        // Calls that are under way end by their own time limits first.
        CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES).execute(client::close);
        credential = login.get();
        client = connect.apply(
                credential,
                client.getClusterDescription().getServerDescriptions().stream()
                        .map(ServerDescription::getAddress)
                        .toList());
        rejecting.reset();
    }
}
