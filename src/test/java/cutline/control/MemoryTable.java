package cutline.control;

import cutline.base.Clock;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.bson.BsonDocument;

/** The control rows in memory. {@link TableContract} holds it to the behaviour of the real table. */
public final class MemoryTable implements Table {
    private final Clock clock;
    private final Map<String, Row<BsonDocument>> rows = new TreeMap<>();
    private long writes;

    public MemoryTable(Clock clock) {
        this.clock = clock;
    }

    @Override
    public synchronized Optional<Row<BsonDocument>> get(String id) {
        return Optional.ofNullable(rows.get(id)).map(this::readNow);
    }

    @Override
    public synchronized List<Row<BsonDocument>> list(Collection<String> prefixes) {
        return rows.values().stream()
                .filter(row -> prefixes.stream().anyMatch(row.id()::startsWith))
                .map(this::readNow)
                .toList();
    }

    @Override
    public synchronized Optional<Row<BsonDocument>> insert(String id, BsonDocument value) {
        return rows.containsKey(id) ? Optional.empty() : Optional.of(write(id, value));
    }

    @Override
    public synchronized Optional<Row<BsonDocument>> replace(Row<?> expected, BsonDocument value) {
        return isUnchanged(expected) ? Optional.of(write(expected.id(), value)) : Optional.empty();
    }

    @Override
    public synchronized boolean delete(Row<?> expected) {
        return isUnchanged(expected) && rows.remove(expected.id()) != null;
    }

    private boolean isUnchanged(Row<?> expected) {
        Row<BsonDocument> row = rows.get(expected.id());
        return row != null && row.version().equals(expected.version());
    }

    private Row<BsonDocument> write(String id, BsonDocument value) {
        Row<BsonDocument> row = new Row<>(id, new UUID(0, ++writes), clock.now(), clock.now(), value.clone());
        rows.put(id, row);
        return row;
    }

    private Row<BsonDocument> readNow(Row<BsonDocument> row) {
        return new Row<>(row.id(), row.version(), row.writtenAt(), clock.now(), row.value());
    }
}
