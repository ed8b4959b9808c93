package cutline.restore.documents;

import com.google.common.collect.Lists;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.control.Sealing;
import cutline.mongo.Endpoint;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.preflight.Preflight;
import cutline.restore.protocol.Route;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.MongoTarget;
import cutline.restore.route.RestoreContext;
import cutline.restore.route.Ticket;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.ttl.DueDocuments;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a few documents in one transaction, so the cluster is never in a mixed state. The transaction also uses up
 * a ticket, so however many leaders try it, it commits at most once, and never after the restore has failed.
 */
public final class DocumentsRoute implements Route {
    /** For conflicting writes. It outlasts an abandoned transaction, such as a frozen leader's. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(5);

    /** A conflict that lasts so long may be with an earlier leader. */
    private static final Duration LONG_CONFLICT = Duration.ofSeconds(1);

    private final RestoreContext job;
    private final Planned collection;
    private final Ticket ticket;
    private @Nullable Exchange exchange;

    public DocumentsRoute(RestoreContext job) {
        this.job = job;
        this.ticket = new Ticket(job.hosts(), job.operation());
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
                throw new Refused("the document of " + key.option()
                        + " was stored with its _id out of first place, which --id" + " cannot put back; restore "
                        + source.namespace() + " without --id, or a copy with --as");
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
                throw new Refused("the document of " + key.option() + " is past its TTL, and " + collection.name()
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
        // The command may not know the target's erasures, or those that were made while it asked for consent.
        ErasedDocuments erased = ErasedDocuments.of(job.desired().collections().stream()
                .flatMap(collection -> job.desired().past().leftOutOf(collection.source()).stream())
                .toList());
        job.request().ids().forEach(key -> requireNotErased(key, erased));
        new Preflight(job).beforeDocuments(dispatcher);
        ticket.issue();
    }

    /** {@code key} has a {@link DocumentKey}'s fields, and is returned. */
    public static BsonDocument requireNotErased(BsonDocument key, ErasedDocuments erased) {
        if (erased.containsId(new DocumentKey(key).id())) {
            throw new Refused("the document of " + new DocumentKey(key).option()
                    + " was erased, as 'cutline forget' has recorded");
        }
        return key;
    }

    @Override
    public List<Swap> plan(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        exchange = planExchange(blockedAt);
        job.requireTimeOffered();
        return List.of(Swap.keep(collection.name(), liveUuid(job.hosts(), collection.name())));
    }

    @Override
    public void change(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        Clock clock = job.context().clock();
        Duration start = clock.uptime();
        Sealing sealing = job.hosts().sealing();
        IdentityHashMap<BsonDocument, BsonDocument> sealed = new IdentityHashMap<>();
        BsonDocument liveOptions =
                LiveCatalog.options(job.hosts().router(), collection.name()).orElseGet(BsonDocument::new);
        boolean endedEarlier = false;
        while (ticket.isOpen()) {
            if (clock.since(start).compareTo(PATIENCE) > 0) {
                throw new Failure("writes or migrations have kept the documents busy for " + Units.span(PATIENCE)
                        + "; pause them, or name fewer documents at a time");
            }
            Exchange due = exchange == null ? planExchange(job.target().now()) : exchange;
            List<BsonDocument> undoIds = due.undo().stream()
                    .map(id -> sealed.computeIfAbsent(id, sealing::seal))
                    .toList();
            ExchangeTransaction.Outcome outcome = job.heldLease()
                    .waiting(
                            new ExchangeTransaction(
                                            job.hosts(),
                                            job.request().scope(),
                                            collection,
                                            liveOptions,
                                            ticket,
                                            due,
                                            undoIds)::attempt);
            if (outcome == ExchangeTransaction.Outcome.COMMITTED) {
                return;
            }
            exchange = outcome == ExchangeTransaction.Outcome.OUTDATED ? null : due;
            job.heldLease().pause(BETWEEN_TRIES);
            if (!endedEarlier && clock.since(start).compareTo(LONG_CONFLICT) > 0) {
                ticket.endTransactions();
                endedEarlier = true;
            }
        }
        // If the ticket was used, the leader makes a success of this.
        throw new Failure("an earlier leader could not put the documents back");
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

    private Exchange planExchange(ClusterTime now) {
        return new Exchange(
                job.hosts(),
                job.desired().past(),
                collection.source(),
                job.request().ids(),
                () -> job.history().awaitLogged(job.operation(), now, job.heldLease()));
    }

    private static UUID liveUuid(Hosts hosts, Name name) {
        UUID uuid = new MongoTarget(hosts).collections(name.db()::equals).get(name);
        if (uuid == null) {
            throw new Refused(name + " no longer exists; restore all of it, without --id");
        }
        return uuid;
    }
}
