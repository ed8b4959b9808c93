package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import cutline.base.Refused;
import java.time.Instant;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class ControlTest {
    @Test
    void aRunningRestoresDirtyMarkIsOnlyAConflict() {
        Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
        control.operations()
                .start(new Operation("r1", Operation.Kind.RESTORE, "ops", Instant.EPOCH, new BsonDocument(), null));
        control.dirtyMark().put(Rows.ONLY, new DirtyMark("r1", "1 of 2 collections was switched"));

        Refused meanwhile = catchThrowableOfType(Refused.class, control::requireClean);
        control.operations().finish(new Result("r1", Operation.Kind.RESTORE, false, null, "lost", 0, 0));
        Refused afterwards = catchThrowableOfType(Refused.class, control::requireClean);

        assertThat(meanwhile.kind()).isEqualTo(Refused.Kind.CONFLICT);
        assertThat(meanwhile).hasMessageContaining("is running").hasMessageNotContaining("accept-dirty");
        assertThat(afterwards.kind()).isNotEqualTo(Refused.Kind.CONFLICT);
        assertThat(afterwards).hasMessageContaining("accept-dirty");
    }
}
