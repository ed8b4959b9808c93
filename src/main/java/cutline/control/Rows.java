package cutline.control;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import cutline.base.NewerRelease;
import cutline.base.Records;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.bson.BSONException;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.codecs.configuration.CodecConfigurationException;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link Table} that hold one kind of record. Each id is {@code prefix} and then a name. */
public record Rows<T extends Record>(Table table, String prefix, Class<T> type) {
    /** The name of a row that is the only one of its kind. */
    public static final String ONLY = "";

    static final String LEAST_WRITER = "leastWriter";

    public Optional<Row<T>> get(String name) {
        return table.get(prefix + name).map(this::decode);
    }

    public Optional<T> value(String name) {
        return get(name).map(Row::value);
    }

    public List<Row<T>> list() {
        return among(table.list(List.of(prefix)));
    }

    /** Those of {@code names} that exist, in one read. There must be at least one name. */
    public List<Row<T>> named(List<String> names) {
        List<String> ids = Lists.transform(names, prefix::concat);
        return among(
                table.list(ids).stream().filter(row -> ids.contains(row.id())).toList());
    }

    /** This kind's rows out of a wider listing. */
    public List<Row<T>> among(List<Row<BsonDocument>> rows) {
        return rows.stream()
                .filter(row -> row.id().startsWith(prefix))
                .map(this::decode)
                .toList();
    }

    public Optional<Row<T>> insert(String name, T value) {
        return table.insert(prefix + name, Records.toDocument(value)).map(row -> row.with(value));
    }

    public Optional<Row<T>> replace(Row<T> expected, T value) {
        return table.replace(expected.requireWritable(), Records.toDocument(value))
                .map(row -> row.with(value));
    }

    /** Inserts or replaces, going by {@code seen}. Empty if the row is no longer as it was then. */
    public Optional<Row<T>> writeOver(Optional<Row<T>> seen, String name, T value) {
        return seen.isPresent() ? replace(seen.get(), value) : insert(name, value);
    }

    /** Writes whatever is there. */
    public Row<T> put(String name, T value) {
        while (true) {
            Optional<Row<T>> written = writeOver(get(name), name, value);
            if (written.isPresent()) {
                return written.get();
            }
        }
    }

    /** The same, without a read if {@code last} is still what is there. */
    public Row<T> put(String name, T value, @Nullable Row<T> last) {
        return Optional.ofNullable(last).flatMap(row -> replace(row, value)).orElseGet(() -> put(name, value));
    }

    /** Changes a row if there is one. {@code change} may run more than once, and may throw to give up. */
    public Optional<T> update(String name, UnaryOperator<T> change) {
        while (true) {
            Optional<Row<T>> current = get(name);
            Optional<T> changed = current.map(Row::value).map(change);
            if (changed.isEmpty()
                    || changed.get().equals(current.orElseThrow().value())
                    || replace(current.orElseThrow(), changed.get()).isPresent()) {
                return changed;
            }
        }
    }

    /** The same for a row that counts as {@code absent} until there is one. */
    public void change(String name, T absent, UnaryOperator<T> change) {
        while (true) {
            Optional<Row<T>> current = get(name);
            T before = current.map(Row::value).orElse(absent);
            T after = change.apply(before);
            if (after.equals(before) || writeOver(current, name, after).isPresent()) {
                return;
            }
        }
    }

    /** False if the row has changed or gone since it was read. */
    public boolean delete(Row<T> expected) {
        return table.delete(expected.requireWritable());
    }

    public void deleteIf(String name, Predicate<T> condition) {
        while (true) {
            Optional<Row<T>> current = get(name).filter(row -> condition.test(row.value()));
            if (current.isEmpty() || delete(current.get())) {
                return;
            }
        }
    }

    /** One try for each: a row that changes meanwhile stays. */
    public void deleteAll(Predicate<Row<T>> condition) {
        list().stream().filter(condition).forEach(this::delete);
    }

    public void deleteAll() {
        deleteAll(_ -> true);
    }

    /** Decodes what any release may have written. {@code what} names it, should this release not understand it. */
    static <T extends Record> T decode(String what, BsonDocument document, Class<T> type) {
        try {
            return Records.fromDocument(document, type);
        } catch (BSONException | CodecConfigurationException | IllegalArgumentException e) {
            throw new NewerRelease(
                    what, String.valueOf(Throwables.getRootCause(e).getMessage()));
        }
    }

    static int leastWriter(BsonDocument document) {
        return document.getNumber(LEAST_WRITER, new BsonInt32(0)).intValue();
    }

    private Row<T> decode(Row<BsonDocument> row) {
        T value = decode("the control row '" + row.id() + "'", withKnownKind(row.value()), type);
        return new Row<>(row.id(), row.version(), row.writtenAt(), row.readAt(), value, leastWriter(row.value()));
    }

    /** The lock and the results must stay readable whatever kind of operation a later release adds. */
    private BsonDocument withKnownKind(BsonDocument value) {
        return type == Operation.class || type == Result.class ? Operation.Kind.knownIn(value) : value;
    }
}
