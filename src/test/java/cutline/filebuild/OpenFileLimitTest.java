package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Refused;
import org.junit.jupiter.api.Test;

class OpenFileLimitTest {
    @Test
    void aBatchShrinksToWhatTheLimitAllows() {
        assertThat(new OpenFileLimit(1024).tables(1000)).isBetween(100, 300);
        assertThat(new OpenFileLimit(4096).tables(1000)).isEqualTo(1000);
    }

    @Test
    void aLimitThatNoBatchFitsIsRefusedByName() {
        assertThatThrownBy(new OpenFileLimit(256)::requireEnough)
                .isInstanceOf(Refused.class)
                .hasMessageContaining("ulimit -n");
    }
}
