package cutline.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnitsTest {
    @ParameterizedTest
    @CsvSource({"999,999 B", "1000,1.0 KB", "999999,1.0 MB", "750000000000,750.0 GB", "9223372036854775807,9.2 EB"})
    void roundsSizes(long bytes, String text) {
        assertThat(Units.bytes(bytes)).isEqualTo(text);
    }

    @ParameterizedTest
    @CsvSource({"-PT5S,0s", "PT59S,59s", "PT200S,3m20s", "PT61M,1h1m", "P7D,7d"})
    void roundsSpans(Duration span, String text) {
        assertThat(Units.span(span)).isEqualTo(text);
    }
}
