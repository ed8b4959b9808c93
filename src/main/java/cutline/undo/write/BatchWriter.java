package cutline.undo.write;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.job.HeldLease;
import cutline.mongo.ErrorCodes;
import cutline.mongo.ServerErrors;
import cutline.restore.documents.OrphanDeletion;
import cutline.undo.write.DamagedDocument.Obstacle;
import cutline.undo.write.UndoTransaction.CommitUnknown;
import cutline.undo.write.UndoTransaction.DocumentRefused;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Sees batches through, whatever clients and the balancer do meanwhile: when a call returns, each document is in a
 * committed {@link Receipt}. The server names no document when a client's write aborts a batch, so batches are halved
 * until they pass. As many threads may use it as the pace has lanes. Seal every group first.
 */
public final class BatchWriter {
    /** Long enough for an election, or for the end of a migration. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** A document that clients keep locked for longer is postponed, so that it holds up no others. */
    private static final Duration PATIENCE_WITH_CLIENTS = Duration.ofSeconds(5);

    private static final Duration LONGEST_PAUSE = Duration.ofMillis(200);

    /** A transaction cannot queue for a document, so it must try often to meet a gap between clients. */
    private static final Duration LONGEST_PAUSE_FOR_CLIENTS = Duration.ofMillis(10);

    private static final int PAUSES_IN_TIME_WAITED = 4;

    /** A write conflict; a transaction that was ended, or took too long. A smaller one has a better chance. */
    private static final Set<Integer> ABORTED = Set.of(112, 251, 290, 11601);

    private final LiveCollection collection;
    private final LiveHistory recent;
    private final UndoFence fence;
    private final HeldLease lease;
    private final Clock clock;
    private final Queue<UndoFence.Lane> freeLanes;

    public BatchWriter(
            LiveCollection collection, LiveHistory recent, UndoFence fence, int worker, HeldLease lease, Clock clock) {
        this.collection = collection;
        this.recent = recent;
        this.fence = fence;
        this.lease = lease;
        this.clock = clock;
        this.freeLanes =
                new ConcurrentLinkedQueue<>(IntStream.range(0, fence.pace().lanes())
                        .mapToObj(number -> new UndoFence.Lane(worker, lease.token(), number))
                        .toList());
    }

    /** A batch is fastest if this is the same for all of it. */
    public String likelyShard(DamagedDocument document) {
        return collection.routes().shardOf(document.placedBy());
    }

    public void write(List<DamagedDocument> batch) {
        inLane(lane -> {
            write(lane, batch, false);
            return true;
        });
    }

    /** Writes all of {@code documents} or none. Several are deleted first. If none, it says why. */
    Optional<Obstacle> tryTogether(List<DamagedDocument> documents) {
        return inLane(lane -> {
            Duration began = clock.uptime();
            while (true) {
                Routes routes = collection.routes();
                try {
                    Optional<Obstacle> obstacle = lease.waiting(() -> writeTogether(lane, routes, documents));
                    if (!obstacle.equals(Optional.of(Obstacle.ORPHAN))
                            || !lease.waiting(() -> deleteOrphans(routes, documents))) {
                        return obstacle;
                    }
                } catch (MongoException e) {
                    if (!pauseAfter(e, routes, began, PATIENCE_WITH_CLIENTS)) {
                        return Optional.of(Obstacle.BUSY);
                    }
                }
            }
        });
    }

    private Optional<Obstacle> writeTogether(UndoFence.Lane lane, Routes routes, List<DamagedDocument> documents) {
        boolean several = documents.size() > 1;
        try {
            // Straight to its shard, one document needs a shorter gap between clients, and stays an update.
            String shard =
                    routes.shardOf(recent.update(documents.getFirst(), routes).placedBy());
            List<DamagedDocument> forRouter = several
                    ? documents
                    : new UndoTransaction(collection, recent, routes, shard, fence, lane).run(documents, false);
            if (!forRouter.isEmpty()) {
                new UndoTransaction(collection, recent, routes, null, fence, lane).run(forRouter, several);
            }
            return Optional.empty();
        } catch (DocumentRefused refused) {
            return Optional.of(lastingObstacle(refused, documents));
        }
    }

    /** False if none went. */
    private boolean deleteOrphans(Routes routes, List<DamagedDocument> documents) {
        boolean any = false;
        for (DamagedDocument document : documents) {
            byte[] wanted = recent.update(document, routes).likelyPlan().wanted();
            if (wanted != null && routes instanceof Routes.Chunked chunked) {
                String shard = routes.shardOf(wanted);
                any |= new OrphanDeletion(chunked.collection())
                        .attempt(collection.shard(shard), routes.versionFor(shard), document.id());
            }
        }
        return any;
    }

    private <T> T inLane(Function<UndoFence.Lane, T> work) {
        UndoFence.Lane lane = freeLanes.remove();
        try {
            return work.apply(lane);
        } finally {
            freeLanes.add(lane);
        }
    }

    private void write(UndoFence.Lane lane, List<DamagedDocument> batch, boolean throughRouter) {
        for (Part next : attempt(lane, batch, throughRouter)) {
            write(lane, next.documents(), next.throughRouter());
        }
    }

    private record Part(List<DamagedDocument> documents, boolean throughRouter) {}

    /** Returns what is left to write. */
    private List<Part> attempt(UndoFence.Lane lane, List<DamagedDocument> batch, boolean throughRouter) {
        Duration began = clock.uptime();
        while (true) {
            Routes routes = collection.routes();
            Map<String, List<DamagedDocument>> byShard = Multimaps.asMap(Multimaps.index(
                    batch,
                    document -> routes.shardOf(recent.update(document, routes).placedBy())));
            if (!throughRouter && byShard.size() > 1) {
                return parts(byShard.values(), false);
            }
            String shard = throughRouter ? null : byShard.keySet().iterator().next();
            UndoTransaction transaction = new UndoTransaction(collection, recent, routes, shard, fence, lane);
            try {
                List<DamagedDocument> elsewhere = lease.waiting(() -> transaction.run(batch, false));
                return elsewhere.isEmpty() ? List.of() : List.of(new Part(elsewhere, true));
            } catch (DocumentRefused refused) {
                return batch.size() > 1 ? halves(batch, throughRouter) : stopped(batch, obstacle(refused));
            } catch (MongoException e) {
                if (ABORTED.contains(e.getCode()) && batch.size() > 1) {
                    return halves(batch, throughRouter);
                }
                boolean onlyListed = batch.getFirst().obstacle() != null;
                if (!pauseAfter(e, routes, began, onlyListed ? PATIENCE : PATIENCE_WITH_CLIENTS)) {
                    if (onlyListed) {
                        throw e;
                    }
                    return stopped(batch, Obstacle.POSTPONED);
                }
            }
        }
    }

    /** False once clients have kept the documents busy for {@code patience}. Any other error that lasts is thrown. */
    private boolean pauseAfter(MongoException error, Routes routes, Duration began, Duration patience) {
        Duration waited = clock.since(began);
        boolean tooLong = waited.compareTo(ABORTED.contains(error.getCode()) ? patience : PATIENCE) > 0;
        if (error instanceof CommitUnknown
                || error instanceof LiveHistory.Lost
                || (tooLong && !ABORTED.contains(error.getCode()))) {
            throw error;
        }
        if (!ABORTED.contains(error.getCode())) {
            collection.refresh(routes);
        }
        Duration share = waited.dividedBy(PAUSES_IN_TIME_WAITED);
        lease.pause(Comparators.min(
                share, error.getCode() == ErrorCodes.WRITE_CONFLICT ? LONGEST_PAUSE_FOR_CLIENTS : LONGEST_PAUSE));
        return !tooLong;
    }

    private Obstacle lastingObstacle(DocumentRefused refused, List<DamagedDocument> documents) {
        if (refused.code() != ErrorCodes.DUPLICATE_KEY) {
            return obstacle(refused);
        }
        // A shard's indexes hold its orphans too, though no read shows them.
        boolean heldByOrphan = ServerErrors.isOfId(refused)
                && Lists.transform(documents, DamagedDocument::key)
                        .containsAll(collection.existing(Lists.transform(documents, DamagedDocument::id)));
        return heldByOrphan ? Obstacle.ORPHAN : Obstacle.DUPLICATE;
    }

    private static Obstacle obstacle(DocumentRefused refused) {
        return switch (refused.code()) {
            case ErrorCodes.DUPLICATE_KEY -> Obstacle.POSTPONED;
            case ErrorCodes.DOCUMENT_INVALID -> new Obstacle(Fate.KEPT, "the validator refuses the result");
            case DocumentRefused.NO_CODE -> new Obstacle(Fate.KEPT, String.valueOf(refused.getMessage()));
            // The server's own words may quote the document.
            default -> new Obstacle(Fate.KEPT, "the server refuses the result, with error " + refused.code());
        };
    }

    private static List<Part> stopped(List<DamagedDocument> one, Obstacle obstacle) {
        return List.of(new Part(List.of(one.getFirst().stoppedBy(obstacle)), false));
    }

    private static List<Part> halves(List<DamagedDocument> batch, boolean throughRouter) {
        return parts(Lists.partition(batch, Math.ceilDiv(batch.size(), 2)), throughRouter);
    }

    private static List<Part> parts(Collection<List<DamagedDocument>> batches, boolean throughRouter) {
        return batches.stream().map(some -> new Part(some, throughRouter)).toList();
    }
}
