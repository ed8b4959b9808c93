package cutline.checker.rules;

import com.google.common.collect.Sets;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.Names;
import cutline.checker.record.Operation;
import cutline.checker.record.Picture;
import cutline.checker.record.Restore;
import cutline.checker.record.Seen;
import cutline.checker.record.State;
import cutline.checker.record.Times;
import cutline.checker.record.Write;
import cutline.lab.judge.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bson.BsonTimestamp;

/** After a restore the cluster is as at T, or as it was, or the restore has said that it is neither. */
record RestoreRules(History history, Verdict verdict) {
    void check() {
        for (Restore restore : history.all(Restore.class)) {
            Operation operation = restore.operation();
            if (operation.isDone()) {
                checkDone(restore);
            } else if (operation.changedNothing()) {
                verdict.requireNone(Promise.RESTORE, differences(restore.before(), restore.after()), restore);
                verdict.requireNone(Promise.RESTORE, lateObjections(restore, restore.before(), false), restore);
            }
        }
    }

    private void checkDone(Restore restore) {
        boolean whole = restore.only() == null;
        BsonTimestamp reported = Times.parse(restore.operation().outcome().text("time"));
        verdict.require(
                Promise.RESTORE, reported.equals(restore.target().mark().time()), () -> "another time: " + restore);
        List<String> differences = whole ? differences(restore.target(), restore.after()) : partDifferences(restore);
        verdict.requireNone(Promise.RESTORE, differences, restore);
        Picture base = whole ? restore.target() : restore.before();
        verdict.requireNone(Promise.RESTORE, lateObjections(restore, base, whole), restore);
    }

    private static List<String> differences(Picture expected, Picture actual) {
        Predicate<Key> compared = expected.mark().covers().and(key -> isQuiet(key.namespace()));
        List<String> differences = new ArrayList<>(expected.mark()
                .state()
                .only(compared)
                .differencesTo(actual.mark().state().only(compared)));
        if (expected.judged() != null) {
            differences.addAll(0, judged(expected).differencesTo(judged(actual)));
        }
        return differences;
    }

    private static List<String> partDifferences(Restore restore) {
        String only = Objects.requireNonNull(restore.only());
        String as = Objects.requireNonNull(restore.as());
        Map<Key, Seen> expected = new HashMap<>(restore.before()
                .mark()
                .state()
                .only(key -> !key.namespace().equals(as))
                .documents());
        restore.target()
                .mark()
                .state()
                .only(key -> key.namespace().equals(only))
                .documents()
                .forEach((key, seen) -> expected.put(new Key(as, key.id()), seen));
        Predicate<Key> quiet = key -> isQuiet(key.namespace());
        List<String> differences = new ArrayList<>(new State(expected, List.of())
                .only(quiet)
                .differencesTo(restore.after().mark().state().only(quiet)));
        Snapshot after = judged(restore.after());
        Snapshot wanted = restore.target().judged() == null
                ? judged(restore.before()).with(as, after, as)
                : judged(restore.before()).with(as, judged(restore.target()), only);
        differences.addAll(0, wanted.differencesTo(after));
        return differences;
    }

    /** The switch is one moment. It may undo the inserts before it, but none after it, and must not undo only some. */
    private static List<String> lateObjections(Restore restore, Picture base, boolean switched) {
        Predicate<Key> inLate = key -> key.namespace().equals(Names.LATE);
        Set<Key> inserted =
                restore.late().stream().map(write -> write.keys().getFirst()).collect(Collectors.toSet());
        State after = restore.after().mark().state();
        List<String> objections = new ArrayList<>(
                base.mark().state().only(inLate).differencesTo(after.only(inLate.and(key -> !inserted.contains(key)))));
        Set<Key> kept = Sets.intersection(inserted, after.documents().keySet());
        boolean mustStay = !switched;
        for (Write write : restore.late()) {
            boolean present = kept.contains(write.keys().getFirst());
            // The last insert is sent once the restore has ended.
            mustStay |= write.equals(restore.late().getLast());
            if (write.isAcknowledged() && mustStay && !present) {
                objections.add(write + " is lost, though it came after the switch or after an insert that was kept");
            }
            if (switched
                    && present
                    && write.isAcknowledged()
                    && write.answered().isBefore(restore.operation().request().started())) {
                objections.add(write + " came between T and the restore, and is still there");
            }
            mustStay |= present && write.isAcknowledged();
        }
        return objections;
    }

    private static boolean isQuiet(String namespace) {
        return !namespace.equals(Names.LATE);
    }

    private static Snapshot judged(Picture picture) {
        return Objects.requireNonNull(picture.judged()).only(RestoreRules::isQuiet);
    }
}
