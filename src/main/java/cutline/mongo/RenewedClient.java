package cutline.mongo;

import com.google.common.base.Stopwatch;
import com.mongodb.MongoStalePrimaryException;
import com.mongodb.client.MongoClient;
import com.mongodb.connection.ServerDescription;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A driver's client, replaced when it cannot accept its group's primary. The driver remembers the latest election for ever, so
 * it takes the primary of a group whose disks were put back for a deposed one. Forgetting is safe: fencing rests on majority
 * writes, and a process that has just started knows of no election either.
 */
final class RenewedClient {
    /** Longer than a deposed primary takes to notice. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final Supplier<MongoClient> connect;
    private final Stopwatch rejecting = Stopwatch.createUnstarted();
    private MongoClient client;

    RenewedClient(Supplier<MongoClient> connect) {
        this.connect = connect;
        this.client = connect.get();
    }

    synchronized MongoClient get() {
        List<ServerDescription> servers = client.getClusterDescription().getServerDescriptions();
        if (servers.stream().anyMatch(ServerDescription::isPrimary)) {
            rejecting.reset();
        } else if (servers.stream().anyMatch(server -> server.getException() instanceof MongoStalePrimaryException)) {
            if (!rejecting.isRunning()) {
                rejecting.start();
            } else if (rejecting.elapsed().compareTo(PATIENCE) > 0) {
                // Calls that are under way end by their own time limits first.
                CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES).execute(client::close);
                client = connect.get();
                rejecting.reset();
            }
        }
        return client;
    }

    synchronized void close() {
        client.close();
    }
}
