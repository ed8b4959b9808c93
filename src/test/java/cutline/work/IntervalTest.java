package cutline.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class IntervalTest {
    @Test
    void openCallsCountForNothingWhileEveryCoreIsWanted() {
        Interval busy = new Interval(1, 0, 0, 1.2, 0.8, Spent.allOn(Cause.STORE, 2), 1);

        assertThat(busy.divide(WorkKind.BUILDING, 2)).isEqualTo(Spent.allOn(Cause.COMPUTING, 1));
    }

    @Test
    void idleCoresGoToTheOpenCalls() {
        Spent waited = Spent.allOn(Cause.DISK, 3).plus(Spent.allOn(Cause.STORE, 1));

        assertThat(new Interval(1, 0, 0, 1, 0, waited, 1).divide(WorkKind.BUILDING, 4))
                .isEqualTo(new Spent(0.25, 0.1875, 0, 0.5625, 0, 0));
    }

    @Test
    void oneThreadThatAwaitsNothingIsComputing() {
        assertThat(new Interval(1, 0, 0, 1, 0, Spent.NOTHING, 0).divide(WorkKind.LOADING, 16))
                .isEqualTo(Spent.allOn(Cause.COMPUTING, 1));
    }

    @Test
    void aCallThatWasOpenWhileTheProcessWasStoppedIsNotToBlame() {
        Interval throttled = new Interval(1, 0.75, 0, 0, 0, Spent.allOn(Cause.STORE, 0.25), 0.25);

        assertThat(throttled.divide(WorkKind.BUILDING, 4)).isEqualTo(new Spent(0.75, 0.25, 0, 0, 0, 0));
    }

    @Test
    void timeWithNothingAtAllGoesToWhatTheStepWaitsFor() {
        assertThat(new Interval(1, 0, 0, 0, 0, Spent.NOTHING, 0).divide(WorkKind.RESTARTING, 4))
                .isEqualTo(Spent.allOn(Cause.SERVER, 1));
    }

    @Test
    void aWaitingHostIsIdleUnlessItsServerTakesAllTheTime() {
        assertThat(new Interval(1, 0, 0, 0, 0.5, Spent.allOn(Cause.SERVER, 0.3), 0.3).divide(WorkKind.WAITING, 4))
                .isEqualTo(Spent.allOn(Cause.OTHERS, 1));
        assertThat(new Interval(1, 0, 0, 0, 0, Spent.allOn(Cause.SERVER, 1), 1).divide(WorkKind.WAITING, 4))
                .isEqualTo(Spent.allOn(Cause.SERVER, 1));
    }

    @Property
    void allOfTheTimeGoesSomewhere(
            @ForAll WorkKind step,
            @ForAll @IntRange(min = 1, max = 64) int cores,
            @ForAll @DoubleRange(max = 1) double paused,
            @ForAll @DoubleRange(max = 40) double ran,
            @ForAll @DoubleRange(max = 1) double waitingShare) {
        double anyWaited = (1 - paused) * waitingShare;
        Spent spent = new Interval(1, paused, 0, ran, ran / 3, Spent.allOn(Cause.PEERS, anyWaited), anyWaited)
                .divide(step, cores);

        assertThat(spent.total()).isCloseTo(1, within(1e-9));
        assertThat(Cause.values()).allMatch(cause -> spent.on(cause) >= 0);
    }
}
