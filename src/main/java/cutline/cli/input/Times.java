package cutline.cli.input;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads a time to restore to. It never guesses: a wrong guess would restore the wrong data. */
public final class Times {
    private static final Pattern CLUSTER_TIME =
            Pattern.compile("(?:TIMESTAMP ?\\()?[ {]*(?:T: ?)?(\\d+) ?, ?(?:I: ?)?(\\d+)[ }]*\\)?");
    private static final Pattern CALENDAR_TIME = Pattern.compile(
            "(?<date>\\d{4}-\\d\\d-\\d\\d)[T ]+(?<clock>\\d\\d?:\\d\\d)(?<second>:\\d\\d)?(?<fraction>[.,]\\d+)? *(?<zone>.*)");
    private static final Pattern ZONE = Pattern.compile("Z|(UTC|GMT)|(?:UTC|GMT)?[+-]\\d\\d?(:?\\d\\d)?");
    private static final String EXAMPLES = "write it like 2027-01-05T14:03:07Z, or as a cluster time like 1799157787,4";

    private Times() {}

    /** {@code localZone} only serves to show what a time with no zone might mean. */
    public static ClusterTime parse(String text, ZoneId localZone) {
        String upper = Ascii.toUpperCase(text.strip());
        Matcher cluster = CLUSTER_TIME.matcher(upper);
        if (cluster.matches()) {
            return ClusterTime.of(unsigned(cluster.group(1)), unsigned(cluster.group(2)));
        }
        Matcher calendar = CALENDAR_TIME.matcher(upper);
        if (!calendar.matches()) {
            throw new WrongUsage("'" + text + "' is not a time; " + EXAMPLES);
        }
        Instant instant = instant(text, calendar, localZone);
        if (instant.getEpochSecond() >>> Integer.SIZE != 0) {
            throw new WrongUsage("'" + text + "' is outside 1970 to 2106, the span of cluster times");
        }
        return ClusterTime.endOfSecond(instant);
    }

    /** The first and last seconds that {@link #parse} reads as times inside {@code span}, so either can be pasted. */
    public static String wholeSeconds(Span span) {
        Instant first = span.from().instant();
        Instant last = span.to().next().instant().minusSeconds(1);
        return last.isBefore(first) ? "part of " + first : first + " to " + last;
    }

    public static String wholeSeconds(List<Span> spans) {
        return spans.isEmpty()
                ? "nothing"
                : spans.stream().map(Times::wholeSeconds).collect(Collectors.joining("; "));
    }

    private static Instant instant(String text, Matcher calendar, ZoneId localZone) {
        if (calendar.group("second") == null) {
            throw new WrongUsage("'" + text + "' has no seconds; " + EXAMPLES);
        }
        String fraction = calendar.group("fraction");
        if (fraction != null && !fraction.matches(".0+")) {
            throw new WrongUsage("'" + text + "' has a fraction, but a time means the end of a whole second, "
                    + "which would be later than you asked. Drop the fraction, or give a cluster time");
        }
        LocalDateTime local = local(text, calendar);
        String zone = calendar.group("zone");
        if (zone.isEmpty()) {
            throw new WrongUsage("'" + text + "' has no time zone. For UTC write " + written(local, ZoneOffset.UTC)
                    + "; for this machine's zone (" + localZone + ") write " + withOffset(local, localZone));
        }
        if (!ZONE.matcher(zone).matches()) {
            throw new WrongUsage(
                    "'" + zone + "' is not a zone that has only one meaning; write Z or an offset like +01:00");
        }
        try {
            return local.atZone(ZoneId.of(zone.replaceFirst("([+-])(\\d:)", "$10$2")))
                    .toInstant();
        } catch (DateTimeException wrong) {
            throw new WrongUsage("'" + zone + "' is not an offset; write it like +01:00");
        }
    }

    private static LocalDateTime local(String text, Matcher calendar) {
        String clock = Strings.padStart(calendar.group("clock"), "00:00".length(), '0');
        try {
            return LocalDateTime.parse(calendar.group("date") + "T" + clock + calendar.group("second"));
        } catch (DateTimeParseException wrong) {
            throw new WrongUsage("'" + text + "' is not on the calendar: "
                    + Throwables.getRootCause(wrong).getMessage());
        }
    }

    private static String written(LocalDateTime local, ZoneId zone) {
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(local.atZone(zone));
    }

    private static String withOffset(LocalDateTime local, ZoneId zone) {
        return DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ssxxx").format(local.atZone(zone));
    }

    private static long unsigned(String digits) {
        BigInteger number = new BigInteger(digits);
        if (number.bitLength() > Integer.SIZE) {
            throw new WrongUsage(digits + " is too large for half of a cluster time, which is SECONDS,INCREMENT");
        }
        return number.longValue();
    }
}
