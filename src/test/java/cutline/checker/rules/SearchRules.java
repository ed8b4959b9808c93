package cutline.checker.rules;

import com.google.common.collect.ImmutableMultiset;
import cutline.checker.record.Comparison;
import cutline.checker.record.DamageCount;
import cutline.checker.record.Erasure;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.OrderWrite;
import cutline.checker.record.OrderWrite.Kind;
import cutline.checker.record.State;
import java.util.List;
import java.util.function.Predicate;
import org.bson.BsonDocument;

/** Judges {@code diff}, {@code changes} and {@code forget}. {@link DataRules} judge {@code find}. */
record SearchRules(History history, Verdict verdict) {
    void check() {
        history.all(Comparison.class).stream()
                .filter(diff -> diff.command().succeeded())
                .forEach(this::checkDiff);
        history.all(DamageCount.class).stream()
                .filter(count -> count.changes().succeeded())
                .forEach(this::checkCount);
        for (Erasure erasure : history.all(Erasure.class)) {
            verdict.require(
                    Promise.ERASED,
                    ImmutableMultiset.copyOf(erasure.owed()).equals(ImmutableMultiset.copyOf(erasure.given())),
                    erasure::toString);
        }
    }

    private void checkCount(DamageCount count) {
        List<OrderWrite> sent = count.writes().stream()
                .filter(write -> write.kind() == Kind.BAD_UPDATE || write.kind() == Kind.BAD_INSERT)
                .toList();
        long acknowledged = sent.stream().filter(OrderWrite::acknowledged).count();
        BsonDocument told = count.changes().json();
        long counted = told.getNumber("updates").longValue()
                + told.getNumber("inserts").longValue();
        verdict.require(
                Promise.CHANGES,
                acknowledged <= counted && counted <= sent.size(),
                () -> acknowledged + " to " + sent.size() + " writes did the damage, but " + count);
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
