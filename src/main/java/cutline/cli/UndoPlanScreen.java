package cutline.cli;

import cutline.base.Units;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.undo.UndoPlan;
import cutline.undo.UndoRequest;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;

/** An undo's plan, for a person and for {@code --json}. */
record UndoPlanScreen(UndoRequest request, UndoPlan plan) {
    static String describe(UndoRequest request) {
        return Units.some(request.namespaces())
                + (request.reverses() != null
                        ? ", as undo " + request.reverses() + " wrote it"
                        : " after " + request.since().describe() + ", through "
                                + request.until().describe());
    }

    String text() {
        List<String> lines = new ArrayList<>(List.of(
                (request.onlyDeletes() ? "Undo the deletes in " : "Undo the writes to ") + describe(request) + ":"));
        lines.addAll(UndoReport.countLines(plan.counts()));
        if (!request.others().isEmpty()) {
            plan.toWrite()
                    .forEach((name, documents) ->
                            lines.add("    " + Units.count(documents, "document") + " in " + name));
        }
        if (!plan.samples().isEmpty()) {
            lines.add("For example:");
            Columns samples = new Columns();
            plan.samples()
                    .forEach(sample -> samples.row(
                            "",
                            (request.others().isEmpty() ? "" : sample.collection() + " ") + sample.id(),
                            sample.change()));
            lines.add(samples.toString().stripTrailing());
        }
        if (plan.changedTwice() > 0) {
            lines.add("In " + Units.count(plan.changedTwice(), "document") + " the span changed one field more than"
                    + " once. All of those writes are taken back, good ones too; --bad takes back only the damage.");
        }
        lines.addAll(UndoReport.splitLines(plan.splits(), plan.splitsKnown(), plan.splitSamples()));
        lines.add("Clients go on writing. What they write, and what a validator or a unique index refuses, can add"
                + " conflicts.");
        return String.join("\n", lines);
    }

    String json() {
        BsonDocument json =
                Json.object("collection", request.namespace(), "since", request.since(), "until", request.until());
        json.putAll(UndoReport.counts(plan.counts(), plan.splits(), plan.splitsKnown()));
        json.putAll(Json.object(
                "collections",
                plan.toWrite().entrySet().stream()
                        .map(each -> Json.object("name", each.getKey(), "documents", each.getValue()))
                        .toList(),
                "sharesByAgents",
                plan.byAgents(),
                "changedTwice",
                plan.changedTwice(),
                "samples",
                plan.samples().stream()
                        .map(sample -> Json.object(
                                "collection",
                                sample.collection(),
                                "id",
                                sample.id(),
                                "action",
                                Json.label(sample.fate()),
                                "change",
                                sample.change()))
                        .toList()));
        return Json.plain(json);
    }
}
