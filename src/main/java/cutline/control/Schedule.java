package cutline.control;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Optional;

/** A cron expression in UTC: five fields, or six with seconds first. */
public final class Schedule {
    public static final String HOURLY = "0 * * * *";
    private static final int FIELDS_WITH_SECONDS = 6;

    private final ExecutionTime times;

    /** Throws {@link IllegalArgumentException} if it is not one. */
    public Schedule(String expression) {
        long fields = Splitter.on(CharMatcher.whitespace())
                .omitEmptyStrings()
                .splitToStream(expression)
                .count();
        CronType type = fields == FIELDS_WITH_SECONDS ? CronType.SPRING53 : CronType.UNIX;
        this.times = ExecutionTime.forCron(
                new CronParser(CronDefinitionBuilder.instanceDefinitionFor(type)).parse(expression));
    }

    public Optional<Instant> firstAfter(Instant instant) {
        return times.nextExecution(instant.atZone(ZoneOffset.UTC)).map(ZonedDateTime::toInstant);
    }
}
