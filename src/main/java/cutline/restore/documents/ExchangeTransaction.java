package cutline.restore.documents;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.MajorityCommit;
import cutline.mongo.Rejected;
import cutline.mongo.ServerErrors;
import cutline.mongo.ShardVersion;
import cutline.past.ChunkTable;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.UndoPoint;
import cutline.restore.route.Ticket;
import cutline.restore.schema.InsertOptions;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/**
 * The transaction that carries out an {@link Exchange}, if the live documents are still those that it saw. It deletes and
 * inserts, as an update could neither change the shard key nor keep every odd field name.
 *
 * @param scope what to name in order to undo it
 * @param undoIds {@link Exchange#undo}, sealed
 */
record ExchangeTransaction(
        Hosts hosts,
        Scope scope,
        Planned collection,
        BsonDocument liveOptions,
        Ticket ticket,
        Exchange due,
        List<BsonDocument> undoIds) {

    enum Outcome {
        COMMITTED,
        /** Another write or a migration came first, or an orphan was in the way. The same exchange may pass next time. */
        CONFLICT,
        /** A document with one of the ids has come, gone, or changed its shard key. */
        OUTDATED
    }

    Outcome attempt() {
        Endpoint router = hosts.router();
        return router.server().inSession(session -> {
            Endpoint.startTransaction(session);
            Outcome outcome = write(router, session);
            if (outcome == Outcome.COMMITTED) {
                recordUndoPoint(router, session);
                MajorityCommit.commit(router, session);
            } else {
                session.abortTransaction();
            }
            return outcome;
        });
    }

    /**
     * The first group that a transaction reaches coordinates it, and that must be the leading one. But within a group the
     * deletes come first: any write to a document between that group's first statement and its delete is a conflict.
     */
    private Outcome write(Endpoint router, ClientSession session) {
        try {
            if (hosts.isSharded() && !ticket.use(router, session)) {
                return Outcome.CONFLICT;
            }
            if (!delete(router, session) || !due.leaves(id -> find(router, session, id))) {
                return Outcome.OUTDATED;
            }
            if (!due.incoming().stream().allMatch(document -> insert(router, session, document))) {
                return Outcome.CONFLICT;
            }
            return hosts.isSharded() || ticket.use(router, session) ? Outcome.COMMITTED : Outcome.CONFLICT;
        } catch (MongoException e) {
            if (!isConflict(e)) {
                throw e;
            }
            return Outcome.CONFLICT;
        }
    }

    private static boolean isConflict(MongoException e) {
        return e.getCode() == ErrorCodes.WRITE_CONFLICT
                || e.getCode() == ErrorCodes.SNAPSHOT_UNAVAILABLE
                || ServerErrors.isStaleRouting(e);
    }

    /** The documents are locked by now, so the session's time is after every other write to them, and before the commit. */
    private void recordUndoPoint(Endpoint router, ClientSession session) {
        ClusterTime time = ClusterTime.of(session.getClusterTime().getTimestamp("clusterTime"));
        ticket.stamp(router, session, time);
        new UndoPoint(time, scope, undoIds).save(hosts.control());
    }

    private boolean delete(Endpoint router, ClientSession session) {
        List<BsonDocument> deletes = Lists.transform(due.outgoing(), filter -> Fields.of("q", filter, "limit", 0));
        return deletes.isEmpty()
                || router.writeIn(session, name().db(), Fields.of("delete", name().collection(), "deletes", deletes))
                        == deletes.size();
    }

    /** Unlike a plain read, this waits for a transaction that is prepared. */
    private List<BsonDocument> find(Endpoint router, ClientSession session, BsonValue id) {
        return router.firstBatchIn(session, name().db(), due.findKeysOf(id));
    }

    /** False if it has had to delete orphans, which ends the transaction. */
    private boolean insert(Endpoint router, ClientSession session, RawBsonDocument document) {
        BsonDocument insert = Fields.of("insert", name().collection(), "documents", List.of(document));
        insert.putAll(InsertOptions.asTheyWere(liveOptions, collection.source().isTimeSeries()));
        try {
            router.writeIn(session, name().db(), insert);
            return true;
        } catch (Rejected rejected) {
            if (hosts.isSharded() && rejected.code() == ErrorCodes.DUPLICATE_KEY && ServerErrors.isOfId(rejected)) {
                if (deleteOrphans()) {
                    return false;
                }
                DocumentKey key = DocumentKey.of(document, List.of());
                throw new Refused(
                        "the shard that would take the document of " + key.option() + " holds another with that _id;"
                                + " if no client sees that, a migration is copying it or has left it, so restore again once that"
                                + " has ended");
            }
            throw rejected;
        }
    }

    /** Those of all the incoming documents, as each try costs a round trip for every one. False if none went. */
    private boolean deleteOrphans() {
        boolean any = false;
        for (BsonDocument tracked : hosts.config("collections", Fields.of("_id", name()))) {
            UUID uuid = tracked.getBinary("uuid").asUuid();
            ShardKey key = ShardKey.of(tracked.getDocument("key"));
            ChunkTable chunks = hosts.chunks(uuid)
                    .orElseThrow(() -> new MongoException("the ranges of " + name() + " changed as they were read"));
            for (RawBsonDocument incoming : due.incoming()) {
                byte[] document = RawDocument.of(incoming).copy();
                String owner = chunks.shardOf(key.ofDocument(document));
                BsonDocument version = ShardVersion.of(tracked, hosts.chunkVersion(uuid, owner));
                any |= new OrphanDeletion(tracked).attempt(hosts.shard(owner), version, document);
            }
        }
        return any;
    }

    private Name name() {
        return collection.name();
    }
}
