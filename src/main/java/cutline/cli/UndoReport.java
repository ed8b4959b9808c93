package cutline.cli;

import cutline.base.Refused;
import cutline.base.Units;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.control.Control;
import cutline.control.Sealing;
import cutline.inspect.TypedId;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.past.ErasedDocuments;
import cutline.undo.SplitTransaction;
import cutline.undo.UndoCounts;
import cutline.undo.UndoList;
import cutline.undo.UndoState;
import cutline.undo.UndoState.Summary;
import cutline.undo.write.Conflict;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** What an undo adds to an operation's result: its counts, and the start of its lists. */
record UndoReport(BsonDocument json, String text) {
    static final UndoReport NONE = new UndoReport(new BsonDocument(), "");

    private static final int SHOWN = 5;

    static UndoReport of(Cluster cluster, String id) {
        return Failovers.outlast(() -> read(cluster, id));
    }

    private static UndoReport read(Cluster cluster, String id) {
        Control control = cluster.control();
        UndoState state = UndoState.rows(control).value(id).orElse(null);
        Summary summary = state == null ? null : state.summary();
        if (state == null || summary == null) {
            boolean wroteNothing = state != null && state.scope() == null;
            return wroteNothing ? new UndoReport(counts(UndoCounts.NONE, 0, true), "") : NONE;
        }
        UndoCounts counts = summary.counts();
        List<String> lines = new ArrayList<>(countLines(counts));
        lines.addAll(firstEntries(cluster, state, summary));
        if (counts.conflicts() + summary.splits() > 0) {
            lines.add("List them all with: cutline conflicts " + state.id());
        }
        if (counts.undone() + counts.conflicts() > 0 && !state.isOvertaken()) {
            lines.add("Take it back with: cutline undo "
                    + (state.request().others().isEmpty() ? state.request().namespace() : "'*'") + " --reverse "
                    + state.id() + state.exceptOptions());
        }
        return new UndoReport(counts(counts, summary.splits(), summary.splitsKnown()), "\n" + String.join("\n", lines));
    }

    /** None for a command that may not see ids. */
    private static List<String> firstEntries(Cluster cluster, UndoState state, Summary summary) {
        Control control = cluster.control();
        Sealing sealing = cluster.sealing();
        try {
            List<String> lines = new ArrayList<>();
            if (summary.counts().conflicts() > 0) {
                lines.add("Conflicts:");
                UndoList.conflicts(control, sealing, state.id())
                        .read()
                        .limit(SHOWN)
                        .forEach(each -> lines.add("  " + line(state, each)));
            }
            lines.addAll(splitLines(
                    summary.splits(),
                    summary.splitsKnown(),
                    UndoList.splits(control, sealing, state.id())
                            .read()
                            .limit(SHOWN)
                            .toList()));
            return lines;
        } catch (Refused noKey) {
            return splitLines(summary.splits(), summary.splitsKnown(), List.of());
        }
    }

    static BsonDocument counts(UndoCounts counts, long splits, boolean splitsKnown) {
        return Json.object(
                "undone", counts.undone(),
                "conflicts", counts.conflicts(),
                "updated", counts.updated(),
                "reinserted", counts.reinserted(),
                "removed", counts.removed(),
                "unchanged", counts.unchanged(),
                "erased", counts.erased(),
                "splitTransactions", splitsKnown || splits > 0 ? splits : null);
    }

    static List<String> countLines(UndoCounts counts) {
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT,
                "  %s undone: %,d updated, %,d reinserted, %,d removed",
                Units.count(counts.undone(), "document"),
                counts.updated(),
                counts.reinserted(),
                counts.removed()));
        lines.add("  " + Units.count(counts.conflicts(), "conflict") + " with later writes");
        if (counts.unchanged() > 0) {
            lines.add("  " + Units.count(counts.unchanged(), "document") + " already right");
        }
        if (counts.erased() > 0) {
            lines.add("  " + ErasedDocuments.leftOut(counts.erased()));
        }
        return lines;
    }

    static List<String> splitLines(long splits, boolean known, List<SplitTransaction> first) {
        List<String> lines = new ArrayList<>();
        if (splits > 0) {
            lines.add(Units.count(splits, "transaction") + " taken back only in part:");
            first.forEach(split -> lines.add("  " + line(split)));
        }
        if (!known) {
            lines.add("Not all of the span's transactions could be looked at, so some may be taken back only in part.");
        }
        return lines;
    }

    static String line(UndoState undo, Conflict conflict) {
        return Columns.printable((undo.request().others().isEmpty() ? "" : conflict.collection() + "  ")
                + id(conflict.id()) + "  " + conflict.describe());
    }

    static String line(SplitTransaction split) {
        return Columns.printable("%s  %d of %d documents in %s, changing %s"
                .formatted(
                        split.time().describe(),
                        split.undone(),
                        split.documents(),
                        String.join(", ", split.collections()),
                        split.ids().isEmpty()
                                ? "erased documents"
                                : split.ids().stream().map(UndoReport::id).collect(Collectors.joining(", "))));
    }

    private static String id(BsonDocument id) {
        return TypedId.show(id.values().iterator().next());
    }
}
