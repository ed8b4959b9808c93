package cutline.control;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;

/**
 * Versioned rows with compare-and-set, all at majority. A read may be stale, so only a write proves anything. A call
 * that throws may or may not have taken effect, then or later.
 */
public interface Table {
    Optional<Row<BsonDocument>> get(String id);

    /** The rows whose id starts with one of {@code prefixes}, in order of id. */
    List<Row<BsonDocument>> list(Collection<String> prefixes);

    /** Empty if the id is taken. */
    Optional<Row<BsonDocument>> insert(String id, BsonDocument value);

    /** Empty if the row has changed or gone since {@code expected} was read. */
    Optional<Row<BsonDocument>> replace(Row<?> expected, BsonDocument value);

    /** False if the row has changed or gone since {@code expected} was read. */
    boolean delete(Row<?> expected);

    /** Deletes the rows whose id starts with {@code prefix} and with none of {@code spared}, whatever their version. It is not atomic. */
    default void deleteUnder(String prefix, Collection<String> spared) {
        list(List.of(prefix)).stream()
                .filter(row -> spared.stream().noneMatch(row.id()::startsWith))
                .forEach(this::delete);
    }

    /** The table for rows that hold users' documents. Where there are logins, an {@code operator} cannot read it. */
    default Table forDocuments() {
        return this;
    }
}
