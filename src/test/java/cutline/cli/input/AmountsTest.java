package cutline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AmountsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            20MB      | 20000000
            20 mb/s   | 20000000
            20M       | 20000000
            1.5GiB    | 1610612736
            .5k       | 500
            2,000,000 | 2000000
            512 bytes | 512
            """)
    void readsSizes(String text, long bytes) {
        assertThat(Amounts.bytes(text)).isEqualTo(bytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "fast", "-1MB", "0", "1,5MB", "20Mbps", "20 Mbit/s", "99999999999TB", "20MB/h"})
    void refusesOtherSizes(String text) {
        assertThatThrownBy(() -> Amounts.bytes(text))
                .isInstanceOf(WrongUsage.class)
                .hasMessageContaining(text);
    }

    @ParameterizedTest
    @CsvSource({
        "7d,P7D",
        "7 Days,P7D",
        "1w,P7D",
        "1h30m,PT90M",
        "1h 30min,PT90M",
        "1.5h,PT90M",
        "pt90m,PT90M",
        "PT90M,PT90M",
        "1H30M,PT90M",
        "3mo,P93D",
        "12 Months,P372D",
        "1y,P366D"
    })
    void readsDurations(String text, Duration duration) {
        assertThat(Amounts.duration(text)).isEqualTo(duration);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "7", "d", "-7d", "0s", "3M", "3 M", "1y3M", "7d ago", "1h30", "P1Y", "1,5h"})
    void refusesOtherDurations(String text) {
        assertThatThrownBy(() -> Amounts.duration(text))
                .isInstanceOf(WrongUsage.class)
                .hasMessageContaining(text);
    }
}
