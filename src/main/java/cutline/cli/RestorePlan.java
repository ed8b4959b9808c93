package cutline.cli;

import com.google.common.collect.Lists;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.cli.output.Terminal;
import cutline.restore.plan.Request;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Forecast.Line;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import org.bson.BsonDocument;

/** Shows what a restore would do, and asks whether to go ahead. */
record RestorePlan(Request request, Forecast forecast) {
    private static final Set<String> CONSENT = Set.of("y", "yes");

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
        output.note(text());
        try {
            if (!Terminal.isStandardInput() && System.in.available() == 0) {
                throw new WrongUsage("there is no terminal to ask on; add --yes to go ahead");
            }
            output.err().print("Go ahead? [y/N] ");
            output.err().flush();
            String answer = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
            if (answer == null || !CONSENT.contains(answer.strip().toLowerCase(Locale.ROOT))) {
                throw new Refused("the answer was not yes, so nothing was changed");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the answer; add --yes to go ahead", e);
        }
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
