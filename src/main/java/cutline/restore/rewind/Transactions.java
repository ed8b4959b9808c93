package cutline.restore.rewind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.diff.CollectionPair;
import cutline.diff.Repair;
import cutline.diff.Repair.Action;
import cutline.job.HeldLease;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.ServerErrors;
import cutline.restore.fence.TransactionFence;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.InsertOptions;
import cutline.restore.schema.VerbatimInserts;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Rewrites batches of documents on one shard, each in a transaction behind the {@link TransactionFence}. A batch can be repeated. */
final class Transactions {

    /** Long enough for an election. A successor would have to survey the shard again first. */
    private static final RetryPolicy<Object> RETRY = RetryPolicy.builder()
            .handle(MongoException.class)
            .withBackoff(Duration.ofMillis(10), Duration.ofMillis(500))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofSeconds(15))
            .build();

    private final TransactionFence fence;
    private final Endpoint group;
    private final VerbatimInserts verbatim;
    private final ShardVersions versions;
    private final Contention contention;
    private final HeldLease heldLease;
    private final Queue<Integer> freeLanes = new ConcurrentLinkedQueue<>(
            IntStream.range(0, TransactionFence.LANES).boxed().toList());

    Transactions(RestoreContext job, TransactionFence fence, Contention contention) {
        this.verbatim = new VerbatimInserts(job.hosts().fence(), fence.group());
        this.versions = new ShardVersions(job.hosts(), job.shard());
        this.fence = fence;
        this.group = fence.group();
        this.contention = contention;
        this.heldLease = job.heldLease();
    }

    /** Deletes the batch's ids, and inserts the wanted documents. */
    void renew(CollectionPair collection, List<Repair> batch) {
        try {
            boolean committed = commit(collection, session -> {
                renew(session, collection, batch);
                return true;
            });
            if (committed) {
                insertVerbatim(collection, batch);
            }
        } catch (Rejected rejected) {
            if (rejected.code() == ErrorCodes.TOO_LARGE_FOR_CACHE && batch.size() > 1) {
                Lists.partition(batch, Math.ceilDiv(batch.size(), 2)).forEach(half -> renew(collection, half));
            } else if (rejected.code() == ErrorCodes.DUPLICATE_KEY) {
                // A client has taken a unique value since the survey. The next one finds both documents wrong.
                heldLease.post("left a batch for the next round: " + rejected.getMessage());
            } else {
                throw rejected;
            }
        }
    }

    /**
     * Gives each finding its own action, or changes nothing and returns false. The server refuses a replacement that has
     * a top-level {@code $} field, changes a shard key or takes a unique value too soon, and passes over an orphan. One
     * that changes nothing will not do either: it is not logged, so the next survey would still see the edits that it was to undo.
     */
    boolean tryReplacing(CollectionPair collection, List<Repair> batch) {
        Map<Boolean, List<Repair>> replaceable =
                batch.stream().collect(Collectors.partitioningBy(repair -> repair.action() == Action.REPLACE));
        try {
            boolean replaced = commit(collection, session -> {
                renew(session, collection, requireNonNull(replaceable.get(false)));
                return replace(session, collection, requireNonNull(replaceable.get(true)));
            });
            if (replaced) {
                insertVerbatim(collection, batch);
            }
            return replaced;
        } catch (Rejected rejected) {
            if (rejected.code() == ErrorCodes.TOO_LARGE_FOR_CACHE || rejected.code() == ErrorCodes.DUPLICATE_KEY) {
                return false;
            }
            throw rejected;
        }
    }

    /** No transaction can write these, so they follow the one that deleted their ids. */
    private void insertVerbatim(CollectionPair collection, List<Repair> batch) {
        List<byte[]> documents = batch.stream()
                .filter(repair -> repair.wanted() && VerbatimInserts.isNeededFor(repair.body()))
                .map(Repair::body)
                .toList();
        heldLease.waiting(() -> {
            verbatim.insert(collection.name(), documents);
            return documents;
        });
    }

    /**
     * Commits if {@code writes} returns true, unless it gives way to clients. At most {@link TransactionFence#LANES} threads
     * may be in here.
     */
    private boolean commit(CollectionPair collection, Predicate<ClientSession> writes) {
        int lane = freeLanes.remove();
        try {
            return Failsafe.with(RETRY).get(tries -> {
                try {
                    return heldLease.waiting(() -> group.server().inSession(session -> commit(session, lane, writes)));
                } catch (MongoException e) {
                    if (ServerErrors.isStaleRouting(e)) {
                        versions.forget(collection);
                    } else if (e.getCode() == ErrorCodes.WRITE_CONFLICT
                            && contention.givesWayAfter(tries.getElapsedTime())) {
                        return false;
                    }
                    throw e;
                }
            });
        } finally {
            freeLanes.add(lane);
        }
    }

    private boolean commit(ClientSession session, int lane, Predicate<ClientSession> writes) {
        Endpoint.startTransaction(session);
        if (group.writeIn(session, Server.ADMIN, fence.updateFor(lane)) != 1) {
            throw fence.lost();
        }
        if (!writes.test(session)) {
            session.abortTransaction();
            return false;
        }
        session.commitTransaction();
        return true;
    }

    private void renew(ClientSession session, CollectionPair collection, List<Repair> batch) {
        String db = collection.name().db();
        if (!batch.isEmpty()) {
            BsonDocument delete = command("delete", collection, "deletes", deletes(collection, batch));
            int owned = group.writeIn(session, db, versioned(collection, delete));
            if (owned < batch.size() && collection.now().sharding() != null) {
                // Only a command with no version reaches orphans. No change stream shows that.
                group.writeIn(session, db, delete);
            }
        }
        List<RawBsonDocument> documents = batch.stream()
                .filter(repair -> repair.wanted() && !VerbatimInserts.isNeededFor(repair.body()))
                .map(repair -> new RawBsonDocument(repair.body()))
                .toList();
        if (!documents.isEmpty()) {
            group.writeIn(session, db, storing("insert", collection, "documents", documents));
        }
    }

    private boolean replace(ClientSession session, CollectionPair collection, List<Repair> batch) {
        List<BsonDocument> updates = batch.stream()
                .map(Repair::body)
                .map(body -> Fields.of("q", new RawBsonDocument(Ids.only(body)), "u", new RawBsonDocument(body)))
                .toList();
        BsonDocument update = storing("update", collection, "updates", updates);
        try {
            return group.writeIn(session, collection.name().db(), update) == batch.size();
        } catch (Rejected _) {
            return false;
        }
    }

    private BsonDocument storing(
            String verb, CollectionPair collection, String field, List<? extends BsonDocument> items) {
        BsonDocument command = versioned(collection, command(verb, collection, field, items));
        command.putAll(InsertOptions.asTheyWere(collection.then()));
        return command;
    }

    private BsonDocument versioned(CollectionPair collection, BsonDocument command) {
        BsonDocument versioned = new BsonDocument();
        versioned.putAll(command);
        versioned.putAll(versions.of(collection));
        return versioned;
    }

    /** A clustered collection answers {@code $in} by scanning from the lowest id to the highest. */
    private static List<BsonDocument> deletes(CollectionPair collection, List<Repair> batch) {
        List<byte[]> bodies = Lists.transform(batch, Repair::body);
        return Lists.partition(bodies, collection.isClustered() ? 1 : bodies.size()).stream()
                .map(some -> Fields.of("q", Fields.of("_id", Ids.among(some)), "limit", 0))
                .toList();
    }

    private BsonDocument command(
            String verb, CollectionPair collection, String field, List<? extends BsonDocument> items) {
        return group.bypassing(
                Fields.of(verb, collection.name().collection(), field, items, "collectionUUID", collection.uuid()));
    }
}
