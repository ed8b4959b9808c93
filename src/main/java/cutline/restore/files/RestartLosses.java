package cutline.restore.files;

import com.mongodb.MongoExecutionTimeoutException;
import cutline.bson.Fields;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.past.Name;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.RawBsonDocument;

/** What a server knows only in memory, and would delete documents or answer wrongly without. */
public final class RestartLosses {
    private static final String TTL_MONITOR = "ttlMonitorEnabled";
    private static final BsonDocument TIME_SERIES = BsonDocument.parse("""
            {aggregate: 1, cursor: {}, pipeline: [{$listCatalog: {}},
              {$match: {'md.options.timeseries': {$exists: true}}},
              {$project: {db: 1, name: 1, time: '$md.options.timeseries.timeField'}}]}""");
    private static final long FIRST_FAR_MILLIS = (1L << 31) * 1000;
    private static final int SEARCH_MILLIS = 5000;

    /** A machine that has just been lost still counts as up, and says nothing. */
    private static final Duration PROBE = Duration.ofSeconds(5);

    private RestartLosses() {}

    /** Completes the sentence "A restart ...". Empty if {@code member} would lose nothing. */
    public static Optional<String> of(Server member) {
        return resumesExpiry(member)
                ? Optional.of("would start its TTL monitor, which has been stopped")
                : forgottenSeries(member)
                        .map(name -> "could make it miss times before 1902 or after 2106 in " + name.visible());
    }

    /** Whether its TTL monitor is stopped, but not by its configuration. */
    public static boolean resumesExpiry(Server member) {
        BsonDocument configured = member.run(Server.ADMIN, Server.command("getCmdLineOpts"), PROBE)
                .getDocument("parsed")
                .getDocument("setParameter", new BsonDocument());
        // The server keeps each parameter's text as it was given.
        String atStart =
                configured.getString(TTL_MONITOR, new BsonString("true")).getValue();
        return List.of("true", "1").contains(atStart)
                && !member.run(Server.ADMIN, Fields.of("getParameter", 1, TTL_MONITOR, true))
                        .getBoolean(TTL_MONITOR)
                        .getValue();
    }

    /** The server counts the series in which it has seen a time outside 1970 to 2038, and does not name them. */
    private static Optional<Name> forgottenSeries(Server member) {
        BsonDocument catalog =
                member.run(Server.ADMIN, Server.command("serverStatus")).getDocument("catalogStats");
        if (!Fields.flag(catalog, "timeseriesExtendedRange", false)) {
            return Optional.empty();
        }
        List<BsonDocument> series = new ArrayList<>();
        try (RawCursor listed = member.open(Server.ADMIN, TIME_SERIES)) {
            listed.forEach(raw -> series.add(new RawBsonDocument(raw)));
        }
        for (BsonDocument one : series) {
            Name name = new Name(Fields.text(one, "db"), Fields.text(one, "name"));
            if (!isNoticedAtStartup(member, name) && mayHoldFarTime(member, name, Fields.text(one, "time"))) {
                return Optional.of(name);
            }
        }
        return Optional.empty();
    }

    /** A starting server looks only at the top bit of the last bucket's id, which holds 32 bits of the time. */
    private static boolean isNoticedAtStartup(Server member, Name buckets) {
        return firstId(member, buckets, Fields.of("hint", Fields.of("$natural", -1)))
                .filter(last -> last.getObjectId("_id").getValue().getTimestamp() < 0)
                .isPresent();
    }

    private static boolean mayHoldFarTime(Server member, Name buckets, String timeField) {
        String start = "control.min." + timeField;
        BsonDocument far = Fields.of(
                "$or",
                List.of(
                        Fields.of(start, Fields.of("$lt", new BsonDateTime(0))),
                        Fields.of(start, Fields.of("$gte", new BsonDateTime(FIRST_FAR_MILLIS)))));
        try {
            return firstId(member, buckets, Fields.of("filter", far, "maxTimeMS", SEARCH_MILLIS))
                    .isPresent();
        } catch (MongoExecutionTimeoutException tooLargeToTell) {
            return true;
        }
    }

    private static Optional<BsonDocument> firstId(Server member, Name buckets, BsonDocument how) {
        BsonDocument find = Fields.of("find", buckets.collection(), "limit", 1, "projection", Fields.of("_id", 1));
        find.putAll(how);
        try (RawCursor found = member.open(buckets.db(), find)) {
            return found.batch().stream().findFirst().map(RawBsonDocument::new);
        }
    }
}
