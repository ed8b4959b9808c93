package cutline.work;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Parallel;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkTest {
    private final Strand strand = new Strand(WorkKind.PREPARING);

    @Test
    void threadsThatItStartsAreOnItsStrand() {
        try (Work.Scope _ = Work.on(strand)) {
            Parallel.forEach(2, List.of(3, 4), bytes -> Work.count(Moved.Kind.STORE, bytes));
        }
        Work.count(Moved.Kind.STORE, 100);

        assertThat(strand.takeMoved().store()).isEqualTo(7);
        assertThat(strand.takeMoved()).isEqualTo(Moved.NONE);
    }

    @Test
    void aWaitWithinAWaitCountsAsTheOuterOne() {
        try (Work.Scope _ = Work.on(strand)) {
            Spent open = Work.await(Cause.PEERS, () -> Work.await(Cause.STORE, () -> Spent.by(strand::waitsFor)));

            assertThat(open).isEqualTo(Spent.allOn(Cause.PEERS, 1));
            assertThat(Spent.by(strand::waitsFor)).isEqualTo(Spent.NOTHING);
        }
    }

    @Test
    void aTaskLeavesItsCallersStepAsItWas() {
        try (Work.Scope _ = Work.on(strand)) {
            Work.aside(() -> Work.enter(WorkKind.LOADING));
        }

        assertThat(strand.step()).isEqualTo(WorkKind.PREPARING);
    }

    @Test
    void theKernelIsAskedHowLongThreadsRan() {
        ProcessorTime processor = new ProcessorTime();

        assertThat(processor.take().ran()).as("this JVM has run").isPositive();
    }
}
