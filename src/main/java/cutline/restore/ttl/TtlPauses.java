package cutline.restore.ttl;

import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.RowCopies;
import cutline.control.Rows;
import cutline.past.Name;
import cutline.restore.plan.Request;
import cutline.restore.schema.TtlRules.Rule;
import cutline.store.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The expiry times that restored collections do not have yet. A backup from within a pause lacks them, so a pause that has
 * ended is remembered too, for a restore to such a time.
 */
public final class TtlPauses {
    private final Control control;
    private final Rows<Pause> running;
    private final Rows<Ended> ended;

    /** When a pause ends. */
    public enum Until {
        /** Its restore has succeeded. */
        SUCCESS,
        /** The operator asks. */
        ASKED,
        /** As soon as can be: the operator has asked. */
        NOW
    }

    /** The rules of one collection. Release 0.1.0 wrote only the first two fields. */
    public record Pause(
            UUID collection,
            List<Rule> rules,
            @Nullable Name name,
            @Nullable String operation,
            @Nullable ClusterTime since,
            @Nullable Until until) {
        public boolean waitsForOperator() {
            return until == null || until == Until.ASKED;
        }

        /** For the copy that has taken the collection's place. */
        Pause of(UUID copy, @Nullable Name nameOfCopy) {
            return new Pause(copy, rules, nameOfCopy, operation, since, until);
        }

        Pause resumed() {
            return new Pause(collection, rules, name, operation, since, Until.NOW);
        }
    }

    public record Ended(Pause pause, ClusterTime at) {}

    public TtlPauses(Control control) {
        this.control = control;
        this.running = new Rows<>(control.table(), RowCopies.RUNNING_PAUSES, Pause.class);
        this.ended = new Rows<>(control.table(), RowCopies.ENDED_PAUSES, Ended.class);
    }

    /** One that has ended stays so, though a replaced leader should save it again. */
    public List<Row<Pause>> running() {
        List<Row<Pause>> rows = running.list();
        if (rows.isEmpty()) {
            return rows;
        }
        Set<String> over = ended.list().stream().map(row -> key(row, ended)).collect(Collectors.toSet());
        rows.stream().filter(row -> over.contains(key(row, running))).forEach(running.table()::delete);
        return rows.stream().filter(row -> !over.contains(key(row, running))).toList();
    }

    /** The collections, as they were called when their pause began. A running restore is about to end its own. */
    public List<String> names() {
        String restoring = control.operations().running().map(Operation::id).orElse("");
        return running().stream()
                .map(Row::value)
                .filter(pause -> !restoring.equals(pause.operation()))
                .map(pause -> String.valueOf(
                        pause.name() == null ? pause.collection() : pause.name().visible()))
                .distinct()
                .sorted()
                .toList();
    }

    /** Those that were running at the time that {@code request} restores, in the cluster that it restores from. */
    public List<Pause> at(Request request, ObjectStore source) {
        return request.from() == null ? at(request.time(), source) : storedAt(source, request.time());
    }

    /** Those that were running at {@code time}. */
    public List<Pause> at(ClusterTime time, ObjectStore own) {
        // In this order, so that one which ends meanwhile is not missed.
        List<Pause> open = running().stream().map(Row::value).toList();
        List<Ended> over = ended.list().stream().map(Row::value).toList();
        // The store outlasts the rows: it keeps backups from before the floor, and survives an uninstall.
        Set<String> known = Stream.concat(open.stream(), over.stream().map(Ended::pause))
                .map(TtlPauses::identity)
                .collect(Collectors.toSet());
        return Stream.concat(
                        at(time, open, over).stream(),
                        storedAt(own, time).stream().filter(pause -> !known.contains(identity(pause))))
                .toList();
    }

    private static String identity(Pause pause) {
        return pause.collection() + "/" + pause.operation();
    }

    /** The same for the cluster whose store {@code source} is. */
    public static List<Pause> storedAt(ObjectStore source, ClusterTime time) {
        Map<String, Pause> begun = new HashMap<>();
        Map<String, Ended> over = new HashMap<>();
        for (RowCopies.Copy copy : RowCopies.ofTtlPauses(source).read()) {
            if (copy.row().startsWith(RowCopies.ENDED_PAUSES)) {
                String key = copy.row().substring(RowCopies.ENDED_PAUSES.length());
                over.put(key, Records.fromDocument(copy.value(), Ended.class));
            } else {
                String key = copy.row().substring(RowCopies.RUNNING_PAUSES.length());
                begun.put(key, Records.fromDocument(copy.value(), Pause.class));
            }
        }
        begun.keySet().removeAll(over.keySet());
        return at(time, List.copyOf(begun.values()), List.copyOf(over.values()));
    }

    private static List<Pause> at(ClusterTime time, List<Pause> open, List<Ended> over) {
        return Stream.concat(
                        open.stream(),
                        over.stream()
                                .filter(pause -> !pause.at().isBefore(time))
                                .map(Ended::pause))
                .filter(pause -> pause.since() == null || pause.since().isBefore(time))
                .toList();
    }

    /** It does nothing if it has been saved before. */
    public void begin(Pause pause) {
        running.insert(pause.collection() + "/" + pause.operation() + "/" + pause.until(), pause);
    }

    /** The row gets a new version, also if this was asked before. */
    void askToResume(Row<Pause> row) {
        running.replace(row, row.value().resumed());
    }

    public void end(Row<Pause> row, ClusterTime now) {
        ended.insert(key(row, running), new Ended(row.value(), now));
        running.deleteIf(key(row, running), _ -> true);
    }

    private static String key(Row<?> row, Rows<?> among) {
        return row.id().substring(among.prefix().length());
    }
}
