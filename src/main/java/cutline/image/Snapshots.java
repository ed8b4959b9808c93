package cutline.image;

import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.mongo.ErrorCodes;
import cutline.mongo.OpenTransactions;
import cutline.mongo.RawCursor;
import cutline.mongo.ReplyBuffer;
import cutline.mongo.Server;
import cutline.mongo.SnapshotHistory;
import cutline.oplog.Namespaces;
import cutline.oplog.PreparedTransaction;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** Majority-committed reads of one member, none earlier than a floor. It remembers the latest time that any used. */
final class Snapshots {
    /** A read that is held up fails this soon, so that the holder can tell a waiting member from a dead one. */
    private static final BsonInt32 MAX_TIME_MS = new BsonInt32(3000);

    private static final BsonInt32 CATALOG_MAX_TIME_MS = new BsonInt32(20_000);
    private static final BsonArray LIST_CATALOG = BsonArray.parse("[{$listCatalog: {}}]");
    private static final String AT_CLUSTER_TIME = "atClusterTime";

    private static final Duration SETTLED_TIME_LASTS = Duration.ofMillis(500);
    private static final Duration WAIT_FOR_DECISION = Duration.ofMillis(50);

    private final Server server;
    private final Clock clock;
    private final ClusterTime floor;
    private final StuckTransactions stuck;
    private final AtomicReference<ClusterTime> newest;
    private @Nullable Set<UUID> lastListed;
    private @Nullable ClusterTime settled;
    private volatile boolean readsPastPrepared;
    private Duration settledAt = Duration.ZERO;

    private boolean staysAtFloor;

    /** @param staysAtFloor whether to read at the floor itself, for as long as the member can */
    Snapshots(Server server, ClusterTime floor, boolean staysAtFloor, StuckTransactions stuck, Clock clock) {
        this.staysAtFloor = staysAtFloor;
        this.stuck = stuck;
        this.clock = clock;
        this.server = server;
        this.floor = floor;
        this.newest = new AtomicReference<>(floor);
    }

    Server server() {
        return server;
    }

    StuckTransactions stuck() {
        return stuck;
    }

    /** Notes a read that was made elsewhere. */
    void readAt(ClusterTime time) {
        newest.accumulateAndGet(time, ClusterTime::max);
    }

    ClusterTime newest() {
        return newest.get();
    }

    /** The member's majority point. */
    ClusterTime now() {
        BsonDocument find = new BsonDocument("find", new BsonString("system.version"))
                .append("limit", new BsonInt32(1))
                .append("projection", new BsonDocument("_id", new BsonInt32(1)));
        try (RawCursor cursor = server.open(Server.ADMIN, bounded(find, "snapshot"))) {
            return timeOf(cursor);
        }
    }

    /**
     * A recent majority point at which no transaction is prepared and undecided. Every document is read at such a time,
     * because the server makes only a cursor's first batch wait for a decision: a {@code getMore} returns the old
     * document, which would then hide the transaction's change from the fold. It also keeps one lagging shard's
     * transactions from holding up the copies of the others. {@link StuckTransactions} deals with those that are
     * decided and stay prepared.
     */
    synchronized ClusterTime settled() {
        staysAtFloor = staysAtFloor && canReadAtFloor();
        if (staysAtFloor) {
            return floor;
        }
        if (settled == null || clock.since(settledAt).compareTo(SETTLED_TIME_LASTS) > 0) {
            ClusterTime majorityPoint = now();
            List<PreparedTransaction> prepared = OpenTransactions.prepared(server);
            List<PreparedTransaction> undecided = stuck.pass(prepared, majorityPoint);
            readsPastPrepared |= undecided.size() < prepared.size();
            ClusterTime time = undecided.stream()
                    .map(transaction -> transaction.prepared().previous())
                    .reduce(majorityPoint, ClusterTime::min);
            if (time.isBefore(floor)) {
                clock.sleep(WAIT_FOR_DECISION);
                throw new MongoException(ErrorCodes.TIME_LIMIT, "a prepared transaction is undecided");
            }
            settled = time;
            settledAt = clock.uptime();
        }
        return settled;
    }

    private boolean canReadAtFloor() {
        return SnapshotHistory.reaches(server, floor)
                && OpenTransactions.prepared(server).stream()
                        .allMatch(transaction -> transaction.prepared().isAfter(floor));
    }

    /** Opens {@code query} on the collection, under whatever name it has now. Ask {@link #timeOf} before using it. */
    RawCursor open(CollectionToCopy source, BsonDocument query, ReplyBuffer replies) {
        BsonDocument find = atSnapshot(find(source, query));
        if (!readsPastPrepared) {
            return server.open(source.db(), find, replies);
        }
        // The first batch would wait for the transaction, so it is left empty.
        BsonValue batchSize = find.put("batchSize", new BsonInt32(0));
        RawCursor cursor = server.open(source.db(), find, replies);
        try {
            if (cursor.hasMore()) {
                cursor.advance(batchSize == null ? new BsonDocument() : new BsonDocument("batchSize", batchSize));
            }
            return cursor;
        } catch (RuntimeException e) {
            cursor.close();
            throw e;
        }
    }

    /** The same, but each document may come from any majority point during the call. */
    RawCursor openUntimed(CollectionToCopy source, BsonDocument query) {
        return server.open(source.db(), bounded(find(source, query), "majority"));
    }

    /** The time of a cursor that has just been opened. */
    ClusterTime timeOf(RawCursor cursor) {
        if (!cursor.reply().containsKey(AT_CLUSTER_TIME)) {
            // This is how the server answers for a collection that it did not find: no error and no documents.
            throw new MongoException(ErrorCodes.NAMESPACE_NOT_FOUND, "a snapshot read found no collection");
        }
        ClusterTime time = ClusterTime.of(cursor.reply().getTimestamp(AT_CLUSTER_TIME));
        if (time.isBefore(floor)) {
            throw new IllegalStateException("the member read at " + time + ", before " + floor);
        }
        readAt(time);
        return time;
    }

    /** Visits every backed-up collection, with the time at which the catalog was read. Returns that time. */
    ClusterTime listCatalog(CatalogVisitor visitor) {
        BsonDocument aggregate =
                Server.command("aggregate").append("pipeline", LIST_CATALOG).append("cursor", new BsonDocument());
        try (RawCursor cursor =
                server.open(Server.ADMIN, atSnapshot(aggregate).append("maxTimeMS", CATALOG_MAX_TIME_MS))) {
            ClusterTime time = timeOf(cursor);
            cursor.forEach(bytes -> visit(new RawBsonDocument(bytes), entry -> visitor.accept(entry, time)));
            return time;
        }
    }

    /**
     * Whether a majority has dropped the collection, at or before {@link #newest}. A read may also miss a collection
     * that is being renamed, or whose drop will be rolled back.
     */
    synchronized boolean isDropped(CollectionToCopy source) {
        // The catalog of that time would always list it.
        staysAtFloor = false;
        if (lastListed == null || lastListed.contains(source.uuid())) {
            Set<UUID> listed = new HashSet<>();
            listCatalog((entry, _) -> listed.add(entry.uuid()));
            lastListed = listed;
        }
        return !lastListed.contains(source.uuid());
    }

    private static void visit(BsonDocument listed, Consumer<CatalogEntry> visitor) {
        if (CatalogEntry.isCollection(listed)
                && Namespaces.isBackedUp(
                        listed.getString("db").getValue(),
                        listed.getString("name").getValue())) {
            visitor.accept(CatalogEntry.fromListCatalog(listed));
        }
    }

    private static BsonDocument find(CollectionToCopy source, BsonDocument query) {
        BsonDocument find = new BsonDocument("find", new BsonBinary(source.uuid()));
        find.putAll(query);
        return find;
    }

    private BsonDocument atSnapshot(BsonDocument command) {
        return command.append("maxTimeMS", MAX_TIME_MS).append("readConcern", Server.snapshotAt(settled()));
    }

    private BsonDocument bounded(BsonDocument command, String level) {
        return command.append("maxTimeMS", MAX_TIME_MS)
                .append(
                        "readConcern",
                        new BsonDocument("level", new BsonString(level)).append("afterClusterTime", floor.bson()));
    }

    interface CatalogVisitor {
        void accept(CatalogEntry entry, ClusterTime time);
    }
}
