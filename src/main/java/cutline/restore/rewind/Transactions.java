package cutline.restore.rewind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.diff.CollectionPair;
import cutline.diff.Repair;
import cutline.diff.Repair.Action;
import cutline.job.HeldLease;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.ServerErrors;
import cutline.past.CollectionAt.Sharding;
import cutline.restore.documents.DocumentKey;
import cutline.restore.fence.FencedTransactions;
import cutline.restore.fence.FencedTransactions.Sender;
import cutline.restore.fence.TransactionFence;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.InsertOptions;
import cutline.restore.schema.VerbatimInserts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Rewrites batches of documents on one shard, each in a transaction behind the {@link TransactionFence}. A batch can be repeated. */
final class Transactions {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final FencedTransactions fenced;
    private final VerbatimInserts verbatim;
    private final ShardVersions versions;
    private final Contention contention;
    private final HeldLease heldLease;

    Transactions(RestoreContext job, TransactionFence fence, Contention contention) {
        this.verbatim = new VerbatimInserts(job.hosts().fence(), fence.group());
        this.versions = new ShardVersions(job.hosts(), job.shard());
        this.fenced = new FencedTransactions(fence, job.heldLease(), PATIENCE);
        this.contention = contention;
        this.heldLease = job.heldLease();
    }

    /** Deletes the batch's ids, and inserts the wanted documents. */
    void renew(CollectionPair collection, List<Repair> batch) {
        try {
            boolean committed = commit(collection, sender -> {
                renew(sender, collection, batch);
                return true;
            });
            if (committed) {
                insertVerbatim(collection, batch);
            } else if (batch.size() > 1) {
                // Only the busy documents are left for the block.
                renewInHalves(collection, batch);
            }
        } catch (Rejected rejected) {
            if (rejected.code() == ErrorCodes.TOO_LARGE_FOR_CACHE && batch.size() > 1) {
                renewInHalves(collection, batch);
            } else if (rejected.code() == ErrorCodes.DUPLICATE_KEY) {
                // A client has taken a unique value since the survey. The next one finds both documents wrong.
                heldLease.post("left a batch for the next round: " + rejected.getMessage());
            } else {
                throw rejected;
            }
        }
    }

    private void renewInHalves(CollectionPair collection, List<Repair> batch) {
        Lists.partition(batch, Math.ceilDiv(batch.size(), 2)).forEach(half -> renew(collection, half));
    }

    /**
     * Gives each finding its own action, or changes nothing and returns false. The server refuses a replacement that has
     * a top-level {@code $} field or takes a unique value too soon, and passes over an orphan or another shard key. One
     * that changes nothing will not do either: it is not logged, so the next survey would still see the edits that it was to undo.
     */
    boolean tryReplacing(CollectionPair collection, List<Repair> batch) {
        Map<Boolean, List<Repair>> replaceable =
                batch.stream().collect(Collectors.partitioningBy(repair -> repair.action() == Action.REPLACE));
        try {
            boolean replaced = commit(collection, sender -> {
                renew(sender, collection, requireNonNull(replaceable.get(false)));
                return replace(sender, collection, requireNonNull(replaceable.get(true)));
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

    /** Commits if {@code writes} returns true, unless it gives way to clients. */
    private boolean commit(CollectionPair collection, Predicate<Sender> writes) {
        return fenced.commitIf(writes, (error, spent) -> {
            if (ServerErrors.isStaleRouting(error)) {
                versions.forget(collection);
                return false;
            }
            return error.getCode() == ErrorCodes.WRITE_CONFLICT && contention.givesWayAfter(spent);
        });
    }

    private void renew(Sender sender, CollectionPair collection, List<Repair> batch) {
        String db = collection.name().db();
        if (!batch.isEmpty()) {
            BsonDocument delete = command("delete", collection, "deletes", deletes(collection, batch));
            int owned = sender.send(db, versioned(collection, delete));
            if (owned < batch.size() && collection.now().sharding() != null) {
                // Only a command with no version reaches orphans. No change stream shows that.
                sender.send(db, delete);
            }
        }
        List<RawBsonDocument> documents = batch.stream()
                .filter(repair -> repair.wanted() && !VerbatimInserts.isNeededFor(repair.body()))
                .map(repair -> new RawBsonDocument(repair.body()))
                .toList();
        if (!documents.isEmpty()) {
            sender.send(db, storing("insert", collection, "documents", documents));
        }
    }

    private boolean replace(Sender sender, CollectionPair collection, List<Repair> batch) {
        List<BsonDocument> updates = batch.stream()
                .map(Repair::body)
                .map(body -> Fields.of("q", sameDocumentAs(body, collection), "u", new RawBsonDocument(body)))
                .toList();
        BsonDocument update = storing("update", collection, "updates", updates);
        try {
            return sender.send(collection.name().db(), update) == batch.size();
        } catch (Rejected _) {
            return false;
        }
    }

    /** In the log, a replacement that changes a shard key is a client's update. A shard would accept one from here too. */
    private static BsonDocument sameDocumentAs(byte[] body, CollectionPair collection) {
        Sharding sharding = collection.now().sharding();
        return sharding == null || sharding.key().keySet().equals(Set.of("_id"))
                ? new RawBsonDocument(Ids.only(body))
                : DocumentKey.of(new RawBsonDocument(body), sharding.key().keySet())
                        .filter(Set.of());
    }

    private BsonDocument storing(
            String verb, CollectionPair collection, String field, List<? extends BsonDocument> items) {
        BsonDocument command = versioned(collection, command(verb, collection, field, items));
        command.putAll(InsertOptions.asTheyWere(
                collection.then().options(), collection.then().isTimeSeries()));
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

    private static BsonDocument command(
            String verb, CollectionPair collection, String field, List<? extends BsonDocument> items) {
        return Fields.of(verb, collection.name().collection(), field, items, "collectionUUID", collection.uuid());
    }
}
