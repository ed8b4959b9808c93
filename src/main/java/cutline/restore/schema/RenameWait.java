package cutline.restore.schema;

import com.mongodb.MongoException;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.SystemClock;
import cutline.bson.Fields;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.bson.BsonDocument;

/**
 * Waits for a rename only until it stands. A sharded cluster answers later, once it has deleted the ranges of the collection that
 * was replaced, and writes need not stay blocked for that. See journal/many-ranges.md.
 */
public record RenameWait(Hosts hosts, Name to, UUID incoming) {
    /** Of the server's coordinator. Every group has the new name by then, and nothing is written to the catalog under it any more. */
    public static final List<String> LAST_PHASES = List.of("unblockCRUD", "setResponse");

    private static final Duration LOOK_EVERY = Duration.ofMillis(500);

    public void during(Runnable rename) {
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            CompletionService<Boolean> first = new ExecutorCompletionService<>(threads);
            List.<Runnable>of(rename, this::awaitLastPhases).forEach(wait -> {
                Future<Boolean> _ = first.submit(wait, true);
            });
            Parallel.await(first.take());
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        } finally {
            threads.shutdownNow();
        }
    }

    private void awaitLastPhases() {
        do {
            new SystemClock().sleep(LOOK_EVERY);
        } while (!isInLastPhases());
    }

    private boolean isInLastPhases() {
        BsonDocument find = Fields.of(
                "find", "system.sharding_ddl_coordinators",
                "filter", Fields.of("sourceUUID", incoming, "to", to, "phase", Fields.of("$in", LAST_PHASES)),
                "readConcern", Fields.of("level", "majority"));
        try {
            return hosts.isSharded()
                    && !hosts.homeOf(to.db()).all(Server.CONFIG, find).isEmpty();
        } catch (MongoException | Failure _) {
            return false; // The rename's own answer decides.
        }
    }
}
