package cutline.restore.route;

import com.mongodb.client.ClientSession;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.restore.fence.Hosts;
import java.util.List;
import org.bson.BsonDocument;

/** A row that a transaction uses up. However many leaders try that transaction, it commits at most once, and the row says if it has. */
public record Ticket(Hosts hosts, String operation) {
    private static final String TABLE = "cutline.tickets";
    private static final String OPEN = "open";
    private static final String USED = "used";

    public void issue() {
        BsonDocument insert = Fields.of("insert", TABLE, "documents", List.of(in(OPEN)));
        Rejected.unless(() -> hosts.leading().configure(Server.ADMIN, insert), ErrorCodes.DUPLICATE_KEY);
    }

    /** False if it was used or closed before. */
    public boolean use(Endpoint router, ClientSession transaction) {
        return router.writeIn(transaction, Server.ADMIN, turnInto(USED)) == 1;
    }

    public boolean isOpen() {
        return is(OPEN);
    }

    /** Voids it unless it was used, and says whether it was. The write waits for a majority, so the answer cannot be rolled back. */
    public boolean close() {
        hosts.leading().configure(Server.ADMIN, turnInto("void"));
        return is(USED);
    }

    private boolean is(String state) {
        return !hosts.leading().find(Server.ADMIN, TABLE, in(state)).isEmpty();
    }

    private BsonDocument turnInto(String state) {
        BsonDocument update = Fields.of("q", in(OPEN), "u", Fields.of("$set", Fields.of("state", state)));
        return Fields.of("update", TABLE, "updates", List.of(update));
    }

    private BsonDocument in(String state) {
        return Fields.of("_id", operation, "state", state);
    }
}
