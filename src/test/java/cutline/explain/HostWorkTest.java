package cutline.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import cutline.base.Records;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.work.Cause;
import cutline.work.Moved;
import cutline.work.Spent;
import cutline.work.Strand;
import cutline.work.WorkKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostWorkTest {
    private final RecordedWork backup = new RecordedWork(Operation.Kind.BACKUP);
    private final Rows<HostWork> rows = HostWork.rows(backup.control, RecordedWork.ID);

    @Test
    void staysSmallHoweverOftenTheWorkChangesAndLosesNoTime() {
        RecordedWork.Host host = backup.host("a-0", 0);
        for (int round = 0; round < 5000; round++) {
            host.then(WorkKind.SURVEYING, Cause.STORE, 1 + round % 2).then(WorkKind.WAITING, Cause.OTHERS, 1);
        }
        host.end();

        HostWork work = rows.value("a-0").orElseThrow();
        assertThat(Records.toBytes(work).length).isLessThan(5000);
        Spent spent = work.tally().spans().stream().map(WorkSpan::spent).reduce(Spent.NOTHING, Spent::plus);
        assertThat(spent.store()).isCloseTo(7500, within(1e-6));
        assertThat(work.tally().end()).isEqualTo(spent.total());
    }

    @Test
    void anAgentThatRestartsGoesOnFromItsRow() {
        backup.at(5);
        writerAfter(4).write(copying(4), false, Duration.ofSeconds(3));
        backup.at(30);
        writerAfter(10).write(copying(10), false, null);

        assertThat(backup.endAt(31).hosts().getFirst().lane().spans())
                .extracting(WorkSpan::kind, WorkSpan::start, WorkSpan::end)
                .containsExactly(
                        tuple(WorkKind.COPYING, 1.0, 5.0),
                        tuple(WorkKind.ABSENT, 5.0, 20.0),
                        tuple(WorkKind.COPYING, 20.0, 30.0));
    }

    @Test
    void goesWithItsResult() {
        backup.host("a-0", 0).then(WorkKind.COPYING, Cause.SERVER, 1).end();
        backup.control.operations().forgetOldResults();
        assertThat(rows.list()).as("while it runs").hasSize(1);

        backup.endAt(2);
        backup.clock.sleep(Duration.ofDays(13));
        backup.control
                .operations()
                .finish(new Result("20270118-000000-b", Operation.Kind.BACKUP, true, null, null, 0, 0));
        backup.control.operations().forgetOldResults();
        assertThat(rows.list()).hasSize(1);

        backup.clock.sleep(Duration.ofDays(2));
        backup.control.operations().forgetOldResults();
        assertThat(rows.list()).isEmpty();
    }

    private WorkWriter writerAfter(double elapsed) {
        return new WorkWriter(
                new WorkRecorder.Site("a-0", RecordedWork.groupOf("a-0"), backup.control),
                RecordedWork.ID,
                () -> elapsed);
    }

    private static HostWork.Tally copying(double seconds) {
        return new HostWork.Tally(
                List.of(WorkSpan.unmeasured(WorkKind.COPYING, 0, seconds)), 0, Moved.NONE, new Strand.Done(0, 0));
    }
}
