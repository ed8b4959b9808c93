package cutline.undo.write;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.MetadataNames;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.MajorityCommit;
import cutline.mongo.Rejected;
import cutline.mongo.ServerErrors;
import cutline.restore.ttl.DueDocuments;
import cutline.run.Key;
import cutline.undo.write.DamagedDocument.Obstacle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonMaximumSizeExceededException;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * One try at one batch: read the live documents, merge, write, pass the fence, check the oplog, commit. A client that writes
 * one of them after the read makes it fail, as does an earlier write that the merge should have known. So none is lost.
 *
 * @param shard where it goes straight to, or null for the router
 */
record UndoTransaction(
        LiveCollection collection,
        LiveHistory recent,
        Routes routes,
        @Nullable String shard,
        UndoFence fence,
        UndoFence.Lane lane) {
    /** An update carries the id twice, which the largest documents leave no room for. */
    private static final int LARGEST_UPDATE_BYTES = 1 << 20;

    /** Unauthorized, illegal operation, no such collection, not in a transaction, another UUID, writes blocked. */
    private static final Set<Integer> ABOUT_NO_DOCUMENT = Set.of(13, 20, 26, 263, 361, 371);

    /** While a reshard runs, a shard turns down an update of the coming shard key. It takes a delete and an insert. */
    private static final Set<Integer> CHANGES_SHARD_KEY = Set.of(283, 31025);

    /** The server would not store one of the documents, or not all at once. Nothing was written. */
    static final class DocumentRefused extends RuntimeException {
        /** The message is then Cutline's own, and holds no values. */
        static final int NO_CODE = -1;

        private final int code;

        DocumentRefused(String message, int code) {
            super(message);
            this.code = code;
        }

        int code() {
            return code;
        }
    }

    /** As good as a write conflict: a client wrote, and the next try will know. */
    private static final class Outdated extends MongoException {
        Outdated() {
            super(ErrorCodes.WRITE_CONFLICT, "a client wrote one of the documents meanwhile");
        }
    }

    /** Only a new holder's seal settles whether it committed. */
    static final class CommitUnknown extends MongoException {
        CommitUnknown(MongoException cause) {
            super("the outcome of a commit is not known: " + cause.getMessage(), cause);
        }
    }

    /**
     * Returns the documents that it left for the router, as they are or belong on another shard.
     *
     * @param removeFirst whether all are deleted before any is stored, so that they can swap unique values
     */
    List<DamagedDocument> run(List<DamagedDocument> batch, boolean removeFirst) {
        try {
            return attempt(batch, removeFirst);
        } catch (DocumentRefused refused) {
            if (removeFirst || batch.size() > 1 || !CHANGES_SHARD_KEY.contains(refused.code())) {
                throw refused;
            }
            return attempt(batch, true);
        }
    }

    private List<DamagedDocument> attempt(List<DamagedDocument> batch, boolean removeFirst) {
        Optional<DueDocuments> ttl = collection.ttl();
        recent.freshen(routes, shard);
        List<DamagedDocument> known =
                batch.stream().map(stored -> recent.update(stored, routes)).toList();
        Set<Key> reappeared = reappeared(known);
        return endpoint().server().inSession(session -> {
            Endpoint.startTransaction(session);
            if (shard == null) {
                fence.approach(endpoint(), session, lane);
            }
            ListMultimap<Key, byte[]> live = read(session, batch);
            List<DocumentPlan> plans = new ArrayList<>();
            List<DamagedDocument> here = new ArrayList<>();
            List<DamagedDocument> forRouter = new ArrayList<>();
            for (int i = 0; i < batch.size(); i++) {
                DamagedDocument document = known.get(i);
                DocumentPlan plan = decide(document, live.get(document.key()));
                if (reappeared.contains(document.key()) || needsRouter(plan)) {
                    forRouter.add(batch.get(i));
                } else {
                    here.add(batch.get(i));
                    plans.add(plan);
                }
            }
            if (!plans.isEmpty()) {
                List<DocumentPlan> lasting =
                        ttl.map(due -> DocumentPlan.withoutExpired(plans, due)).orElse(plans);
                write(session, lasting, removeFirst);
                fence.pass(endpoint(), session, lane, lasting);
                requireStillRight(here, plans, live);
                commit(session);
            }
            return forRouter;
        });
    }

    /** By now the documents are locked, so the oplog has every write that comes before the undo's. */
    private void requireStillRight(
            List<DamagedDocument> stored, List<DocumentPlan> plans, ListMultimap<Key, byte[]> live) {
        if (!recent.catchUp(routes, shard, stored)) {
            throw new Outdated();
        }
        for (int i = 0; i < stored.size(); i++) {
            DamagedDocument document = recent.update(stored.get(i), routes);
            DocumentPlan plan = plans.get(i);
            if (!document.equals(plan.document())) {
                DocumentPlan again = decide(document, live.get(document.key()));
                if (!again.hasSameEffect(plan) || needsRouter(again)) {
                    throw new Outdated();
                }
            }
        }
    }

    /** The server keeps an {@code _id} unique only within a shard, and a client may have used it on another since. */
    private Set<Key> reappeared(List<DamagedDocument> batch) {
        if (shard == null || routes.placesById()) {
            return Set.of();
        }
        List<byte[]> deleted = batch.stream()
                .filter(document ->
                        document.obstacle() == null && document.reversal().latest() == null)
                .map(DamagedDocument::id)
                .toList();
        return deleted.isEmpty() ? Set.of() : collection.existing(deleted);
    }

    private ListMultimap<Key, byte[]> read(ClientSession session, List<DamagedDocument> batch) {
        List<byte[]> ids = batch.stream()
                .filter(document -> document.obstacle() == null)
                .map(DamagedDocument::id)
                .toList();
        List<byte[]> found = new ArrayList<>();
        for (List<byte[]> some : lookups(ids)) {
            BsonDocument find =
                    command("find", "filter", Fields.of("_id", Ids.among(some)), "batchSize", Integer.MAX_VALUE);
            RawDocument cursor = send(session, find).require("cursor").document();
            if (cursor.require("id").longValue() != 0) {
                throw new DocumentRefused("it is too large to read in one reply", DocumentRefused.NO_CODE);
            }
            for (Field document : cursor.require("firstBatch").document()) {
                found.add(document.document().copy());
            }
        }
        // Under a collation a read can return another id, which then counts for no document here.
        return Multimaps.index(found, collection::keyOf);
    }

    private RawDocument send(ClientSession session, BsonDocument command) {
        try {
            return RawDocument.of(
                    endpoint().server().run(session, collection.name().db(), command));
        } catch (MongoCommandException e) {
            throw ServerErrors.judge(e, collection.name().db(), command);
        }
    }

    private DocumentPlan decide(DamagedDocument document, List<byte[]> live) {
        if (live.isEmpty() || document.obstacle() != null) {
            return document.decide(null);
        }
        byte[] latest = document.reversal().latest();
        if (latest == null) {
            // Whatever has its id is another document, which is never merged with it.
            DocumentPlan alone = document.decide(null);
            return alone.needsWrite() ? document.stoppedBy(Obstacle.SHARED_ID).decide(null) : alone;
        }
        // Only the log can tell a document whose shard key has changed from another with the same id.
        Optional<byte[]> own = live.stream()
                .filter(each -> routes.haveSameShardKey(latest, each))
                .findAny();
        if (own.isEmpty()) {
            recent.catchUp(routes, null, List.of());
            throw new Outdated();
        }
        DocumentPlan plan = document.decide(own.get());
        // A router's delete by id would take both.
        return live.size() > 1 && plan.needsWrite()
                ? document.stoppedBy(Obstacle.SHARED_ID).decide(null)
                : plan;
    }

    /** A shard does not check that a document which it is given belongs there. */
    private boolean needsRouter(DocumentPlan plan) {
        if (shard == null || routes.placesById() || plan.document().obstacle() != null) {
            return false;
        }
        boolean vanished = plan.live() == null && plan.document().reversal().latest() != null;
        return vanished
                || (plan.wanted() != null && !routes.shardOf(plan.wanted()).equals(shard));
    }

    private void write(ClientSession session, List<DocumentPlan> plans, boolean removeFirst) {
        List<byte[]> outgoing = new ArrayList<>();
        List<BsonDocument> updates = new ArrayList<>();
        List<RawBsonDocument> incoming = new ArrayList<>();
        for (DocumentPlan plan : plans) {
            byte[] live = plan.live();
            byte[] wanted = plan.wanted();
            if (!plan.needsWrite()) {
                continue;
            }
            if (live != null && wanted != null && !removeFirst && canUpdate(live, wanted)) {
                updates.add(update(wanted));
                continue;
            }
            if (live != null) {
                outgoing.add(live);
            }
            if (wanted != null) {
                incoming.add(new RawBsonDocument(wanted));
            }
        }
        List<BsonDocument> deletes = Lists.transform(
                lookups(outgoing), some -> Fields.of("q", Fields.of("_id", Ids.among(some)), "limit", 0));
        store(session, "delete", "deletes", deletes, outgoing.size());
        store(session, "update", "updates", updates, updates.size());
        store(session, "insert", "documents", incoming, incoming.size());
    }

    /** A shard would accept a new shard key, and hide the document from then on. A router would need the old one. */
    private boolean canUpdate(byte[] live, byte[] wanted) {
        return shard != null
                && !collection.isTimeSeries()
                && wanted.length <= LARGEST_UPDATE_BYTES
                && !MetadataNames.areIn(wanted)
                && Arrays.equals(Ids.only(live), Ids.only(wanted))
                && routes.haveSameShardKey(live, wanted);
    }

    /** Unlike a replacement, this keeps every odd name and value, and the server logs only the difference. */
    private static BsonDocument update(byte[] wanted) {
        BsonDocument stage = Fields.of("$replaceWith", Fields.of("$literal", new RawBsonDocument(wanted)));
        return Fields.of("q", new RawBsonDocument(Ids.only(wanted)), "u", List.of(stage));
    }

    private void store(
            ClientSession session, String verb, String field, List<? extends BsonDocument> items, int expected) {
        if (items.isEmpty()) {
            return;
        }
        BsonDocument command = endpoint().bypassing(command(verb, field, items));
        if (!verb.equals("delete")) {
            command.putAll(Fields.of("bypassEmptyTsReplacement", true));
        }
        try {
            if (endpoint().writeIn(session, collection.name().db(), command) != expected) {
                throw new DocumentRefused(
                        "the server would not " + verb + " exactly this document", DocumentRefused.NO_CODE);
            }
        } catch (BsonMaximumSizeExceededException tooLarge) {
            throw new DocumentRefused("it is too large to send", DocumentRefused.NO_CODE);
        } catch (Rejected rejected) {
            throw ABOUT_NO_DOCUMENT.contains(rejected.code())
                    ? rejected
                    : new DocumentRefused(String.valueOf(rejected.getMessage()), rejected.code());
        }
    }

    private void commit(ClientSession session) {
        try {
            MajorityCommit.commit(endpoint(), session);
        } catch (MongoException e) {
            throw e.hasErrorLabel(MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL) ? e : new CommitUnknown(e);
        }
    }

    private List<List<byte[]>> lookups(List<byte[]> documents) {
        return Lists.partition(documents, collection.isClustered() ? 1 : Math.max(1, documents.size()));
    }

    private BsonDocument command(String verb, Object... namesAndValues) {
        BsonDocument command = collection.command(verb, namesAndValues);
        if (shard != null) {
            command.putAll(routes.versionFor(shard));
        }
        return command;
    }

    private Endpoint endpoint() {
        return shard == null ? collection.router() : collection.shard(shard);
    }
}
