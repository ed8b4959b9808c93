package cutline.filebuild.share;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkTrialTest {
    private final LinkTrial trial = new LinkTrial();

    @Test
    void aMemberWhoseLinkIsTheBoundStopsPullingUntilItsStoreGetsSlow() {
        assertThat(secondsPulling(100, 300, 370, 0.8, true)).isLessThan(3);
        assertThat(secondsPulling(30, 300, 200, 0.8, true)).isGreaterThan(20);
    }

    @Test
    void aMemberWhoseStoreIsTheBoundOnlyTriesItNowAndThen() {
        assertThat(secondsPulling(300, 300, 180, 0.8, true)).isBetween(280.0, 299.0);
    }

    @Test
    void aBuilderThatNoLongerWaitsEndsATrial() {
        assertThat(secondsPulling(10, 300, 370, 0.8, true)).isLessThan(3);
        assertThat(secondsPulling(10, 300, 370, 0.1, true)).isGreaterThan(7);
    }

    @Test
    void aStoreThatStopsAnsweringEndsATrial() {
        assertThat(secondsPulling(30, 300, 0, 1, true)).isGreaterThan(24);
    }

    @Test
    void aBusyBuilderOrAnIdleLinkGivesNoReasonToTry() {
        assertThat(secondsPulling(100, 300, 370, 0.1, true)).isEqualTo(100);
        assertThat(secondsPulling(100, 300, 370, 0.8, false)).isEqualTo(100);
    }

    /** The rates are in MB a second. */
    private double secondsPulling(int seconds, long withPulls, long alone, double starved, boolean areLinksBusy) {
        double pulling = 0;
        for (int look = 0; look < 4 * seconds; look++) {
            boolean pulls = trial.mayPull();
            pulling += pulls ? 0.25 : 0;
            trial.add(
                    new LinkTrial.Look(0.25, (pulls ? withPulls : alone) << 18, starved, pulls && areLinksBusy, pulls));
        }
        return pulling;
    }
}
