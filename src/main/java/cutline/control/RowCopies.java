package cutline.control;

import com.google.common.collect.Sets;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.chain.NamedRecords;
import cutline.chain.StoredForm;
import cutline.store.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * The store's copies of rows that say what a restore has yet to give back. A backup from that time lacks it, so a restore
 * into another cluster needs them. The leading group's log holder makes them before it stores any later time.
 *
 * @param rows how the ids of those rows begin
 */
public record RowCopies(ObjectStore store, String folder, List<String> rows) {
    public static final String TTL_FOLDER = "ttl-pauses/";
    public static final String DEFERRALS_FOLDER = "deferred-indexes/";
    public static final String RUNNING_PAUSES = "restore/paused-ttl/";
    public static final String ENDED_PAUSES = "restore/ended-ttl-pause/";
    public static final String DEFERRALS = "restore/deferred-indexes/";
    public static final String OPEN_DEFERRALS = DEFERRALS + "open/";
    public static final String ENDED_DEFERRALS = DEFERRALS + "ended/";
    public static final List<String> ALL_ROWS = List.of(RUNNING_PAUSES, ENDED_PAUSES, DEFERRALS);

    private static final StoredForm<Copy> FORM = StoredForm.of(Copy.class);

    /** @param row the id that it had in the control table */
    public record Copy(String row, BsonDocument value) {}

    public static RowCopies ofTtlPauses(ObjectStore store) {
        return new RowCopies(store, TTL_FOLDER, List.of(RUNNING_PAUSES, ENDED_PAUSES));
    }

    public static RowCopies ofDeferrals(ObjectStore store) {
        return new RowCopies(store, DEFERRALS_FOLDER, List.of(DEFERRALS));
    }

    public static List<RowCopies> allIn(ObjectStore store) {
        return List.of(ofTtlPauses(store), ofDeferrals(store));
    }

    /** Only a row's first version is copied, as a later one adds nothing that a restore needs. */
    public void copyFrom(Table table) {
        List<Row<BsonDocument>> found = table.list(rows);
        if (!found.isEmpty()) {
            Set<String> stored = Set.copyOf(records().keysInPlace());
            store.each(
                    found.stream()
                            .filter(row -> !stored.contains(keyOf(row.id())))
                            .toList(),
                    row -> records().putIfAbsent(keyOf(row.id()), new Copy(row.id(), row.value())));
        }
    }

    /**
     * Ends, at {@code time}, what is open in the store and unknown to the cluster, as after an uninstall or on older disks.
     * Nothing else would ever end it, and it would count for every later time.
     */
    public void endForgotten(Table table, ClusterTime time) {
        Set<String> stored = keys();
        if (stored.isEmpty()) {
            return;
        }
        Set<String> known =
                table.list(rows).stream().map(row -> keyOf(row.id())).collect(Collectors.toSet());
        records().getAll(List.copyOf(Sets.difference(stored, known))).stream()
                .flatMap(copy -> endOf(copy, time).stream())
                .filter(end -> !stored.contains(keyOf(end.row())))
                .forEach(end -> table.insert(end.row(), end.value()));
    }

    /**
     * The reverse: on older disks, a row is open that the store has as ended. A stored row cannot change, so the cluster takes
     * that end, and has the same open from {@code time} under another name.
     */
    public void reopenEnded(Table table, ClusterTime time) {
        // In this order, so that a row which ends meanwhile is not taken for one.
        Set<String> stored = keys();
        List<Row<BsonDocument>> known = stored.isEmpty() ? List.of() : table.list(rows);
        Set<String> ids = known.stream().map(Row::id).collect(Collectors.toSet());
        for (Row<BsonDocument> open : known) {
            endOf(new Copy(open.id(), open.value()), time)
                    .map(Copy::row)
                    .filter(end -> stored.contains(keyOf(end)) && !ids.contains(end))
                    .flatMap(end -> records().get(keyOf(end)))
                    .ifPresent(end -> reopen(table, open, end, time));
        }
    }

    private static void reopen(Table table, Row<BsonDocument> open, Copy end, ClusterTime time) {
        BsonDocument value = RawDocument.of(open.value()).decode();
        // A pause of release 0.1.0 names no operation.
        String operation = value.getString("operation", new BsonString("")).getValue();
        String mark = "-" + time.seconds();
        table.insert(
                operation.isEmpty()
                        ? open.id() + mark
                        : open.id().replace("/" + operation + "/", "/" + operation + mark + "/"),
                value.append("operation", new BsonString(operation + mark)).append("since", time.bson()));
        table.insert(end.row(), end.value());
        table.delete(open);
    }

    private static Optional<Copy> endOf(Copy open, ClusterTime time) {
        String row = open.row();
        if (row.startsWith(RUNNING_PAUSES)) {
            return Optional.of(new Copy(
                    ENDED_PAUSES + row.substring(RUNNING_PAUSES.length()),
                    Fields.of("pause", open.value(), "at", time.bson())));
        }
        if (row.startsWith(OPEN_DEFERRALS)) {
            BsonDocument ended = RawDocument.of(open.value()).decode().append("endedAt", time.bson());
            return Optional.of(new Copy(ENDED_DEFERRALS + row.substring(OPEN_DEFERRALS.length()), ended));
        }
        return Optional.empty();
    }

    /** Gives {@code otherStore} all that it lacks. */
    public void copyTo(ObjectStore otherStore) {
        RowCopies other = new RowCopies(otherStore, folder, rows);
        Set<String> there = Set.copyOf(other.records().keysInPlace());
        store.each(
                keys().stream().filter(key -> !there.contains(key)).toList(),
                key -> records().get(key).map(copy -> other.records().putIfAbsent(key, copy)));
    }

    public List<Copy> read() {
        return records().getAll(records().keys());
    }

    /** Those that have no end in the store. */
    public List<Copy> open() {
        Set<String> stored = keys();
        return read().stream()
                .filter(copy -> endOf(copy, ClusterTime.MIN)
                        .filter(end -> !stored.contains(keyOf(end.row())))
                        .isPresent())
                .toList();
    }

    private Set<String> keys() {
        return new HashSet<>(records().keys());
    }

    private NamedRecords<Copy> records() {
        return new NamedRecords<>(store, folder, FORM);
    }

    private String keyOf(String row) {
        return folder + row.replace('/', '.');
    }
}
