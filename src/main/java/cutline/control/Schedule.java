package cutline.control;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** When backups start: a cron line of five fields, six with seconds first, or a day and an hour. It is read in UTC by every agent. */
public final class Schedule {
    public static final String HOURLY = "0 * * * *";
    private static final int UNIX_FIELDS = 5;
    private static final Map<String, String> NAMED =
            Map.of("hourly", HOURLY, "daily", "0 0 * * *", "weekly", "0 0 * * 0");

    /** Like {@code Sundays at 02:00}. */
    private static final Pattern DAY_AND_HOUR = Pattern.compile(
            "(?:every +)?(daily|day|sun|mon|tue|wed|thu|fri|sat)(?:(?:s|nes|rs?|ur)?(?:days?)?),? +(?:at +)?(\\d\\d?)(?::(\\d\\d))? *(?:z|utc)?");

    private final String cron;
    private final ExecutionTime ticks;

    /** Throws {@link IllegalArgumentException} with the cause. */
    public Schedule(String text) {
        String lower = Ascii.toLowerCase(text.strip());
        String line = NAMED.getOrDefault(CharMatcher.is('@').trimLeadingFrom(lower), asCron(lower));
        List<String> fields =
                Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(line);
        if (fields.size() != UNIX_FIELDS && fields.size() != UNIX_FIELDS + 1) {
            throw new IllegalArgumentException("'" + text
                    + "' is not a schedule; give a day and an hour in UTC, like 'sun 02:00', five cron fields in quotes, like '"
                    + HOURLY + "', or six with seconds first");
        }
        cron = String.join(" ", fields);
        ticks = ticks(cron, fields.size() == UNIX_FIELDS ? CronType.UNIX : CronType.SPRING53);
        if (firstAfter(Instant.EPOCH).isEmpty()) {
            throw new IllegalArgumentException("the schedule '" + text + "' names a day that never comes");
        }
    }

    public Optional<Instant> firstAfter(Instant instant) {
        return ticks.nextExecution(instant.atZone(ZoneOffset.UTC)).map(ZonedDateTime::toInstant);
    }

    private static String asCron(String text) {
        Matcher spoken = DAY_AND_HOUR.matcher(text);
        if (!spoken.matches()) {
            return text;
        }
        int minute = spoken.group(3) == null ? 0 : Integer.parseInt(spoken.group(3));
        return minute + " " + Integer.parseInt(spoken.group(2)) + " * * "
                + (spoken.group(1).startsWith("da") ? "*" : spoken.group(1));
    }

    private static ExecutionTime ticks(String cron, CronType dialect) {
        try {
            return ExecutionTime.forCron(
                    new CronParser(CronDefinitionBuilder.instanceDefinitionFor(dialect)).parse(cron));
        } catch (IllegalArgumentException wrong) {
            throw new IllegalArgumentException("'" + cron + "' is not a schedule: " + wrong.getMessage(), wrong);
        }
    }

    /** The cron line, which the constructor reads back. */
    @Override
    public String toString() {
        return cron;
    }
}
