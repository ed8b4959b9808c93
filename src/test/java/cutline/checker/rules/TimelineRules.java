package cutline.checker.rules;

import cutline.checker.record.CloneVisit;
import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.OwedReading;
import cutline.checker.record.SkippedSecond;
import cutline.checker.record.StoreWrite;

/** What is offered can be read, only the original writes to its store, and no time of day is guessed. */
record TimelineRules(History history, Verdict verdict) {
    void check() {
        history.all(OwedReading.class)
                .forEach(owed -> verdict.require(Promise.GREEN, owed.reading().isAnswer(), owed::toString));
        history.all(CloneVisit.class).forEach(this::checkClone);
        // A fault may make the read fail, but it must not answer.
        history.all(SkippedSecond.class).stream()
                .map(SkippedSecond::read)
                .forEach(read -> verdict.require(
                        Promise.TIME_OF_DAY,
                        !read.succeeded() && read.status() != Command.NO_DOCUMENT,
                        read::toString));
    }

    private void checkClone(CloneVisit clone) {
        // Under a fault of the store a command fails before it can be refused.
        clone.forbidden()
                .forEach(command ->
                        verdict.require(Promise.OWN_HISTORY, !command.succeeded(), () -> "in a clone, " + command));
        verdict.requireNone(
                Promise.OWN_HISTORY,
                history.all(StoreWrite.class).stream()
                        .filter(write -> clone.agents().contains(write.pid()))
                        .map(StoreWrite::toString)
                        .toList(),
                "a clone's agents wrote to the store");
    }
}
