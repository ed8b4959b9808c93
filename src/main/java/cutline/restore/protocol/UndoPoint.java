package cutline.restore.protocol;

import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Sealing;
import cutline.past.ErasedDocuments;
import cutline.restore.plan.Scope;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.jspecify.annotations.Nullable;

/**
 * The moment just before a partial restore. Naming something that did not exist at the time asked for is taken for a
 * mistake, but not when going back to such a moment: there it removes what that restore brought.
 *
 * @param ids for a restore of single documents, those to name in order to undo it. Each is saved sealed
 * @param operation the name of its dirty span. Null for single documents, which have none, and from an earlier release
 */
public record UndoPoint(
        ClusterTime time,
        Scope scope,
        List<BsonDocument> ids,
        @Nullable String operation) {
    private static final int MOST_KEPT = 200;

    public UndoPoint(ClusterTime time, Scope scope, List<BsonDocument> ids) {
        this(time, scope, ids, null);
    }

    public static Optional<UndoPoint> at(Control control, ClusterTime time) {
        return rows(control).value(time.toString());
    }

    public static List<UndoPoint> all(Control control) {
        return rows(control).list().stream().map(Row::value).toList();
    }

    public UndoPoint opened(Sealing sealing) {
        return new UndoPoint(time, scope, ids.stream().map(sealing::open).toList(), operation);
    }

    public void save(Control control) {
        if (scope.whole()) {
            return;
        }
        Rows<UndoPoint> rows = rows(control);
        rows.put(time.toString(), this);
        // One with a dirty span stays: it alone tells an undo which collections that restore left to their clients.
        rows.list().stream()
                .filter(row -> row.value().operation() == null)
                .sorted(Comparator.comparing((Row<UndoPoint> row) -> row.value().time())
                        .reversed())
                .skip(MOST_KEPT)
                .forEach(rows.table()::delete);
    }

    /** Drops the erased ids. A point that is left with none would stand for its whole collection, so it goes. */
    public static void erase(Control control, Sealing sealing, Erasure erasure) {
        ErasedDocuments erased = ErasedDocuments.of(erasure.ids());
        Rows<UndoPoint> rows = rows(control);
        for (Row<UndoPoint> row : rows.list()) {
            UndoPoint point = row.value();
            List<BsonDocument> left = point.ids.stream()
                    .filter(key -> !erased.containsId(sealing.open(key).get("_id", BsonNull.VALUE)))
                    .toList();
            if (left.size() == point.ids.size() || Collections.disjoint(point.scope.only(), erasure.names())) {
                continue;
            }
            if (left.isEmpty()) {
                rows.delete(row);
            } else {
                rows.replace(row, new UndoPoint(point.time, point.scope, left));
            }
        }
    }

    private static Rows<UndoPoint> rows(Control control) {
        return new Rows<>(control.table(), "restore/undo-point/", UndoPoint.class);
    }
}
