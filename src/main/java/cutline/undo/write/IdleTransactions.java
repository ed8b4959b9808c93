package cutline.undo.write;

import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Sessions;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;

/** A frozen holder's open transactions keep clients from its documents, for a minute if nobody ends them. */
public final class IdleTransactions {
    private static final Duration LIMIT = Duration.ofSeconds(1);

    private IdleTransactions() {}

    /** Ends Cutline's transactions that have waited too long for their holder. A live one just tries again. */
    public static void abort(Endpoint group) {
        BsonDocument idle = Fields.of("$gte", TimeUnit.MICROSECONDS.convert(LIMIT));
        Sessions.abortTransactions(group, Fields.of("appName", "cutline", "transaction.timeInactiveMicros", idle));
    }
}
