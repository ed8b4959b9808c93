package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MongoVersionsTest {
    @Test
    void onlyTheTestedSeriesPass() {
        assertThat(new String[] {"7.0.34", "8.0.23", "8.3.7"}).allMatch(MongoVersions::isTested);
        assertThat(new String[] {"6.0.26", "7.3.4", "8.2.1", "8.30.0", "9.0.0", "17.0.1"})
                .noneMatch(MongoVersions::isTested);
    }
}
