package cutline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.cli.input.Times.Rounding;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
    private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");
    private static final Instant NOW = Instant.parse("2027-01-05T14:08:07.512Z");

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
                "2027-01-05T14:03:07.000Z",
                "'2027-01-05T14:03:07Z'",
                "1799157787",
                "1799157787000",
                "ISODate('2027-01-05T14:03:07.000Z')",
                "new Date(\"2027-01-05T14:03:07Z\")",
                "{\"$date\": \"2027-01-05T14:03:07Z\"}"
            })
    void aCalendarTimeMeansTheEndOfItsSecond(String text) {
        assertThat(parse(text)).isEqualTo(ClusterTime.endOfSecond(Instant.parse("2027-01-05T14:03:07Z")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"1799157787,4", "1799157787, 4", "Timestamp(1799157787, 4)", "Timestamp({ t: 1799157787, i: 4 })"
            })
    void readsClusterTimesAsTheShellPrintsThem(String text) {
        assertThat(parse(text)).isEqualTo(ClusterTime.of(1799157787, 4));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-05 14:03:07,512 +0000",
                "{\"t\":{\"$date\":\"2027-01-05T15:03:07.512+01:00\"},",
                "1799157787.512",
                "1799157787512",
                "5 minutes ago",
                "300s AGO"
            })
    void aMomentInsideASecondGoesToTheSafeSide(String text) {
        assertThat(parse(text)).isEqualTo(ClusterTime.endOfSecond(Instant.parse("2027-01-05T14:03:06Z")));
        assertThat(Times.parse(text, Rounding.LATER, NOW, BERLIN))
                .isEqualTo(ClusterTime.endOfSecond(Instant.parse("2027-01-05T14:03:07Z")));
    }

    @Test
    void onlyWordsMoveOn() {
        assertThat(List.of(" Latest", "now", "'1 minute ago'", "an hour AGO")).allMatch(Times::movesOn);
        assertThat(List.of("2027-01-05T14:03:07Z", "1799157787", "1799157787,4"))
                .noneMatch(Times::movesOn);
    }

    @Test
    void wordsAreTimes() {
        assertThat(parse(" Latest")).isEqualTo(Times.LATEST);
        assertThat(parse("now").instant()).isEqualTo("2027-01-05T14:08:06Z");
        assertThat(parse("an hour ago").instant()).isEqualTo("2027-01-05T13:08:06Z");
    }

    @Test
    void everySpellingOfAMomentGivesTheSameTime() {
        Random random = new Random(Long.getLong("seed", 1));
        for (int i = 0; i < 2000; i++) {
            long millis = random.nextLong(1_000_000_000_000L, NOW.toEpochMilli());
            millis += millis % 1000 == 0 ? 1 : 0;
            Instant moment = Instant.ofEpochMilli(millis);
            OffsetDateTime local = moment.atOffset(ZoneOffset.ofTotalSeconds(900 * random.nextInt(-48, 57)));
            String iso =
                    DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSxxx").format(local);
            for (String text : List.of(
                    iso,
                    DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss,SSSSSS xx").format(local),
                    "isodate('" + moment + "')",
                    "{\"$date\":\"" + iso + "\"}",
                    "new Date(" + millis + ")",
                    Long.toString(millis),
                    BigDecimal.valueOf(millis, 3).toPlainString(),
                    NOW.toEpochMilli() - millis + " ms ago")) {
                assertThat(parse(text).next()).as(text).isEqualTo(ClusterTime.of(millis / 1000, 0));
                assertThat(Times.parse(text, Rounding.LATER, NOW, BERLIN))
                        .as(text)
                        .isEqualTo(ClusterTime.endOfSecond(moment));
            }
        }
    }

    @Test
    void garbledTextGivesATimeOrAMessage() {
        Random random = new Random(Long.getLong("seed", 1));
        List<String> sound =
                List.of("ISODate('2027-01-05T14:03:07.5+01:00')", "1799157787,4", "1799157787512", "1h 5 min ago");
        int refused = 0;
        for (int i = 0; i < 20_000; i++) {
            StringBuilder text = new StringBuilder(sound.get(random.nextInt(sound.size())));
            for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
                int at = random.nextInt(text.length());
                text.replace(at, at + random.nextInt(2), Character.toString(random.nextInt(' ', '~')));
            }
            try {
                ClusterTime time = parse(text.toString());
                assertThat(parse(time.toString())).isEqualTo(time);
            } catch (WrongUsage expected) {
                refused++;
            }
        }
        assertThat(refused).isBetween(10_000, 19_999);
    }

    private static ClusterTime parse(String text) {
        return Times.parse(text, Rounding.EARLIER, NOW, BERLIN);
    }

    @Test
    void showsBothReadingsOfATimeWithNoZone() {
        assertThatThrownBy(() -> parse("2027-01-05 14:03:07"))
                .isInstanceOf(WrongUsage.class)
                .hasMessageContainingAll("2027-01-05T14:03:07Z", "2027-01-05T14:03:07+01:00");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            yesterday                 | not a time
            20270105                  | not a time
            5 ago                     | not a duration
            90 years ago              | outside
            ISODate("2027-01-05")     | not a time
            2027-01-05T14:03Z         | no seconds
            2027-01-05 14:03:07.5     | no time zone
            2027-02-30T14:03:07Z      | not on the calendar
            2027-01-05 14:03:07 CST   | one meaning
            2027-01-05T14:03:07+25:00 | not an offset
            1969-12-31T23:59:59Z      | outside
            1799157787000,1           | too large
            """)
    void namesWhatIsWrong(String text, String cause) {
        assertThatThrownBy(() -> parse(text)).isInstanceOf(WrongUsage.class).hasMessageContaining(cause);
    }
}
