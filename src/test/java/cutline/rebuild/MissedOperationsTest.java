package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Silence;
import java.time.Instant;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class MissedOperationsTest {
    private final Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
    private final DirtySpans spans = new DirtySpans(control);

    @Test
    void aRestoreThatTheLogLacksInWholeOrInPartIsRefused() {
        spans.begin("r1", at(100));
        spans.end(at(110));

        for (long second : new long[] {90, 105}) {
            assertThatThrownBy(logEndingAt(second)::requireNoSwitch)
                    .isInstanceOf(Refused.class)
                    .hasMessageContainingAll("restore r1", "restore the whole cluster");
        }
        assertThatCode(logEndingAt(110)::requireNoSwitch).doesNotThrowAnyException();
    }

    @Test
    void oneThatIsCancelledBeforeItsSwitchIsNot() {
        control.operations()
                .start(new Operation("r1", Operation.Kind.RESTORE, "ops", Instant.EPOCH, new BsonDocument(), null));
        spans.begin("r1", at(100));
        assertThatCode(logEndingAt(90)::requireNoSwitch).doesNotThrowAnyException();

        spans.abandon("r1", at(100));
        finish("r1", Operation.Kind.RESTORE, false);
        assertThatCode(logEndingAt(90)::requireNoSwitch).doesNotThrowAnyException();
    }

    @Test
    void aPromotionThatTheLogLacksIsRefused() {
        long second = finish("s1", Operation.Kind.STANDBY, true);

        assertThatThrownBy(logEndingAt(second)::requireNoSwitch).hasMessageContaining("standby s1");
        assertThatCode(logEndingAt(second + 1)::requireNoSwitch).doesNotThrowAnyException();
    }

    @Test
    void anUndoAndARestoreWithNoSwitchAreNamed() {
        spans.begin("switched", at(1));
        spans.end(at(2));
        finish("switched", Operation.Kind.RESTORE, true);
        finish("backup", Operation.Kind.BACKUP, true);
        finish("cancelled", Operation.Kind.RESTORE, false);
        finish("copy", Operation.Kind.RESTORE, true);
        long second = finish("u1", Operation.Kind.UNDO, true);

        assertThatCode(logEndingAt(second)::requireNoSwitch).doesNotThrowAnyException();
        assertThat(logEndingAt(second).remarks())
                .satisfiesExactlyInAnyOrder(
                        remark -> assertThat(remark).contains("restore copy"),
                        remark -> assertThat(remark).contains("undo u1"));
        assertThat(logEndingAt(second + 1).remarks()).isEmpty();
    }

    /** Returns the second of its result. */
    private long finish(String id, Operation.Kind kind, boolean done) {
        control.operations().finish(new Result(id, kind, done, null, null, 0, 0));
        return control.operations().results().get(id).orElseThrow().writtenAt().getEpochSecond();
    }

    private MissedOperations logEndingAt(long second) {
        return new MissedOperations(control, "lost", new LogEnd(at(second), at(second)));
    }

    private static ClusterTime at(long second) {
        return ClusterTime.of(second, 1);
    }
}
