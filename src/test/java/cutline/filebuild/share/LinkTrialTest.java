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

    @Test
    void aMemberWhoseProcessorsPayMoreForPullsThanTheyBringNeitherPullsNorServes() {
        assertThat(secondsPulling(300, new Pace(300, 250, 0.3), new Pace(800, 0, 0.8), 0, true))
                .isLessThan(35);
        assertThat(trial.mayServe()).isFalse();
    }

    @Test
    void itPullsAgainOnceThatHasBecomeCheap() {
        secondsPulling(10, new Pace(300, 250, 0.3), new Pace(800, 0, 0.8), 0, true);
        assertThat(secondsPulling(200, new Pace(700, 900, 0.7), new Pace(800, 0, 0.8), 0, true))
                .isGreaterThan(140);
    }

    @Test
    void aStarvedMemberGoesOnServingDuringItsTrial() {
        secondsPulling(10, 300, 370, 0.8, true);
        assertThat(trial.mayPull()).isFalse();
        assertThat(trial.mayServe()).isTrue();
    }

    @Test
    void pullsThatCostMuchAndBringMoreGetNoTrial() {
        assertThat(secondsPulling(100, new Pace(100, 190, 0.4), new Pace(170, 0, 0.7), 0, true))
                .isEqualTo(100);
    }

    /** As on two cores whose network runs on the same cores. */
    @Test
    void norDoPullsThatBringMoreThanTheBuilderButForAMoment() {
        for (int round = 0; round < 10; round++) {
            assertThat(secondsPulling(10, new Pace(50, 100, 0.18), new Pace(100, 0, 0.45), 0, true))
                    .isEqualTo(10);
            assertThat(secondsPulling(4, new Pace(80, 60, 0.3), new Pace(100, 0, 0.45), 0, true))
                    .isEqualTo(4);
        }
    }

    @Test
    void aTieGoesToSharingEvenIfTheJvmHasBecomeFasterMeanwhile() {
        assertThat(secondsPulling(300, new Pace(100, 90, 0.3), new Pace(600, 0, 0.58), 0, true))
                .isBetween(297.0, 299.0);
    }

    @Test
    void aSlowMemberLeavesItsProcessorsToPullsThatHaveFallenBehind() {
        assertThat(secondsResting(60, 10, 0.2, 150)).isGreaterThan(55);
        assertThat(secondsResting(60, 1, 0.2, 150)).isLessThan(1);
    }

    @Test
    void butNotIfItsLinksAreTheBound() {
        assertThat(secondsResting(300, 10, 0.3, 90)).isBetween(1.0, 15.0);
    }

    @Test
    void norIfItsBuilderHasProcessorsOfItsOwn() {
        assertThat(secondsResting(60, 10, 0.8, 150)).isZero();
    }

    /** It builds 20 MB a second and pulls 90, or only pulls. */
    private double secondsResting(int seconds, int backlog, double running, long pulledAtRest) {
        double resting = 0;
        for (int look = 0; look < 4 * seconds; look++) {
            boolean builds = trial.mayBuild();
            Pace pace = builds ? new Pace(20, 90, running) : new Pace(0, pulledAtRest, 0);
            resting += builds ? 0 : 0.25;
            trial.add(new LinkTrial.Look(
                    0.25, pace.built << 18, pace.pulled << 18, pace.running / 4, 0, true, true, builds, backlog));
        }
        return resting;
    }

    /** In MB a second, and the share of the time that the builder's threads run. */
    private record Pace(long built, long pulled, double running) {}

    /** A third is built and the rest pulled. A builder that is never starved makes 1,000 MB a second. */
    private double secondsPulling(int seconds, long withPulls, long alone, double starved, boolean areLinksBusy) {
        long built = withPulls / 3;
        return secondsPulling(
                seconds,
                new Pace(built, withPulls - built, starved > 0.5 ? (double) built / 1000 : 1 - starved),
                new Pace(alone, 0, starved > 0.5 ? (double) alone / 1000 : 1 - starved),
                starved,
                areLinksBusy);
    }

    private double secondsPulling(int seconds, Pace withPulls, Pace alone, double starved, boolean areLinksBusy) {
        double pulling = 0;
        for (int look = 0; look < 4 * seconds; look++) {
            boolean pulls = trial.mayPull();
            Pace pace = pulls ? withPulls : alone;
            pulling += pulls ? 0.25 : 0;
            trial.add(new LinkTrial.Look(
                    0.25,
                    pace.built << 18,
                    pace.pulled << 18,
                    pace.running / 4,
                    starved,
                    pulls && areLinksBusy,
                    pulls,
                    true,
                    0));
        }
        return pulling;
    }
}
