package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReleaseTest {
    @Test
    void onlyTheTestedSeriesPass() {
        assertThat(Stream.of("7.0.34", "8.0.23", "8.3.7", "8.0.23-4").map(Release::parse))
                .allMatch(Release::isTested);
        assertThat(Stream.of("6.0.26", "7.3.4", "8.2.1", "8.30.0", "9.0.0", "17.0.1")
                        .map(Release::parse))
                .noneMatch(Release::isTested);
    }

    @Test
    void aPatchReleaseThatNoBackupCouldReadIsNotTested() {
        assertThat(Stream.of("7.0.26", "8.0.14").map(Release::parse)).allMatch(Release::isTested);
        assertThat(Stream.of("7.0.25", "8.0.13").map(Release::parse)).noneMatch(Release::isTested);
    }
}
