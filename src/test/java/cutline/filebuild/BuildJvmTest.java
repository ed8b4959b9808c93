package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Budget;
import org.junit.jupiter.api.Test;

class BuildJvmTest {
    private static final Budget LARGE_MACHINE = new Budget(4L << 30, 32);
    private static final String LITTLE_INLINING = "-XX:FreqInlineSize=60";

    @Test
    void aSmallBuildTakesLittleOfALargeMachine() {
        assertThat(BuildJvm.sizedFor(LARGE_MACHINE, 1L << 30).command())
                .contains("-Xmx672m", "-XX:ActiveProcessorCount=10", LITTLE_INLINING);
    }

    @Test
    void aBuildOfAFewMinutesStillSparesTheCompiler() {
        assertThat(BuildJvm.sizedFor(LARGE_MACHINE, 40L << 30).command())
                .containsAll(LARGE_MACHINE.jvmOptions())
                .contains(LITTLE_INLINING);
    }

    @Test
    void everyBuildKeepsTheCompilerThatUsesTheProcessorsCipher() {
        for (long diskBytes : new long[] {0, 1, 1L << 30, 500L << 30}) {
            assertThat(BuildJvm.sizedFor(LARGE_MACHINE, diskBytes).command())
                    .noneMatch(option -> option.startsWith("-XX:TieredStopAtLevel"));
        }
    }

    @Test
    void aLargeBuildOrOneOfUnknownSizeTakesTheWholeBudget() {
        for (long diskBytes : new long[] {0, 500L << 30}) {
            assertThat(BuildJvm.sizedFor(LARGE_MACHINE, diskBytes).command())
                    .containsAll(LARGE_MACHINE.jvmOptions())
                    .doesNotContain(LITTLE_INLINING);
        }
    }

    @Test
    void onlyAHeapWithRoomToSpareIsSplitIntoRegions() {
        assertThat(BuildJvm.sizedFor(LARGE_MACHINE, 16L << 30).command())
                .contains("-XX:+UseG1GC", "-XX:ActiveProcessorCount=32");
        assertThat(BuildJvm.slackBytes(4L << 30)).isEqualTo(1L << 30);
        assertThat(BuildJvm.sizedFor(new Budget(1L << 30, 32), 0).command()).contains("-XX:+UseParallelGC");
        assertThat(BuildJvm.slackBytes(1L << 30)).isZero();
    }

    @Test
    void noBuildExceedsItsBudget() {
        Budget small = new Budget(288 << 20, 2);
        assertThat(BuildJvm.sizedFor(small, 1L << 30).command()).containsAll(small.jvmOptions());
    }
}
