package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Group;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.base.Refused;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** What the lock and the leases need of a table, real or fake. */
public abstract class TableContract {
    private static final int CONTENDERS = 30;
    private static final BsonDocument ONE = BsonDocument.parse("{n: 1, text: '$not a path'}");
    private static final BsonDocument TWO = BsonDocument.parse("{m: 2}");
    private static final Group GROUP = new Group("id", "rs", "rs", Group.Role.SHARD);

    private final String name = UUID.randomUUID().toString();

    protected abstract Table table();

    /** Lets the database's clock move on. */
    protected abstract void pass(Duration time);

    @Test
    void exactlyOneOfManyInsertsAndReplacesWins() {
        Row<BsonDocument> inserted = onlyWinner(_ -> table().insert(name, ONE));
        onlyWinner(_ -> table().replace(inserted, TWO));

        assertThat(table().get(name).orElseThrow().value()).isEqualTo(TWO);
    }

    @Test
    void aNameIsNoPrefix() {
        Rows<DirtyMark> rows = new Rows<>(table(), name + "/", DirtyMark.class);
        List.of("a:1", "a:10", "b:1").forEach(host -> rows.insert(host, new DirtyMark(host, "")));

        assertThat(rows.named(List.of("a:1", "b:1", "c:1")))
                .extracting(row -> row.value().operation())
                .containsExactly("a:1", "b:1");
    }

    @Test
    void rowsAreDeletedByPrefix() {
        List.of("/a/1", "/a/2", "/a/2/page", "/a/3", "/b").forEach(id -> table().insert(name + id, ONE));

        table().deleteUnder(name + "/a/", List.of(name + "/a/2"));

        assertThat(table().list(List.of(name)))
                .extracting(Row::id)
                .containsExactly(name + "/a/2", name + "/a/2/page", name + "/b");
    }

    @Test
    void aVersionIsNeverUsedAgain() {
        Row<BsonDocument> first = table().insert(name, ONE).orElseThrow();
        assertThat(table().delete(first)).isTrue();
        assertThat(table().replace(first, TWO)).isEmpty();
        assertThat(table().insert(name, ONE)).isPresent();

        assertThat(table().replace(first, TWO)).isEmpty();
        assertThat(table().delete(first)).isFalse();
        assertThat(table().get(name).orElseThrow().value()).isEqualTo(ONE);
    }

    @Test
    void listsByPrefixInOrder() {
        List.of("/b/2", "/a", "/b/1", "/c").forEach(id -> table().insert(name + id, ONE));

        assertThat(table().list(List.of(name + "/c", name + "/b/")))
                .map(Row::id)
                .containsExactly(name + "/b/1", name + "/b/2", name + "/c");
    }

    @Test
    void aLeasePassesOnOnlyOnceItHasExpiredAndThenFencesItsHolder() {
        Leases leases = control().leases();
        Row<Lease> first = onlyWinner(i -> leases.claim(name, GROUP, "host", "first" + i));
        assertThat(leases.claim(name, GROUP, "host", "early")).isEmpty();

        pass(Leases.TERM.plusMillis(100));
        Row<Lease> second = onlyWinner(i -> leases.claim(name, GROUP, "host", "second" + i));

        assertThat(second.value().claimed().token()).isEqualTo(2);
        assertThatThrownBy(() -> leases.change(first, UnaryOperator.identity())).isInstanceOf(Fenced.class);
    }

    @Test
    void oneOperationRunsAndTheOthersAreToldWhich() {
        Operations operations = control().operations();
        String winner = onlyWinner(i -> tryStart(operations, name + i));

        assertThatThrownBy(() -> operations.start(operation("late")))
                .isInstanceOf(Refused.class)
                .hasMessageContainingAll(winner, "2027-01-05T14:03:07Z", "ada@laptop");
        operations.start(operation(winner));
        operations.release("late");
        assertThat(operations.running()).map(Operation::id).contains(winner);

        Result failed = new Result(winner, Operation.Kind.BACKUP, false, null, "cancelled", 0, 0);
        operations.finish(failed);
        assertThat(operations.finish(new Result(winner, Operation.Kind.BACKUP, true, null, null, 0, 0)))
                .isEqualTo(failed);
        assertThat(operations.running()).isEmpty();
    }

    private static Optional<String> tryStart(Operations operations, String id) {
        try {
            operations.start(operation(id));
            return Optional.of(id);
        } catch (Refused refused) {
            return Optional.empty();
        }
    }

    private static Operation operation(String id) {
        return new Operation(id, Operation.Kind.BACKUP, "ada@laptop", Instant.parse("2027-01-05T14:03:07Z"), ONE, null);
    }

    private Control control() {
        return new Control(table(), new Silence());
    }

    private static <T> T onlyWinner(IntFunction<Optional<T>> attempt) {
        List<T> winners =
                Parallel.map(CONTENDERS, IntStream.range(0, CONTENDERS).boxed().toList(), attempt::apply).stream()
                        .flatMap(Optional::stream)
                        .toList();
        assertThat(winners).hasSize(1);
        return winners.getFirst();
    }
}
