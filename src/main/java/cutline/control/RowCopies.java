package cutline.control;

import cutline.chain.NamedRecords;
import cutline.chain.StoredForm;
import cutline.store.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;

/**
 * The store's copies of rows that say what a restore has yet to give back. A backup from that time lacks it, so a restore
 * into another cluster needs them. The leading group's log holder makes them before it stores any later time.
 *
 * @param rows how the ids of those rows begin
 */
public record RowCopies(ObjectStore store, String folder, List<String> rows) {
    public static final String TTL_FOLDER = "ttl-pauses/";
    public static final String RUNNING_PAUSES = "restore/paused-ttl/";
    public static final String ENDED_PAUSES = "restore/ended-ttl-pause/";
    public static final String DEFERRALS = "restore/deferred-indexes/";
    public static final List<String> ALL_ROWS = List.of(RUNNING_PAUSES, ENDED_PAUSES, DEFERRALS);

    private static final StoredForm<Copy> FORM = StoredForm.of(Copy.class);

    /** @param row the id that it had in the control table */
    public record Copy(String row, BsonDocument value) {}

    public static RowCopies ofTtlPauses(ObjectStore store) {
        return new RowCopies(store, TTL_FOLDER, List.of(RUNNING_PAUSES, ENDED_PAUSES));
    }

    public static RowCopies ofDeferrals(ObjectStore store) {
        return new RowCopies(store, "deferred-indexes/", List.of(DEFERRALS));
    }

    public static List<RowCopies> allIn(ObjectStore store) {
        return List.of(ofTtlPauses(store), ofDeferrals(store));
    }

    /** Only a row's first version is copied, as a later one adds nothing that a restore needs. */
    public void copyFrom(Table table) {
        List<Row<BsonDocument>> found = table.list(rows);
        if (!found.isEmpty()) {
            Set<String> stored = keys();
            store.each(
                    found.stream().filter(row -> !stored.contains(keyOf(row))).toList(),
                    row -> records().putIfAbsent(keyOf(row), new Copy(row.id(), row.value())));
        }
    }

    /** Gives {@code otherStore} all that it lacks. */
    public void copyTo(ObjectStore otherStore) {
        RowCopies other = new RowCopies(otherStore, folder, rows);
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
        return new NamedRecords<>(store, folder, FORM);
    }

    private String keyOf(Row<BsonDocument> row) {
        return folder + row.id().replace('/', '.');
    }
}
