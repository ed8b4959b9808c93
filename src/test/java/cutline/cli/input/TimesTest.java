package cutline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
    private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-05T14:03:07Z",
                "2027-01-05t14:03:07z",
                " 2027-01-05 14:03:07Z ",
                "2027-01-05 14:03:07 UTC",
                "2027-01-05T15:03:07+01:00",
                "2027-01-05 15:03:07 +0100",
                "2027-01-05 9:03:07-05",
                "2027-01-05 19:33:07 utc+5:30",
                "2027-01-05T14:03:07.000Z"
            })
    void aCalendarTimeMeansTheEndOfItsSecond(String text) {
        assertThat(Times.parse(text, BERLIN)).isEqualTo(ClusterTime.endOfSecond(Instant.parse("2027-01-05T14:03:07Z")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"1799157787,4", "1799157787, 4", "Timestamp(1799157787, 4)", "Timestamp({ t: 1799157787, i: 4 })"
            })
    void readsClusterTimesAsTheShellPrintsThem(String text) {
        assertThat(Times.parse(text, BERLIN)).isEqualTo(ClusterTime.of(1799157787, 4));
    }

    @Test
    void showsBothReadingsOfATimeWithNoZone() {
        assertThatThrownBy(() -> Times.parse("2027-01-05 14:03:07", BERLIN))
                .isInstanceOf(WrongUsage.class)
                .hasMessageContainingAll("2027-01-05T14:03:07Z", "2027-01-05T14:03:07+01:00");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            yesterday                 | not a time
            1799157787                | not a time
            2027-01-05T14:03Z         | no seconds
            2027-01-05T14:03:07.5Z    | fraction
            2027-02-30T14:03:07Z      | not on the calendar
            2027-01-05 14:03:07 CST   | one meaning
            2027-01-05T14:03:07+25:00 | not an offset
            1969-12-31T23:59:59Z      | outside
            1799157787000,1           | too large
            """)
    void namesWhatIsWrong(String text, String cause) {
        assertThatThrownBy(() -> Times.parse(text, BERLIN))
                .isInstanceOf(WrongUsage.class)
                .hasMessageContaining(cause);
    }
}
