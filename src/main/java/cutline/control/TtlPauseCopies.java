package cutline.control;

import cutline.chain.NamedRecords;
import cutline.chain.StoredForm;
import cutline.store.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;

/**
 * The store's copies of the rows that record pauses of TTL expiry. A backup from within a pause has plain indexes, so a restore
 * into another cluster needs them. The leading group's log holder makes them before it stores any later time.
 */
public record TtlPauseCopies(ObjectStore store) {
    public static final String FOLDER = "ttl-pauses/";
    public static final String RUNNING_ROWS = "restore/paused-ttl/";
    public static final String ENDED_ROWS = "restore/ended-ttl-pause/";

    private static final StoredForm<Copy> FORM = StoredForm.of(Copy.class);

    /** @param row the id that it had in the control table */
    public record Copy(String row, BsonDocument value) {}

    /** Only a row's first version is copied. A later one says no more than that the pause is about to end. */
    public void copyFrom(Table table) {
        List<Row<BsonDocument>> rows = table.list(List.of(RUNNING_ROWS, ENDED_ROWS));
        if (!rows.isEmpty()) {
            Set<String> stored = keys();
            store.each(
                    rows.stream().filter(row -> !stored.contains(keyOf(row))).toList(),
                    row -> records().putIfAbsent(keyOf(row), new Copy(row.id(), row.value())));
        }
    }

    /** Gives {@code other} all that it lacks. */
    public void copyTo(TtlPauseCopies other) {
        Set<String> there = other.keys();
        store.each(
                keys().stream().filter(key -> !there.contains(key)).toList(),
                key -> records().get(key).map(copy -> other.records().putIfAbsent(key, copy)));
    }

    public List<Copy> read() {
        return records().getAll(records().keys());
    }

    private Set<String> keys() {
        return new HashSet<>(records().keys());
    }

    private NamedRecords<Copy> records() {
        return new NamedRecords<>(store, FOLDER, FORM);
    }

    private static String keyOf(Row<BsonDocument> row) {
        return FOLDER + row.id().replace('/', '.');
    }
}
