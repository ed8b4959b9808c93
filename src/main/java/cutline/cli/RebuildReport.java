package cutline.cli;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.base.Units;
import cutline.cli.output.Json;
import cutline.control.Control;
import cutline.mongo.Failovers;
import cutline.mongo.ServerErrors;
import cutline.rebuild.RebuildRows;
import cutline.rebuild.TornTransaction;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;

/** The transactions that a rebuild has torn, as text and as JSON. */
record RebuildReport(String id, List<TornTransaction> torn) {
    private static final int SHOWN = 10;

    /** Empty if this login may not read ids. */
    static Optional<RebuildReport> of(Control control, String id) {
        try {
            List<TornTransaction> all = Failovers.outlast(new RebuildRows(control, id).torn()::value)
                    .map(RebuildRows.Torn::transactions)
                    .orElse(List.of());
            return Optional.of(new RebuildReport(
                    id, all.stream().filter(each -> !each.documents().isEmpty()).toList()));
        } catch (MongoException e) {
            if (ServerErrors.isUnauthorized(e)) {
                return Optional.empty();
            }
            throw new UnknownOutcome(id, Errors.explain(e));
        }
    }

    BsonDocument json() {
        return Json.object(
                "torn",
                Lists.transform(
                        torn,
                        each -> Json.object(
                                "time",
                                each.time(),
                                "documents",
                                Lists.transform(
                                        each.documents(),
                                        document -> Json.object(
                                                "namespace",
                                                document.namespace(),
                                                "id",
                                                document.key().get("_id"))))));
    }

    /** Lines that follow others. */
    String text() {
        if (torn.isEmpty()) {
            return "\n  No transaction is torn.";
        }
        StringBuilder text = new StringBuilder("\n  " + Units.count(torn.size(), "transaction")
                + " lost the part on the rebuilt shard. The other shards kept:");
        for (TornTransaction each : Iterables.limit(torn, SHOWN)) {
            text.append("\n    " + each.time().describe() + "  "
                    + Units.some(Lists.transform(
                            each.documents(),
                            document ->
                                    document.namespace() + " " + document.key().toJson())));
        }
        return text + "\n  For the whole list: cutline wait " + id + " --json";
    }
}
