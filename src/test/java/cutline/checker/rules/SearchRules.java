package cutline.checker.rules;

import com.google.common.collect.ImmutableMultiset;
import cutline.checker.record.Comparison;
import cutline.checker.record.Erasure;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.State;
import java.util.function.Predicate;

/** {@code diff} against two snapshot reads, and what comes back after {@code forget}. {@link DataRules} judge {@code find}. */
record SearchRules(History history, Verdict verdict) {
    void check() {
        history.all(Comparison.class).stream()
                .filter(diff -> diff.command().succeeded())
                .forEach(this::checkDiff);
        for (Erasure erasure : history.all(Erasure.class)) {
            verdict.require(
                    Promise.ERASED,
                    ImmutableMultiset.copyOf(erasure.owed()).equals(ImmutableMultiset.copyOf(erasure.given())),
                    erasure::toString);
        }
    }

    private void checkDiff(Comparison diff) {
        State since = diff.since().state();
        State until = diff.until().state();
        Predicate<Key> listed = key -> key.namespace().equals(diff.namespace())
                && !since.at(key).equals(until.at(key))
                && (diff.where().test(since.at(key)) || diff.where().test(until.at(key)));
        verdict.requireNone(Promise.DIFF, since.only(listed).differencesTo(diff.before()), "before, in " + diff);
        verdict.requireNone(Promise.DIFF, until.only(listed).differencesTo(diff.after()), "after, in " + diff);
    }
}
