package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.cli.input.Times;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "list",
        description = "List the backups, and the times that can be restored.",
        footer = {"%nExamples:", "  cutline list", "  cutline list --from s3://backups/prod   # needs no cluster"})
final class ListCommand implements Runnable {
    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (ObjectStore opened = store.open()) {
            ArchiveView view = new Archive(opened).view();
            List<Span> spans = view.window().spans();
            output.result(
                    json(view.ledger(), spans).append("withdrawn", new BsonArray(json(view.withdrawn()))),
                    backups(view.ledger(), view.withdrawn()) + "\n" + restorable(spans) + withdrawn(view.withdrawn()));
        }
    }

    static List<BsonDocument> json(List<Withdrawal> withdrawn) {
        return withdrawn.stream()
                .map(each -> Json.object(
                        "since", each.after(), "until", each.through(), "only", each.only(), "reason", each.reason()))
                .toList();
    }

    private static BsonDocument json(LedgerState ledger, List<Span> spans) {
        Stream<BsonDocument> running =
                ledger.undecided().stream().map(id -> Outcomes.json(id, "running", null, null, 0, 0));
        Stream<BsonDocument> ended = ledger.unexpired().stream().map(StatusJson::backup);
        return Json.object("backups", Stream.concat(ended, running).toList(), "restorable", StatusJson.spans(spans));
    }

    private static String backups(LedgerState ledger, List<Withdrawal> withdrawn) {
        if (ledger.backups().isEmpty() && ledger.undecided().isEmpty()) {
            return "This store has no backups. If you expected some, check the prefix in its address.\n";
        }
        Columns table = new Columns().row("BACKUP", "STATE", "TIME", "STORED", "");
        for (Outcome backup : ledger.unexpired()) {
            ClusterTime time = backup.time();
            if (time == null) {
                table.row(backup.id(), "failed", null, null, backup.reason());
            } else {
                table.row(
                        backup.id(),
                        withdrawn.stream().anyMatch(each -> each.contains(time)) ? "withdrawn" : "done",
                        time.instant(),
                        Units.bytes(backup.bytesStored()),
                        backup.full() ? "full" : "");
            }
        }
        ledger.undecided().forEach(id -> table.row(id, "running"));
        return table.toString();
    }

    private static String withdrawn(List<Withdrawal> withdrawn) {
        if (withdrawn.isEmpty()) {
            return "";
        }
        Columns table = new Columns().row("WITHDRAWN", "SINCE", "UNTIL", "FOR", "");
        withdrawn.forEach(each ->
                table.row(Times.wholeSeconds(each.span()), each.after(), each.through(), each.scope(), each.reason()));
        return "\n" + table;
    }

    private static String restorable(List<Span> spans) {
        if (spans.isEmpty()) {
            return "Nothing can be restored.";
        }
        Columns table = new Columns().row("RESTORABLE", "AS CLUSTER TIMES");
        spans.forEach(span -> table.row(Times.wholeSeconds(span), span.from() + " to " + span.to()));
        return table.toString();
    }
}
