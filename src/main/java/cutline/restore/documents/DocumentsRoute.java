package cutline.restore.documents;

import com.google.common.collect.Lists;
import com.mongodb.client.ClientSession;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.protocol.Route;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TargetArchive;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.protocol.UndoPoint;
import cutline.restore.route.ErasedDeletion;
import cutline.restore.route.MongoTarget;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.InsertOptions;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.ttl.DueDocuments;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a few documents in one transaction, so the cluster is never in a mixed state. The transaction also uses up
 * a ticket, so however many leaders try it, it commits at most once, and never after the restore has failed.
 */
public final class DocumentsRoute implements Route {
    private static final String TICKETS = "cutline.tickets";
    private static final String OPEN = "open";
    private static final String USED = "used";

    private final RestoreContext job;
    private final Planned collection;
    private @Nullable Exchange exchange;

    public DocumentsRoute(RestoreContext job) {
        this.job = job;
        this.collection = job.desired().collections().getFirst();
    }

    public static void check(Request request, DesiredState desired, Hosts hosts) {
        String name = request.scope().toString();
        if (desired.collections().size() != 1
                || desired.collections().getFirst().source().isCapped()
                || desired.collections().getFirst().source().isTimeSeries()) {
            throw new Refused(name + " is a view, a capped collection or a time series, whose documents cannot be put"
                    + " back one by one; restore all of it");
        }
        Planned collection = desired.collections().getFirst();
        requireIdsFirst(request, desired);
        requireNoneDue(request, desired, hosts, liveUuid(hosts, collection.name()));
    }

    /** An insert would move the {@code _id}, and a transaction through a router cannot use {@code applyOps}. */
    private static void requireIdsFirst(Request request, DesiredState desired) {
        CollectionAt source = desired.collections().getFirst().source();
        for (DocumentKey key : Lists.transform(request.ids(), DocumentKey::new)) {
            if (Exchange.stored(desired.past(), source, key)
                    .filter(document -> !Ids.isFirst(RawDocument.of(document).copy()))
                    .isPresent()) {
                throw new Refused("the document " + key + " was stored with its _id out of first place, which --id"
                        + " cannot put back; restore " + source.namespace() + " without --id, or a copy with --as");
            }
        }
    }

    /** The server would delete such a document again within a minute. The rules that count are those of today. */
    private static void requireNoneDue(Request request, DesiredState desired, Hosts hosts, UUID uuid) {
        Planned collection = desired.collections().getFirst();
        Endpoint router = hosts.router();
        DueDocuments due = new DueDocuments(
                router,
                LiveCatalog.options(router, collection.name(), uuid).orElseGet(BsonDocument::new),
                new Indexes(router, collection.name(), uuid).list());
        if (!due.canBeAny()) {
            return;
        }
        for (DocumentKey key : Lists.transform(request.ids(), DocumentKey::new)) {
            if (Exchange.stored(desired.past(), collection.source(), key)
                    .filter(document ->
                            due.count(List.of(RawDocument.of(document).copy())) > 0)
                    .isPresent()) {
                throw new Refused("the document " + key + " is past its TTL, and " + collection.name()
                        + " would delete it again at once; read it with 'cutline get', restore a copy with --as in"
                        + " place of --id, or lengthen the TTL first");
            }
        }
    }

    /** Whether {@code key} stood for a document. It is refused, with the keys to choose from, if it stood for several. */
    public static boolean existed(ClusterAt past, CollectionAt collection, DocumentKey key) {
        return Exchange.stored(past, collection, key).isPresent();
    }

    @Override
    public boolean blocksWrites() {
        return false;
    }

    @Override
    public void prepare(TaskDispatcher dispatcher) {
        BsonDocument ticket = Fields.of("_id", job.operation(), "state", OPEN);
        Rejected.unless(
                () -> job.hosts()
                        .leading()
                        .configure(Server.ADMIN, Fields.of("insert", TICKETS, "documents", List.of(ticket))),
                ErrorCodes.DUPLICATE_KEY);
    }

    /** The command knows only the list of the store that it reads, and as it was before it asked for consent. */
    @Override
    public void refuseErased(TargetArchive own) {
        ErasedDocuments erased = ErasedDocuments.of(new ErasedDeletion(job)
                .planned(() -> own).stream()
                        .flatMap(each -> each.ids().stream())
                        .toList());
        job.request().ids().forEach(key -> requireNotErased(key, erased));
    }

    /** {@code key} has a {@link DocumentKey}'s fields, and is returned. */
    public static BsonDocument requireNotErased(BsonDocument key, ErasedDocuments erased) {
        if (erased.containsId(new DocumentKey(key).id())) {
            throw new Refused("the document " + new DocumentKey(key) + " was erased, as 'cutline forget' has recorded");
        }
        return key;
    }

    @Override
    public List<Swap> plan(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        new UndoPoint(blockedAt, job.request().scope(), exchange(blockedAt).undo())
                .save(job.context().control());
        return List.of(Swap.keep(collection.name(), liveUuid(job.hosts(), collection.name())));
    }

    @Override
    public void change(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        Endpoint router = job.hosts().router();
        try {
            Exchange due = exchange(blockedAt);
            job.heldLease().waiting(() -> router.server().inSession(session -> replace(router, session, due)));
        } catch (Failure failure) {
            if (!wasTicketUsed()) {
                throw failure;
            }
        }
    }

    @Override
    public void finish(TaskDispatcher dispatcher, ClusterTime blockedAt) {}

    @Override
    public List<String> remarks() {
        return List.of();
    }

    @Override
    public void work(TaskRun taskRun) {
        throw new IllegalStateException("this route gives out no task");
    }

    private Exchange exchange(ClusterTime now) {
        if (exchange == null) {
            exchange = new Exchange(
                    job.hosts(),
                    job.desired().past(),
                    collection.source(),
                    job.request().ids(),
                    () -> job.history().awaitLogged(job.operation(), now, job.heldLease()));
        }
        return exchange;
    }

    /** A delete and an insert, as a replacement could neither change the shard key nor keep every odd field name. */
    private boolean replace(Endpoint router, ClientSession session, Exchange due) {
        Name name = collection.name();
        Endpoint.startTransaction(session);
        if (router.writeIn(session, Server.ADMIN, takeTicket(USED)) == 0) {
            session.abortTransaction();
            throw new Failure("an earlier leader could not put the documents back");
        }
        for (DocumentKey key : due.outgoing()) {
            List<BsonDocument> one = List.of(Fields.of("q", key.filter(), "limit", 0));
            if (router.writeIn(session, name.db(), Fields.of("delete", name.collection(), "deletes", one)) != 1) {
                session.abortTransaction();
                throw new Failure("a client has just deleted one of the documents, or changed its shard key");
            }
        }
        for (RawBsonDocument document : due.incoming()) {
            BsonDocument insert = Fields.of("insert", name.collection(), "documents", List.of(document));
            insert.putAll(InsertOptions.asTheyWere(collection.source()));
            router.writeIn(session, name.db(), insert);
        }
        session.commitTransaction();
        return true;
    }

    /** Voids the ticket unless it was. The write waits for a majority, so the answer cannot be rolled back. */
    private boolean wasTicketUsed() {
        Endpoint leading = job.hosts().leading();
        leading.configure(Server.ADMIN, takeTicket("void"));
        return !leading.find(Server.ADMIN, TICKETS, Fields.of("_id", job.operation(), "state", USED))
                .isEmpty();
    }

    private BsonDocument takeTicket(String state) {
        BsonDocument update = Fields.of(
                "q",
                Fields.of("_id", job.operation(), "state", OPEN),
                "u",
                Fields.of("$set", Fields.of("state", state)));
        return Fields.of("update", TICKETS, "updates", List.of(update));
    }

    private static UUID liveUuid(Hosts hosts, Name name) {
        UUID uuid = new MongoTarget(hosts).collections(name.db()::equals).get(name);
        if (uuid == null) {
            throw new Refused(name + " no longer exists; restore all of it, without --id");
        }
        return uuid;
    }
}
