package cutline.cli;

import com.google.common.collect.Lists;
import cutline.base.Units;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.restore.plan.Request;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Forecast.Line;
import java.time.Duration;
import java.util.Locale;
import org.bson.BsonDocument;

/** Shows what a restore would do, and asks whether to go ahead. */
record RestorePlan(Request request, Forecast forecast) {
    String route() {
        return "Route: " + Json.label(forecast.method()) + ", because " + forecast.reason() + ".";
    }

    String text() {
        Columns table = new Columns().row("NAME", "ACTION", "DOCUMENTS", "SIZE", "");
        for (Line line : forecast.lines()) {
            boolean sized = line.bytes() > 0;
            table.row(
                    line.name(),
                    Json.label(line.action()),
                    sized ? String.format(Locale.ROOT, "%,d", line.documents()) : null,
                    sized ? Units.bytes(line.bytes()) : null,
                    line.detail());
        }
        Duration blocked = forecast.blocked();
        return "Restore " + request.scope() + " to " + request.time().describe() + ".\n"
                + route() + "\n\n"
                + (forecast.lines().isEmpty() ? "" : table + "\n")
                + (forecast.untouched() == 0
                        ? ""
                        : "Unchanged: " + Units.count(forecast.untouched(), "collection") + ".\n")
                + "Disk: " + Units.bytes(forecast.diskBytes()) + " for staging on each member of the fullest shard,"
                + " before compression and indexes.\n"
                + "Time: about " + Units.span(forecast.duration())
                + (blocked == null
                        ? "; the rest of the cluster stays live.\n"
                        : ", with user writes blocked for about " + Units.span(blocked) + ".\n")
                + "Counts and sizes are estimates from the store, which lacks the last few seconds.\n";
    }

    BsonDocument json() {
        Duration blocked = forecast.blocked();
        return Json.object(
                "dryRun", true,
                "time", request.time(),
                "method", Json.label(forecast.method()),
                "reason", forecast.reason(),
                "collections", Lists.transform(forecast.lines(), RestorePlan::json),
                "unchanged", forecast.untouched(),
                "diskBytes", forecast.diskBytes(),
                "seconds", forecast.duration().toSeconds(),
                "blockedSeconds", blocked == null ? null : blocked.toSeconds());
    }

    /** Returns only if the answer is yes. A script that gives no answer is not left waiting. */
    void confirm(Output output) {
        Consent.require(output, text());
    }

    private static BsonDocument json(Line line) {
        return Json.object(
                "name", line.name(),
                "action", Json.label(line.action()),
                "documents", line.documents(),
                "bytes", line.bytes(),
                "detail", line.detail());
    }
}
