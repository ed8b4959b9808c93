package cutline.checker.rules;

import cutline.checker.record.History;
import cutline.checker.record.Served;

/** {@code cutline open}. */
record OpenRules(History history, Verdict verdict) {
    void check() {
        for (Served served : history.all(Served.class)) {
            verdict.require(Promise.OPEN, served.differences().isEmpty() && !served.leftBehind(), served::toString);
        }
    }
}
