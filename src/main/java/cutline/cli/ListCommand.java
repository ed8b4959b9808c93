package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.KeptBackup;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.backup.LogStillness;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.cli.input.Times;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.Result;
import cutline.monitor.TooNew;
import cutline.store.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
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
        // The cluster keeps them, as a restore writes nothing to a store that it only reads.
        List<Result> restores = store.from().isPresent() || !store.cluster().isGiven()
                ? List.of()
                : store.cluster()
                        .read(connected -> connected.control().operations().pastRestores());
        if (!restores.isEmpty()
                && store.cluster()
                        .read(connected -> connected.control().settings().list().isEmpty())) {
            output.result(
                    Json.object(
                            "backups",
                            List.of(),
                            "restorable",
                            List.of(),
                            "withdrawn",
                            List.of(),
                            "restores",
                            RestoreReport.json(restores)),
                    "This cluster has no store of its own.\n" + RestoreReport.table(restores));
            return;
        }
        try (ObjectStore opened = store.open()) {
            ArchiveView view = new Archive(opened).view();
            List<Span> tooNew = tooNew(view);
            List<Span> spans = Span.without(view.restorable(), tooNew);
            String undecided =
                    store.from().isPresent() && LogStillness.isLongPast(view, Instant.now()) ? "unknown" : "running";
            output.result(
                    json(view, spans, undecided)
                            .append("withdrawn", new BsonArray(json(view.withdrawn())))
                            .append("restores", new BsonArray(RestoreReport.json(restores))),
                    backups(view, undecided) + "\n"
                            + restorable(Span.without(view.window().spans(), tooNew), spans)
                            + (tooNew.isEmpty()
                                    ? ""
                                    : "\nOnly for a newer MongoDB version than this cluster's: "
                                            + Times.wholeSeconds(tooNew) + "\n")
                            + withdrawn(view.withdrawn()) + RestoreReport.table(restores));
        }
    }

    /** With {@code --from} there is no telling which cluster would restore them. */
    private List<Span> tooNew(ArchiveView view) {
        if (store.from().isPresent()) {
            return List.of();
        }
        return store.cluster().read(connected -> TooNew.spans(connected, view));
    }

    static List<BsonDocument> json(List<Withdrawal> withdrawn) {
        return withdrawn.stream()
                .map(each -> Json.object(
                        "since", each.after(), "until", each.through(), "only", each.only(), "reason", each.reason()))
                .toList();
    }

    private static BsonDocument json(ArchiveView view, List<Span> spans, String undecided) {
        LedgerState ledger = view.ledger();
        Stream<BsonDocument> running =
                ledger.undecided().stream().map(id -> Outcomes.json(id, undecided, null, null, 0, 0));
        Stream<BsonDocument> ended = Stream.concat(
                view.keptBelowFloor().stream().map(backup -> StatusJson.backup(backup, view.kept())),
                inTheLog(view).stream().map(StatusJson::backup));
        return Json.object("backups", Stream.concat(ended, running).toList(), "restorable", StatusJson.spans(spans));
    }

    /** The ledger still has a kept backup that outlived the log. */
    private static List<Outcome> inTheLog(ArchiveView view) {
        List<String> kept = view.keptBelowFloor().stream().map(KeptBackup::id).toList();
        return view.ledger().unexpired().stream()
                .filter(backup -> !kept.contains(backup.id()))
                .toList();
    }

    private static String backups(ArchiveView view, String undecided) {
        LedgerState ledger = view.ledger();
        List<Withdrawal> withdrawn = view.withdrawn();
        if (ledger.backups().isEmpty() && ledger.undecided().isEmpty()) {
            return "This store has no backups. If you expected some, check the prefix in its address.\n";
        }
        Columns table = new Columns().row("BACKUP", "STATE", "TIME", "STORED", "");
        for (KeptBackup kept : view.keptBelowFloor()) {
            table.row(
                    kept.id(),
                    state(kept.time(), withdrawn),
                    kept.time().instant(),
                    Units.bytes(kept.storedBytes()),
                    remarks(kept.outcome(), "", Optional.of(view.kept().expiryOf(kept))));
        }
        for (Outcome backup : inTheLog(view)) {
            ClusterTime time = backup.time();
            if (time == null) {
                table.row(backup.id(), "failed", null, null, backup.reason());
            } else {
                table.row(
                        backup.id(),
                        state(time, withdrawn),
                        time.instant(),
                        Units.bytes(backup.bytesStored()),
                        remarks(backup, copied(backup), backup.heldUntil()));
            }
        }
        ledger.undecided().forEach(id -> table.row(id, undecided));
        return table.toString();
    }

    private static String remarks(Outcome backup, String copied, Optional<Instant> keptUntil) {
        return Stream.of(
                        backup.label().map(label -> "'" + label + "'").orElse(""),
                        copied,
                        keptUntil.map(until -> "kept until " + until).orElse(""))
                .filter(remark -> !remark.isEmpty())
                .collect(Collectors.joining(", "));
    }

    private static String state(ClusterTime time, List<Withdrawal> withdrawn) {
        return withdrawn.stream().anyMatch(each -> each.contains(time)) ? "withdrawn" : "done";
    }

    /** Deleting a backup that has images can take times from the window. */
    private static String copied(Outcome backup) {
        if (backup.full()) {
            return "full";
        }
        return backup.bases().isEmpty()
                ? ""
                : "copied "
                        + Units.count(
                                backup.bases().stream()
                                        .map(Base::group)
                                        .distinct()
                                        .count(),
                                "group");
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

    private static String restorable(List<Span> spans, List<Span> withKept) {
        if (spans.isEmpty()) {
            return withKept.isEmpty() ? "Nothing can be restored." : "Only the kept backups can be restored.";
        }
        Columns table = new Columns().row("RESTORABLE", "AS CLUSTER TIMES");
        spans.forEach(span -> table.row(Times.wholeSeconds(span), span.from() + " to " + span.to()));
        return table.toString();
    }
}
