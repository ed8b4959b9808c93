package cutline.checker.rules;

import cutline.checker.record.BusyRewind;
import cutline.checker.record.Command;
import cutline.checker.record.History;

/** A rewind among the clients of its own scope. */
record BusyRewindRules(History history, Verdict verdict) {
    void check() {
        for (BusyRewind rewind : history.all(BusyRewind.class)) {
            verdict.require(Promise.RESTORE, rewind.restored() == rewind.owed(), rewind::toString);
            for (Command answer : rewind.takenBack()) {
                verdict.require(
                        Promise.UNDO,
                        answer.succeeded() || answer.text("reason").contains("before the oldest time kept"),
                        () -> rewind.operation() + " took back a write that cannot be had again: " + answer);
            }
        }
    }
}
