package cutline.cli;

import cutline.cli.output.Json;
import cutline.diff.SchemaChanges.Change;
import cutline.oplog.WriteSummary.Tally;
import cutline.search.Activity;
import cutline.search.Activity.Kind;
import cutline.search.ChangeReport;
import cutline.search.TimeAxis;
import java.util.Map;
import org.bson.BsonDocument;

/** What {@code changes --json} prints, and what the status page draws. */
final class ChangesJson {
    private ChangesJson() {}

    static BsonDocument of(ChangeReport report, boolean onlyWrites) {
        BsonDocument json = Json.object(
                "since", report.span().from(), "until", report.span().to());
        json.putAll(times(onlyWrites ? report.writes() : report.changes()));
        for (Kind kind : Kind.values()) {
            json.putAll(Json.object(Json.label(kind), report.count(kind)));
        }
        json.putAll(Json.object(
                "chart",
                axis(report.axis()),
                "collections",
                report.collections().stream().map(ChangesJson::withFields).toList(),
                "events",
                report.schemaChanges().stream().map(ChangesJson::event).toList(),
                "unknown",
                StatusJson.spans(report.unknown()),
                "leftOut",
                report.leftOut().keySet()));
        return json;
    }

    /** The page has no login, and a field's name can be data. */
    static BsonDocument forPage(ChangeReport report, int mostCollections) {
        return Json.object(
                "chart", axis(report.axis()),
                "collections",
                        report.collections().stream()
                                .limit(mostCollections)
                                .map(ChangesJson::counts)
                                .toList(),
                "unknown", StatusJson.spans(report.unknown()));
    }

    private static BsonDocument axis(TimeAxis axis) {
        return Json.object("start", axis.startOf(0), "secondsEach", axis.secondsEach(), "columns", axis.columns());
    }

    private static BsonDocument counts(Map.Entry<String, Activity> collection) {
        Activity activity = collection.getValue();
        BsonDocument json = Json.object("name", collection.getKey());
        BsonDocument chart = new BsonDocument();
        json.putAll(times(activity.total()));
        for (Kind kind : Kind.values()) {
            json.putAll(Json.object(Json.label(kind), activity.count(kind)));
            chart.putAll(Json.object(Json.label(kind), activity.columns(kind)));
        }
        return json.append("chart", chart);
    }

    private static BsonDocument withFields(Map.Entry<String, Activity> collection) {
        BsonDocument json = counts(collection);
        json.putAll(Json.object(
                "replacements", collection.getValue().replacements(),
                "fields",
                        collection.getValue().fields().stream()
                                .map(ChangesJson::field)
                                .toList()));
        return json;
    }

    private static BsonDocument field(Map.Entry<String, Tally> field) {
        BsonDocument json =
                Json.object("path", field.getKey(), "updates", field.getValue().count());
        json.putAll(times(field.getValue()));
        return json;
    }

    private static BsonDocument event(Change change) {
        return Json.object(
                "time", change.time(),
                "collection", change.namespace(),
                "kind", Json.label(change.kind()),
                "what", change.what(),
                "lastGoodTime", change.lastGoodTime(),
                "formerIndex", change.formerIndex());
    }

    private static BsonDocument times(Tally tally) {
        boolean any = tally.count() > 0;
        return Json.object("first", any ? tally.first() : null, "last", any ? tally.last() : null);
    }
}
