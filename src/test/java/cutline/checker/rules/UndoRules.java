package cutline.checker.rules;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.Order;
import cutline.checker.record.OrderWrite;
import cutline.checker.record.Repair;
import cutline.checker.record.Seen;
import cutline.checker.record.Tenant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.bson.Document;

/** After an undo that is done, every damaged document is undone or listed, and no other write is lost. */
record UndoRules(History history, Verdict verdict) {
    void check() {
        history.all(Tenant.class)
                .forEach(tenant -> verdict.requireNone(
                        Promise.UNDONE_OR_LISTED,
                        List.copyOf(Sets.symmetricDifference(tenant.owed(), tenant.found())),
                        tenant.undo()));
        history.all(Repair.class).forEach(this::checkRepair);
    }

    private void checkRepair(Repair repair) {
        ListMultimap<Integer, OrderWrite> sent = Multimaps.index(repair.writes(), OrderWrite::order);
        ListMultimap<Integer, Document> found =
                Multimaps.index(repair.orders(), order -> order.getInteger(Seen.NUMBER));
        Map<Integer, String> conflicts = conflicts(repair);
        List<String> lost = new ArrayList<>();
        List<String> wrong = new ArrayList<>();
        for (int number = 0; number < Order.COUNT; number++) {
            List<Document> copies = found.get(number);
            OrderRecord order = new OrderRecord(
                    number,
                    sent.get(number),
                    copies.isEmpty() ? Map.of() : Order.fields(copies.getFirst()),
                    conflicts.get(number),
                    repair.namesCounter());
            String name = "order " + number + " ";
            if (copies.size() > 1) {
                wrong.add(name + "is there twice: " + copies + ", after " + order.sent());
            } else if (order.lostAWrite()) {
                lost.add(name + "lost a write: " + order);
            } else {
                order.objection(repair.firstAsked()).ifPresent(why -> wrong.add(name + why + ": " + order));
            }
        }
        verdict.requireNone(Promise.LATER_WRITES, lost, repair);
        verdict.requireNone(Promise.UNDONE_OR_LISTED, wrong, repair);
    }

    private Map<Integer, String> conflicts(Repair repair) {
        List<BsonDocument> rows = repair.conflicts().rows("conflicts");
        Map<Integer, String> reasons = new HashMap<>();
        rows.forEach(row -> reasons.put(row.getNumber("_id").intValue(), Command.text(row, "reason")));
        BsonDocument outcome = repair.undo().outcome().json();
        verdict.require(
                Promise.UNDONE_OR_LISTED,
                reasons.size() == rows.size()
                        && outcome.isNumber("conflicts")
                        && outcome.getNumber("conflicts").intValue() == rows.size(),
                () -> rows.size() + " conflicts of " + reasons.size() + " documents are listed for " + repair);
        return reasons;
    }
}
