package cutline.control;

import com.google.common.base.Suppliers;
import cutline.base.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/**
 * Answers repeated reads of some rows from memory, so that a loop may look at them as often as it likes. Writers announce
 * what they change, and readers then {@link #forget} it. An announcement may be lost, so no answer is kept for long.
 */
public final class CachedTable implements Table {
    static final Duration KEPT_FOR = Duration.ofSeconds(2);

    private record Read(boolean ofDocuments, boolean isListing, List<String> prefixes) {}

    private record Answer(Duration askedAt, Supplier<List<Row<BsonDocument>>> rows) {}

    private final Table table;
    private final boolean ofDocuments;
    private final Clock clock;
    private final Predicate<String> cached;
    private final Consumer<String> announce;
    private final Map<Read, Answer> answers;

    /**
     * @param cached is asked about the id or prefix of each call
     * @param announce is given the id of each of those rows that a call may have written
     */
    public CachedTable(Table table, Clock clock, Predicate<String> cached, Consumer<String> announce) {
        this(table, false, clock, cached, announce, new ConcurrentHashMap<>());
    }

    private CachedTable(
            Table table,
            boolean ofDocuments,
            Clock clock,
            Predicate<String> cached,
            Consumer<String> announce,
            Map<Read, Answer> answers) {
        this.table = table;
        this.ofDocuments = ofDocuments;
        this.clock = clock;
        this.cached = cached;
        this.announce = announce;
        this.answers = answers;
    }

    /** Drops every answer that the row {@code id} could be part of. */
    public void forget(String id) {
        answers.keySet().removeIf(read -> read.prefixes().stream().anyMatch(id::startsWith));
    }

    public void forgetAll() {
        answers.clear();
    }

    @Override
    public Optional<Row<BsonDocument>> get(String id) {
        return read(
                        new Read(ofDocuments, false, List.of(id)),
                        () -> table.get(id).stream().toList())
                .stream()
                .findAny();
    }

    @Override
    public List<Row<BsonDocument>> list(Collection<String> prefixes) {
        return read(new Read(ofDocuments, true, List.copyOf(prefixes)), () -> table.list(prefixes));
    }

    @Override
    public Optional<Row<BsonDocument>> insert(String id, BsonDocument value) {
        return write(id, () -> table.insert(id, value));
    }

    @Override
    public Optional<Row<BsonDocument>> replace(Row<?> expected, BsonDocument value) {
        return write(expected.id(), () -> table.replace(expected, value));
    }

    @Override
    public boolean delete(Row<?> expected) {
        return write(expected.id(), () -> table.delete(expected));
    }

    @Override
    public void deleteUnder(String prefix, Collection<String> spared) {
        try {
            table.deleteUnder(prefix, spared);
        } finally {
            forgetAll();
        }
    }

    @Override
    public Table forDocuments() {
        return new CachedTable(table.forDocuments(), true, clock, cached, announce, answers);
    }

    /** The answer is entered before it is asked for, so that news which comes during the read removes it. */
    private List<Row<BsonDocument>> read(Read read, Supplier<List<Row<BsonDocument>>> ask) {
        if (!read.prefixes().stream().allMatch(cached)) {
            return ask.get();
        }
        answers.values().removeIf(answer -> clock.since(answer.askedAt()).compareTo(KEPT_FOR) >= 0);
        return answers.computeIfAbsent(read, _ -> new Answer(clock.uptime(), Suppliers.memoize(ask::get)))
                .rows()
                .get();
    }

    /** A write that is refused shows the answer to be stale, too. */
    private <T> T write(String id, Supplier<T> write) {
        try {
            return write.get();
        } finally {
            forget(id);
            if (cached.test(id)) {
                announce.accept(id);
            }
        }
    }
}
