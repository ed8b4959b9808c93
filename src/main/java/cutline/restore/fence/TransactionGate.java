package cutline.restore.fence;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.MongoOperationTimeoutException;
import com.mongodb.client.ClientSession;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a group's open transactions end, and no new one begin. For each database, a {@code dbHash} of nothing waits for a
 * shared lock behind a transaction of ours, and writers queue behind that. Commits do not, as they have their locks.
 *
 * <p>It changes nothing that would have to be put back: if this process dies, the server ends the transaction.
 */
final class TransactionGate implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionGate.class);
    private static final String NO_COLLECTION = "cutline.turnstile";

    /** Each takes a connection. Transactions in further databases can only cost the block another try. */
    private static final int MOST_DATABASES = 64;

    private final Endpoint group;
    private final Duration limit;
    private final ClientSession session;
    private final BsonDocument sessionId;
    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();
    private volatile boolean locked;

    private TransactionGate(Endpoint group, Duration limit) {
        this.limit = limit;
        this.group = group;
        this.session = group.server().client().startSession();
        this.sessionId = session.getServerSession().getIdentifier();
    }

    /** Returns at once, as its own commands may be queued behind the write block. It opens by itself after {@code limit}. */
    static TransactionGate lock(Endpoint group, Endpoint router, Duration limit) {
        TransactionGate gate = new TransactionGate(group, limit);
        Thread holder = Thread.startVirtualThread(gate::hold);
        Thread.startVirtualThread(() -> gate.release(holder, router));
        return gate;
    }

    boolean isLocked() {
        return locked;
    }

    boolean hasOpened() {
        return opened.isDone();
    }

    @Override
    public void close() {
        opened.complete(true);
    }

    private void hold() {
        try {
            List<String> databases =
                    Hosts.userDatabases(group).stream().limit(MOST_DATABASES).toList();
            Endpoint.startTransaction(session);
            databases.forEach(db -> group.server().run(session, db, Fields.of("find", NO_COLLECTION)));
            databases.forEach(db -> Thread.startVirtualThread(() -> queue(db)));
            locked = true;
        } catch (RuntimeException e) {
            LOG.debug("could not lock the gate", e);
            close();
        }
    }

    /**
     * By ending the session: an {@code abortTransaction} would queue behind the write block. It goes both ways, as on 7.0 a
     * direct command can queue there too, and a router waits for a frozen member.
     */
    private void release(Thread holder, Endpoint router) {
        opened.completeOnTimeout(true, limit.toMillis(), TimeUnit.MILLISECONDS).join();
        try (session) {
            Thread direct = Thread.startVirtualThread(() -> endSession(group));
            endSession(router);
            Uninterruptibles.joinUninterruptibly(direct);
            Uninterruptibles.joinUninterruptibly(holder);
        }
    }

    private void endSession(Endpoint through) {
        try {
            through.server().run(Server.ADMIN, Fields.of("killSessions", List.of(sessionId)));
        } catch (RuntimeException e) {
            LOG.debug("left a transaction for the server to end", e);
        }
    }

    /** Without a limit it would go on waiting, and holding writers back, for as long as a client's transaction is open. */
    private void queue(String db) {
        try {
            group.server().run(db, Fields.of("dbHash", 1, "collections", List.of(NO_COLLECTION)), limit);
        } catch (MongoOperationTimeoutException e) {
            LOG.debug("the gate of {} has run out", db, e);
        } catch (MongoException e) {
            LOG.warn("could not hold back the transactions of {}: {}", db, e.getMessage());
        }
    }
}
