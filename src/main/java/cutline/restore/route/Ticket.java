package cutline.restore.route;

import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.Sessions;
import cutline.oplog.Namespaces;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/** A row that a transaction uses up. However many leaders try that transaction, it commits at most once, and the row says if it has. */
public record Ticket(Hosts hosts, String operation) {
    private static final String TABLE = Namespaces.TICKETS;
    private static final String OPEN = "open";
    private static final String USED = "used";
    private static final String UNDO_AT = "undoAt";

    public void issue() {
        BsonDocument insert = Fields.of("insert", TABLE, "documents", List.of(in(OPEN)));
        Rejected.unless(() -> hosts.leading().configure(Server.ADMIN, insert), ErrorCodes.DUPLICATE_KEY);
    }

    /** False if it was used or closed before. */
    public boolean use(Endpoint router, ClientSession transaction) {
        return router.writeIn(transaction, Server.ADMIN, turnInto(USED)) == 1;
    }

    /** Records the time for undoing, which then commits with the transaction. */
    public void stamp(Endpoint router, ClientSession transaction, ClusterTime undoAt) {
        router.writeIn(transaction, Server.ADMIN, set(USED, Fields.of(UNDO_AT, undoAt.bson())));
    }

    public boolean isOpen() {
        return !find(OPEN).isEmpty();
    }

    /** A frozen leader's transaction keeps this row and its documents locked, until the server ends it a minute later. */
    public void endTransactions() {
        endTransactionsIn(() -> List.of(hosts.leadingPrimary()));
        endTransactionsIn(hosts::dataGroups);
    }

    private static void endTransactionsIn(Supplier<List<Endpoint>> groups) {
        try {
            Parallel.forEach(
                    Hosts.GROUPS_AT_ONCE,
                    groups.get(),
                    group -> Sessions.abortTransactions(group, Fields.of("appName", "cutline")));
        } catch (MongoException | Failure unreachable) {
            // The documents may all be on other shards.
        }
    }

    /**
     * Voids it unless it was used, and gives the time for undoing if it was. The write waits for a majority, so the answer
     * cannot be rolled back.
     */
    public Optional<ClusterTime> close() {
        if (isOpen()) {
            endTransactions();
        }
        hosts.leading().configure(Server.ADMIN, turnInto("void"));
        return find(USED).stream().findAny().map(used -> ClusterTime.of(used.getTimestamp(UNDO_AT)));
    }

    private List<BsonDocument> find(String state) {
        return hosts.leading().find(Server.ADMIN, TABLE, in(state));
    }

    private BsonDocument turnInto(String state) {
        return set(OPEN, Fields.of("state", state));
    }

    private BsonDocument set(String ifIn, BsonDocument fields) {
        BsonDocument update = Fields.of("q", in(ifIn), "u", Fields.of("$set", fields));
        return Fields.of("update", TABLE, "updates", List.of(update));
    }

    private BsonDocument in(String state) {
        return Fields.of("_id", operation, "state", state);
    }
}
