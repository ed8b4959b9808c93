package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.mongodb.MongoTimeoutException;
import cutline.cli.output.ProgressLine;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Operations;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Silence;
import cutline.control.Table;
import cutline.store.MemoryStore;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrdersTest {
    private static final Operation RESTORE = operation("restore", Operation.Kind.RESTORE);
    private static final Operation BACKUP = operation("backup", Operation.Kind.BACKUP);

    private final ManualClock clock = new ManualClock();
    private final Table table = new MemoryTable(clock);
    private final Operations others = new Control(table, new Silence()).operations();
    private final List<Callable<?>> heldBack = new ArrayList<>();

    @Test
    void aRequestThatArrivesAfterTheCommandHasFailedStartsNothing() throws Exception {
        assertThatThrownBy(() -> Orders.place(holdingBack("insert"), RESTORE, ""))
                .isNotInstanceOf(UnknownOutcome.class);

        heldBack.getFirst().call();

        assertThat(others.running()).isEmpty();
        others.start(BACKUP);
        assertThat(others.running()).contains(BACKUP);
    }

    @Test
    void oneThatMayStartItIsNamedAndNotCalledFailed() {
        assertThatThrownBy(() -> Orders.place(holdingBack("replace"), RESTORE, ""))
                .isInstanceOf(UnknownOutcome.class)
                .hasMessageContaining("cutline wait restore");
    }

    @ParameterizedTest
    @ValueSource(strings = {"another operation", "wait", "time"})
    void andItCannotStartItAfter(String what) throws Exception {
        assertThatThrownBy(() -> Orders.place(holdingBack("replace"), RESTORE, ""));
        switch (what) {
            case "wait" -> {
                ProgressLine silent = new ProgressLine(new PrintWriter(new StringWriter()), false, clock);
                Waiter waiter =
                        new Waiter(new Control(table, new Silence()), _ -> new MemoryStore(), clock, silent, "restore");
                assertThatThrownBy(() -> waiter.await(null)).hasMessageContaining("there is no");
            }
            case "time" -> {
                clock.sleep(Duration.ofSeconds(31));
                others.voidOldRequests();
            }
            default -> {
                others.start(BACKUP);
                others.finish(done(BACKUP));
            }
        }

        heldBack.getFirst().call();

        assertThat(others.running()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneThatRanWhileItsReplyWasLostIsNeitherRefusedNorRunAgain(boolean anotherHasBegun) {
        Table losingTheReply = Reflection.newProxy(Table.class, (_, method, arguments) -> {
            Object reply = method.invoke(table, arguments);
            if (others.isRunning(RESTORE.id()) && !others.hasEnded(RESTORE.id())) {
                others.finish(done(RESTORE));
                if (anotherHasBegun) {
                    others.start(BACKUP);
                }
                throw new MongoTimeoutException("the reply was lost");
            }
            return reply;
        });

        Orders.place(new Control(losingTheReply, new Silence()), RESTORE, "");

        assertThat(others.lock().value(Rows.ONLY)).isEqualTo(Optional.of(BACKUP).filter(_ -> anotherHasBegun));
    }

    /** The error is one that no command retries, which stands for the last of many. */
    private Control holdingBack(String request) {
        Table frozen = Reflection.newProxy(Table.class, (_, method, arguments) -> {
            if (method.getName().equals(request)) {
                heldBack.add(() -> method.invoke(table, arguments));
                throw new IllegalStateException("no reply");
            }
            return method.invoke(table, arguments);
        });
        return new Control(frozen, new Silence());
    }

    private static Operation operation(String id, Operation.Kind kind) {
        return new Operation(id, kind, "ann", Instant.EPOCH, new BsonDocument(), null);
    }

    private static Result done(Operation operation) {
        return new Result(operation.id(), operation.kind(), true, null, null, 0, 0);
    }
}
