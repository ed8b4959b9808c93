package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleTest {
    private static final Instant TUESDAY = Instant.parse("2027-01-05T14:03:10.250Z");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 * * * *        | 2027-01-05T15:00:00Z
            '  0  * * *  * ' | 2027-01-05T15:00:00Z
            @Hourly          | 2027-01-05T15:00:00Z
            * * * * *        | 2027-01-05T14:04:00Z
            */10 * * * * *   | 2027-01-05T14:03:20Z
            30 2 * * sun     | 2027-01-10T02:30:00Z
            30 2 * * 7       | 2027-01-10T02:30:00Z
            0 30 2 * * 0     | 2027-01-10T02:30:00Z
            sun 02:30        | 2027-01-10T02:30:00Z
            Sundays at 2:30  | 2027-01-10T02:30:00Z
            Wednesday, 23 UTC | 2027-01-06T23:00:00Z
            every thurs 0:05 | 2027-01-07T00:05:00Z
            saturday 08:00Z  | 2027-01-09T08:00:00Z
            daily 02:00      | 2027-01-06T02:00:00Z
            """)
    void findsTheNextTick(String text, Instant next) {
        Schedule schedule = new Schedule(new Schedule(text).toString());

        assertThat(schedule.firstAfter(TUESDAY)).contains(next);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "1h",
                "* * * *",
                "61 * * * *",
                "*/0 * * * *",
                "0 0 30 2 *",
                "a b c d e",
                "sun 24:00",
                "sun 2pm",
                "sun"
            })
    void refusesWhatWouldNeverRun(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Schedule(text))
                .withMessageContaining("schedule");
    }
}
