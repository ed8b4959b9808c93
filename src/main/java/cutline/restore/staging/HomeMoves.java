package cutline.restore.staging;

import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.restore.audit.PrimaryMoves;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.MoveLimit;
import cutline.restore.protocol.State;
import cutline.restore.route.RestoreContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Takes work on staging past a client's {@code movePrimary} of one of {@code databases}. Commands go straight to a shard, which
 * does not ask whether it still is the database's home.
 */
public record HomeMoves(RestoreContext job, Set<String> databases) {
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    public static HomeMoves of(RestoreContext job, List<Planned> collections) {
        return new HomeMoves(
                job, collections.stream().map(each -> each.name().db()).collect(Collectors.toSet()));
    }

    /** By database. Each move gives a new one, also a move back. */
    public Map<String, Long> versions() {
        return rows().stream()
                .collect(Collectors.toMap(
                        database -> Fields.text(database, "_id"),
                        database -> database.getDocument("version")
                                .getNumber("lastMod")
                                .longValue()));
    }

    /** Those whose home is not {@code shard}. */
    Set<String> awayFrom(String shard) {
        return rows().stream()
                .filter(database -> !Fields.text(database, "primary").equals(shard))
                .map(database -> Fields.text(database, "_id"))
                .collect(Collectors.toSet());
    }

    /** A move has copies on both shards from before it commits until after. */
    public boolean isRunning() {
        return canMove() && new PrimaryMoves(job.hosts()).isRunning(databases::contains);
    }

    /** Returns whether there was one to wait for. */
    public boolean awaitEnd() {
        boolean waited = false;
        MoveLimit limit = new MoveLimit(job.context().clock());
        while (isRunning()) {
            if (limit.isOver() && State.holdsUpClients(job.context().control())) {
                limit.check();
            }
            waited = true;
            job.heldLease().note("waiting for a movePrimary to end");
            job.heldLease().pause(LOOK_EVERY);
        }
        return waited;
    }

    /** Repeats {@code work} if it fails beside a move, once that has ended. */
    public <T> T againIfItFails(Supplier<T> work) {
        while (true) {
            // Asked first, as a move that has committed can end unseen while the work fails of it.
            Map<String, Long> before = versions();
            awaitEnd();
            try {
                return work.get();
            } catch (Failure | MongoException e) {
                if (!awaitEnd() && before.equals(versions())) {
                    throw e;
                }
            }
        }
    }

    /** Repeats {@code creation} until no move has met it. {@code discard} is first given the databases that have moved. */
    void createUnmoved(Runnable creation, Consumer<Set<String>> discard) {
        try {
            createUnmovedSince(versions(), creation, discard);
        } catch (Failure e) {
            if (job.heldLease().token() == 1 || !canMove()) {
                throw e;
            }
            // A move may have met an earlier leader's creation, and only that one knew.
            discard.accept(databases);
            createUnmovedSince(versions(), creation, discard);
        }
    }

    private void createUnmovedSince(Map<String, Long> first, Runnable creation, Consumer<Set<String>> discard) {
        againIfItFails(() -> {
            Map<String, Long> before;
            do {
                before = versions();
                Set<String> moved =
                        Maps.difference(first, before).entriesDiffering().keySet();
                if (!moved.isEmpty()) {
                    discard.accept(moved);
                }
                creation.run();
                awaitEnd();
            } while (!before.equals(versions()));
            return true;
        });
    }

    private List<BsonDocument> rows() {
        return canMove()
                ? job.hosts().config("databases", new BsonDocument()).stream()
                        .filter(database -> databases.contains(Fields.text(database, "_id")))
                        .toList()
                : List.of();
    }

    private boolean canMove() {
        return !databases.isEmpty() && job.hosts().isSharded();
    }
}
