package cutline.cli;

import com.google.common.base.Ascii;
import cutline.base.Units;
import cutline.bson.RawDocument;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.inspect.FieldChange;
import cutline.inspect.TypedId;
import cutline.undo.UndoPlan;
import cutline.undo.UndoRequest;
import cutline.undo.write.Conflict;
import cutline.undo.write.DocumentPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** An undo's plan, for a person and for {@code --json}. */
record UndoPlanScreen(UndoRequest request, UndoPlan plan) {
    private static final int VALUE_WIDTH = 60;
    private static final int SAMPLE_WIDTH = 100;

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
            toWrite()
                    .forEach((name, documents) ->
                            lines.add("    " + Units.count(documents, "document") + " in " + name));
        }
        if (!plan.samples().isEmpty()) {
            lines.add("For example:");
            Columns samples = new Columns();
            plan.samples()
                    .forEach(sample -> samples.row(
                            "",
                            (request.others().isEmpty() ? "" : collectionOf(sample) + " ") + id(sample),
                            change(sample)));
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
                toWrite().entrySet().stream()
                        .map(each -> Json.object("name", each.getKey(), "documents", each.getValue()))
                        .toList(),
                "changedTwice",
                plan.changedTwice(),
                "samples",
                plan.samples().stream()
                        .map(sample -> Json.object(
                                "collection",
                                collectionOf(sample),
                                "id",
                                id(sample),
                                "action",
                                Json.label(sample.fate()),
                                "change",
                                change(sample)))
                        .toList()));
        return Json.plain(json);
    }

    private Map<String, Long> toWrite() {
        Map<String, Long> byName = new TreeMap<>();
        plan.toWrite()
                .forEach((uuid, documents) -> byName.put(plan.collections().get(uuid), documents));
        return byName;
    }

    private @Nullable String collectionOf(DocumentPlan sample) {
        return plan.collections().get(sample.document().key().collection());
    }

    private static String id(DocumentPlan sample) {
        return show(RawDocument.of(sample.document().id()).decode().get("_id"));
    }

    private static String change(DocumentPlan sample) {
        Conflict conflict = sample.conflict();
        if (conflict != null) {
            return UndoReport.why(conflict);
        }
        byte[] live = sample.live();
        byte[] wanted = sample.wanted();
        if (live == null || wanted == null) {
            return wanted == null ? "remove" : "reinsert";
        }
        String changes = FieldChange.between(
                        RawDocument.of(live).decode(), RawDocument.of(wanted).decode())
                .stream()
                .map(change -> change.path() + ": " + show(change.before()) + " -> " + show(change.after()))
                .collect(Collectors.joining(", "));
        return changes.isEmpty() ? "put its fields back in order" : Ascii.truncate(changes, SAMPLE_WIDTH, "...");
    }

    private static String show(@Nullable BsonValue value) {
        return value == null ? "(none)" : Ascii.truncate(TypedId.show(value), VALUE_WIDTH, "...");
    }
}
