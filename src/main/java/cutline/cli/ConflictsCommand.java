package cutline.cli;

import cutline.base.Refused;
import cutline.base.Units;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.Control;
import cutline.control.Sealing;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.undo.SplitTransaction;
import cutline.undo.UndoList;
import cutline.undo.UndoState;
import cutline.undo.Undos;
import cutline.undo.write.Conflict;
import java.io.PrintWriter;
import java.util.Iterator;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "conflicts",
        description = "List the documents that an undo left, and the transactions that it took back only in part.",
        footer = {"%nExample:", "  cutline conflicts 20270105-143000-3fa9c1 --json"})
final class ConflictsCommand implements Runnable {
    @Parameters(paramLabel = "ID", description = "The undo's id.")
    String id;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (Cluster connected = cluster.connect()) {
            Control control = connected.control();
            UndoState undo = Failovers.outlast(() -> Undos.find(control, id.strip()));
            if (undo.scope() != null && undo.summary() == null) {
                throw new Refused("undo " + undo.id() + " failed before it had listed anything; run it again");
            }
            Sealing sealing = connected.sealing();
            Stream<Conflict> conflicts =
                    UndoList.conflicts(control, sealing, undo.id()).read();
            Stream<SplitTransaction> splits =
                    UndoList.splits(control, sealing, undo.id()).read();
            long erased = UndoList.conflicts(control, sealing, undo.id()).erased()
                    + UndoList.splits(control, sealing, undo.id()).erased();
            PrintWriter out = output.stream();
            if (output.json()) {
                printArray(out, "{\"conflicts\": [", conflicts.map(conflict -> json(undo, conflict)));
                printArray(out, "], \"splitTransactions\": [", splits.map(ConflictsCommand::json));
                out.println("], \"erased\": " + erased + "}");
            } else {
                conflicts.forEach(conflict -> out.println(UndoReport.line(undo, conflict)));
                splits.forEach(split -> out.println("transaction at " + UndoReport.line(split)));
            }
            if (erased > 0) {
                output.note("Left out: " + Units.count(erased, "id") + " that 'cutline forget' recorded as erased.");
            }
        }
    }

    private static void printArray(PrintWriter out, String opening, Stream<BsonDocument> items) {
        out.print(opening);
        for (Iterator<BsonDocument> each = items.iterator(); each.hasNext(); ) {
            out.print("\n" + each.next().toJson(DocumentOption.CANONICAL) + (each.hasNext() ? "," : ""));
        }
    }

    private static BsonDocument json(UndoState undo, Conflict conflict) {
        BsonDocument json =
                Json.object("_id", conflict.id().get("_id"), "fields", conflict.fields(), "reason", conflict.reason());
        if (!undo.request().others().isEmpty()) {
            json.putAll(Json.object("collection", conflict.collection()));
        }
        return json;
    }

    private static BsonDocument json(SplitTransaction split) {
        return Json.object(
                "time", split.time(),
                "documents", split.documents(),
                "undone", split.undone(),
                "collections", split.collections(),
                "ids", split.ids().stream().map(each -> each.get("_id")).toList());
    }
}
