package cutline.mongo;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoCommandException;
import com.mongodb.ReadConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.base.Lossless;
import cutline.work.Cause;
import cutline.work.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.codecs.configuration.CodecRegistries;
import org.bson.conversions.Bson;

/**
 * One member, one group's primary, or a router. Commands go out as given and are not retried; replies come back raw.
 * A reply must start within {@link Connector#REPLY_TIMEOUT} unless the call names its own limit.
 */
public final class Server {
    public static final String ADMIN = "admin";
    public static final String CONFIG = "config";
    private static final BsonDocument LOCAL = new BsonDocument("level", new BsonString("local"));
    private static final BsonInt32 NO_TIME_LIMIT = new BsonInt32(0);
    private static final ClientSessionOptions SESSION =
            ClientSessionOptions.builder().causallyConsistent(false).build();

    private final RenewedClient client;
    private final Gossip gossip;
    private final ViewlessSeries viewlessSeries = new ViewlessSeries(this);

    Server(RenewedClient client, Gossip gossip) {
        this.client = client;
        this.gossip = gossip;
    }

    /** {@code {name: 1}}, to which more fields can be appended. */
    public static BsonDocument command(String name) {
        return new BsonDocument(name, new BsonInt32(1));
    }

    /** The read concern of a snapshot read at {@code time}. */
    public static BsonDocument snapshotAt(ClusterTime time) {
        return new BsonDocument("level", new BsonString("snapshot")).append("atClusterTime", time.bson());
    }

    /** {@code dbStats} is a reply of that command. */
    public static long freeDiskBytes(BsonDocument dbStats) {
        return dbStats.getNumber("fsTotalSize").longValue()
                - dbStats.getNumber("fsUsedSize").longValue();
    }

    public RawBsonDocument run(String database, BsonDocument command) {
        return inSession(session -> run(session, database, command));
    }

    /** The limit may be shorter or longer than the usual one. The driver also sends it as {@code maxTimeMS}. */
    public RawBsonDocument run(String database, BsonDocument command, Duration limit) {
        MongoDatabase timed = client().getDatabase(database).withTimeout(limit.toMillis(), TimeUnit.MILLISECONDS);
        return inSession(session -> send(session, timed, viewlessSeries.askingForBuckets(timed, command)));
    }

    /** What a {@code find} or similar command returns in its first reply. */
    public List<BsonDocument> firstBatch(String database, BsonDocument command, Duration limit) {
        return run(database, command, limit).getDocument("cursor").getArray("firstBatch").stream()
                .map(BsonValue::asDocument)
                .toList();
    }

    /** Opens the cursor of a {@code find}, {@code aggregate} or similar command. It reads at {@code local} unless it says otherwise. */
    public RawCursor open(String database, BsonDocument command) {
        return open(client().getDatabase(database), command);
    }

    /** The same, but a reply is valid only until {@code replies} receives the next. */
    public RawCursor open(String database, BsonDocument command, ReplyBuffer replies) {
        return open(client().getDatabase(database).withCodecRegistry(replies.codecs()), command);
    }

    private RawCursor open(MongoDatabase database, BsonDocument command) {
        ClientSession session = startSession();
        try {
            return new RawCursor(this, session, database, run(session, database, withoutClusterDefaults(command)));
        } catch (RuntimeException e) {
            session.close();
            throw e;
        }
    }

    /** An operator's default read concern would hide recent writes, and a default time limit would end long scans. */
    private static BsonDocument withoutClusterDefaults(BsonDocument command) {
        BsonDocument explicit = new BsonDocument();
        explicit.putAll(command);
        explicit.putIfAbsent("readConcern", LOCAL);
        explicit.putIfAbsent("maxTimeMS", NO_TIME_LIMIT);
        return explicit;
    }

    /** All matches of a small query, read at majority. */
    public List<BsonDocument> find(String database, String collection, Bson filter) {
        return inSession(session -> collection(database, collection)
                .withReadConcern(ReadConcern.MAJORITY)
                .find(session, filter)
                .into(new ArrayList<>()));
    }

    /** For the driver's own API. What it reads is decoded by {@link Lossless}. */
    MongoCollection<BsonDocument> collection(String database, String name) {
        MongoCollection<BsonDocument> collection =
                client().getDatabase(database).getCollection(name, BsonDocument.class);
        return collection.withCodecRegistry(CodecRegistries.fromRegistries(
                CodecRegistries.fromCodecs(Lossless.DOCUMENTS), collection.getCodecRegistry()));
    }

    /** For the driver's own API. The session passes cluster times on to this process's other connections. */
    public <T> T inSession(Function<ClientSession, T> work) {
        try (Work.Scope _ = Work.awaiting(Cause.SERVER);
                ClientSession session = startSession()) {
            T result = work.apply(session);
            gossip.learn(session);
            return result;
        }
    }

    public ViewlessSeries viewlessSeries() {
        return viewlessSeries;
    }

    /** Ask for it at each use, as it may be replaced. */
    public MongoClient client() {
        return client.get();
    }

    void close() {
        client.close();
    }

    public RawBsonDocument run(ClientSession session, String database, BsonDocument command) {
        return run(session, client().getDatabase(database), command);
    }

    RawBsonDocument run(ClientSession session, MongoDatabase database, BsonDocument command) {
        RawBsonDocument reply = send(session, database, viewlessSeries.askingForBuckets(database, command));
        gossip.learn(session);
        return reply;
    }

    static RawBsonDocument send(ClientSession session, MongoDatabase database, BsonDocument command) {
        try (Work.Scope _ = Work.awaiting(Cause.SERVER)) {
            return database.runCommand(session, Lossless.forDriver(command), RawBsonDocument.class);
        } catch (MongoCommandException e) {
            throw ServerErrors.withoutValues(e, command);
        }
    }

    private ClientSession startSession() {
        ClientSession session = client().startSession(SESSION);
        gossip.tell(session);
        return session;
    }
}
