package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Refused;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveLockTest {
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Operations operations = control.operations();
    private final Operation backup =
            new Operation("b1", Operation.Kind.BACKUP, "ann", clock.now(), new BsonDocument(), null);
    private final Row<Settings> read = control.settings().put(Rows.ONLY, in("first"));
    private final MoveLock move = new MoveLock(control);

    @Test
    void noOperationStartsDuringAMoveNorAMoveDuringAnOperation() {
        move.hold();
        clock.sleep(Duration.ofSeconds(40));
        operations.voidRequests();
        operations.voidOldRequests();
        assertThatThrownBy(() -> operations.start(backup)).isInstanceOf(Refused.class);
        move.hold();
        assertThat(control.settings().replace(read, in("copy"))).isPresent();
        move.close();

        operations.start(backup);

        assertThatThrownBy(new MoveLock(control)::hold).hasMessageContaining("the store cannot change while");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aPausedMoveHoldsNothingUpForLongAndCannotFinishAfterwards(int remover) {
        move.hold();
        clock.sleep(Duration.ofMinutes(2));
        Runnable anotherInit = () -> {
            try (MoveLock another = new MoveLock(control)) {
                another.hold();
            }
        };
        List.<Runnable>of(() -> {}, operations::voidOldRequests, anotherInit)
                .get(remover)
                .run();

        operations.start(backup);

        assertThat(control.settings().replace(read, in("copy"))).isEmpty();
        move.close();
        assertThat(operations.isRunning("b1")).isTrue();
    }

    @Test
    void aMoveMayBeginOnAStandbyButCannotFinishAfterItsEnd() {
        operations.start(new Operation("s1", Operation.Kind.STANDBY, "ann", clock.now(), new BsonDocument(), null));
        move.hold();
        Row<Settings> moved = control.settings().replace(read, in("second")).orElseThrow();
        move.hold();
        assertThat(operations.isRunning("s1")).isTrue();

        operations.finish(new Result("s1", Operation.Kind.STANDBY, true, null, null, 0, 0));

        assertThat(control.settings().replace(moved, in("third"))).isEmpty();
    }

    private static Settings in(String prefix) {
        return new Settings(
                new StoreAddress("backups", prefix, "http://127.0.0.1:1"), null, Duration.ofDays(7), true, null);
    }
}
