package cutline.checker.rules;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import cutline.checker.record.Key;
import cutline.checker.record.Names;
import cutline.checker.record.Restore;
import cutline.checker.record.State;
import cutline.checker.record.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The writes that clients made during one restore. Its switch is one moment, which undoes all those before it and none
 * after it. The late inserts place that moment: between the last that is gone and the first that is kept.
 */
final class Meanwhile {
    private final Restore restore;
    private final State after;
    private final ListMultimap<Key, Write> writes = ArrayListMultimap.create();

    Meanwhile(Restore restore) {
        this.restore = restore;
        this.after = restore.after().mark().state();
        Stream.concat(restore.late().stream(), restore.busy().stream())
                .forEach(write -> Set.copyOf(write.keys()).forEach(key -> writes.put(key, write)));
    }

    boolean leftAlone(Key key) {
        return !writes.containsKey(key);
    }

    boolean wroteTo(String namespace) {
        return writes.keySet().stream().anyMatch(key -> key.namespace().equals(namespace));
    }

    /** {@code base} is what the restore should have left, had nobody written. */
    List<String> objections(State base, boolean switched) {
        List<String> objections = lateObjections(switched);
        Optional<Write> lastUndone = switched ? undoneInserts().reduce((_, later) -> later) : Optional.empty();
        Optional<Write> firstKept =
                switched ? acknowledgedInserts().filter(this::isKept).findFirst() : Optional.empty();
        Predicate<Write> undone = write ->
                lastUndone.filter(insert -> write.isCertainAt(insert.after())).isPresent();
        Predicate<Write> stays = write -> write.isAcknowledged()
                && (!switched
                        || firstKept
                                .filter(insert -> insert.isCertainAt(write.after()))
                                .isPresent());
        for (Key key : writes.keySet()) {
            if (!key.namespace().equals(Names.LATE)) {
                Set<Integer> allowed = ClientRecord.allowed(
                        base.at(key),
                        writes.get(key).stream().filter(undone.negate()).toList(),
                        stays);
                if (!allowed.contains(after.at(key).write())) {
                    objections.add(key + " is " + after.at(key) + " but the clients allow only writes " + allowed
                            + " of " + writes.get(key));
                }
            }
        }
        return objections;
    }

    /** The time named for undoing must hold all that the switch undid. */
    List<String> objectionsToUndo(State undo) {
        List<String> objections = new ArrayList<>(
                restore.before().mark().state().only(this::leftAlone).differencesTo(undo.only(this::leftAlone)));
        undoneInserts()
                .filter(write -> !undo.documents().containsKey(write.keys().getFirst()))
                .forEach(write -> objections.add(write + " is neither in the cluster nor at the time for undoing"));
        return objections;
    }

    private List<String> lateObjections(boolean switched) {
        List<String> objections = new ArrayList<>();
        boolean mustStay = !switched;
        for (Write write : acknowledgedInserts().toList()) {
            // The last insert is sent once the restore has ended.
            mustStay |= write.equals(restore.late().getLast());
            if (mustStay && !isKept(write)) {
                objections.add(write + " is lost, though it came after the switch or after an insert that was kept");
            }
            if (switched
                    && isKept(write)
                    && write.answered().isBefore(restore.operation().request().started())) {
                objections.add(write + " came between T and the restore, and is still there");
            }
            mustStay |= isKept(write);
        }
        return objections;
    }

    private Stream<Write> acknowledgedInserts() {
        return restore.late().stream().filter(Write::isAcknowledged);
    }

    private Stream<Write> undoneInserts() {
        return acknowledgedInserts().filter(write -> !isKept(write));
    }

    private boolean isKept(Write insert) {
        return after.documents().containsKey(insert.keys().getFirst());
    }
}
