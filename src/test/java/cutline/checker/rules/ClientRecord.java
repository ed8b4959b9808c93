package cutline.checker.rules;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import cutline.checker.record.Era;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.Mark;
import cutline.checker.record.Names;
import cutline.checker.record.Seen;
import cutline.checker.record.State;
import cutline.checker.record.Times;
import cutline.checker.record.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.bson.BsonTimestamp;

/** What the clients' own requests and replies allow a document to be at a time, with no help from a snapshot at it. */
final class ClientRecord {
    private final List<Era> eras;
    private final ListMultimap<Key, Write> writes = ArrayListMultimap.create();

    ClientRecord(History history) {
        eras = history.all(Era.class);
        history.all(Write.class).forEach(write -> Set.copyOf(write.keys()).forEach(key -> writes.put(key, write)));
    }

    List<Write> writesOf(Key key) {
        return writes.get(key);
    }

    List<String> objectionsTo(State state, Predicate<Key> scope, BsonTimestamp time) {
        Mark start = eras.reversed().stream()
                .map(Era::start)
                .filter(mark -> !Times.isBefore(time, mark.time()))
                .findFirst()
                .orElseThrow();
        List<String> objections = new ArrayList<>();
        for (Key key : Sets.union(
                Sets.union(start.state().documents().keySet(), state.documents().keySet()), writes.keySet())) {
            if (Names.isSteady(key.namespace()) && scope.test(key)) {
                List<Write> since = writes.get(key).stream()
                        .filter(write -> !write.isAcknowledged() || !write.isPossibleAt(start.time()))
                        .filter(write -> write.isPossibleAt(time))
                        .toList();
                Set<Integer> allowed = allowed(start.state().at(key), since, write -> write.isCertainAt(time));
                if (!allowed.contains(state.at(key).write())) {
                    objections.add(key + " is " + state.at(key) + " but the clients allow only writes " + allowed
                            + (since.isEmpty() ? "" : "; the last was " + since.getLast()));
                }
            }
        }
        return objections;
    }

    /** A write with an unknown outcome may land at any later time, even after the next one. */
    static Set<Integer> allowed(Seen atStart, List<Write> since, Predicate<Write> certain) {
        Set<Integer> acknowledged = new HashSet<>(Set.of(atStart.write()));
        Set<Integer> unknown = new HashSet<>();
        for (Write write : since) {
            if (certain.test(write)) {
                acknowledged.clear();
            }
            (write.isAcknowledged() ? acknowledged : unknown).add(write.leaves());
        }
        return Sets.union(acknowledged, unknown);
    }
}
