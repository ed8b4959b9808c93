package cutline.undo.write;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Sessions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** A frozen holder's open transactions keep clients from its documents, for a minute if nobody ends them. */
public final class IdleTransactions {
    private static final Duration LIMIT = Duration.ofSeconds(1);
    private static final String COORDINATOR = "twoPhaseCommitCoordinator";

    private IdleTransactions() {}

    /** Ends Cutline's transactions that have waited too long for their holder. A live one just tries again. */
    static void abort(Endpoint group) {
        Sessions.abortTransactions(group, idle());
    }

    /** The same, but for those that only wait for their coordinator, which is in the {@code config} group, to reach its majority. */
    public static void abortUnlessCommitting(Endpoint group, Endpoint config) {
        List<BsonDocument> found = Sessions.operations(group, idle());
        if (!found.isEmpty()) {
            boolean anyRouted = found.stream()
                    .anyMatch(each -> each.getDocument("clientMetadata", new BsonDocument())
                            .containsKey("mongos"));
            List<BsonValue> spared = anyRouted ? coordinatedSessions(config) : List.of();
            Sessions.abortTransactions(group, idle().append("lsid.id", Fields.of("$nin", spared)));
        }
    }

    private static List<BsonValue> coordinatedSessions(Endpoint config) {
        try {
            return Lists.transform(
                    Sessions.operations(
                            config,
                            Fields.of(
                                    COORDINATOR + ".lsid",
                                    Fields.of("$exists", true),
                                    COORDINATOR + ".state",
                                    Fields.of("$ne", "inactive"))),
                    each -> each.getDocument(COORDINATOR).getDocument("lsid").getBinary("id"));
        } catch (MongoException unanswered) {
            return List.of();
        }
    }

    private static BsonDocument idle() {
        BsonDocument tooLong = Fields.of("$gte", TimeUnit.MICROSECONDS.convert(LIMIT));
        return Fields.of("appName", "cutline", "transaction.timeInactiveMicros", tooLong);
    }
}
