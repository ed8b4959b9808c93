package cutline.cli.input;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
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
import org.jspecify.annotations.Nullable;

/**
 * Reads a time as it is typed or pasted. It never guesses: a wrong guess would restore the wrong data. Cluster time knows only
 * whole seconds of the time of day, so a moment inside a second is moved to the safe side.
 */
public final class Times {
    /** What {@code latest} is read as, until a command has a store to ask. */
    public static final ClusterTime LATEST = ClusterTime.MAX;

    /** As the shell and the server's log print dates. */
    private static final Pattern WRAPPED = Pattern.compile(
            "(?:ISODATE|(?:NEW )?DATE) ?\\((?<call>.*)\\)|(?:\\{?\"T\": ?)?\\{ ?\"?\\$DATE\"? ?:(?<json>[^{}]*)}[},]*");

    private static final Pattern UNIX_TIME =
            Pattern.compile("(?<seconds>\\d{10})(?:(?<millis>\\d{3})|\\.(?<fraction>\\d+))?");
    private static final Pattern AGO = Pattern.compile("(?i)(?<one>an? )?(?<amount>.+?) *ago");
    private static final CharMatcher QUOTES = CharMatcher.anyOf("\"' ");
    private static final Pattern CLUSTER_TIME =
            Pattern.compile("(?:TIMESTAMP ?\\()?[ {]*(?:T: ?)?(\\d+) ?, ?(?:I: ?)?(\\d+)[ }]*\\)?");
    private static final Pattern CALENDAR_TIME = Pattern.compile(
            "(?<date>\\d{4}-\\d\\d-\\d\\d)[T ]+(?<clock>\\d\\d?:\\d\\d)(?<second>:\\d\\d)?(?<fraction>[.,]\\d+)? *(?<zone>.*)");
    private static final Pattern ZONE = Pattern.compile("Z|(UTC|GMT)|(?:UTC|GMT)?[+-]\\d\\d?(:?\\d\\d)?");
    private static final String EXAMPLES =
            "write it like 2027-01-05T14:03:07Z, '5 minutes ago', latest, Unix seconds, or a cluster time like 1799157787,4";

    /** Where a moment inside a second goes. */
    public enum Rounding {
        /** To the end of the second before, so that nothing later than the moment is restored. */
        EARLIER,
        /** To the end of its own second, so that a span takes in the moment that ends it. */
        LATER
    }

    /** The second that holds a moment, and whether less than all of that second was meant. */
    private record Moment(Instant second, boolean inside) {}

    private Times() {}

    /** {@code localZone} only serves to show what a time with no zone might mean. */
    public static ClusterTime parse(String text, Rounding rounding, Instant now, ZoneId localZone) {
        String upper = Ascii.toUpperCase(QUOTES.trimFrom(text.strip()));
        if (upper.equals("LATEST")) {
            return LATEST;
        }
        Matcher cluster = CLUSTER_TIME.matcher(upper);
        if (cluster.matches()) {
            return ClusterTime.of(unsigned(cluster.group(1)), unsigned(cluster.group(2)));
        }
        Moment moment = moment(text, upper, now, localZone);
        Instant second = moment.second().minusSeconds(moment.inside() && rounding == Rounding.EARLIER ? 1 : 0);
        if (second.getEpochSecond() >>> Integer.SIZE != 0) {
            throw new WrongUsage("'" + text + "' is outside 1970 to 2106, the span of cluster times");
        }
        return ClusterTime.endOfSecond(second);
    }

    /** Whether {@code text} shows at a glance which time it was read as. */
    static boolean speaksForItself(String text) {
        String upper = Ascii.toUpperCase(text.strip());
        Matcher calendar = CALENDAR_TIME.matcher(upper);
        return CLUSTER_TIME.matcher(upper).matches() || (calendar.matches() && calendar.group("fraction") == null);
    }

    /** Whether {@code text} means a later time when it is typed again. */
    public static boolean movesOn(String text) {
        String upper = Ascii.toUpperCase(QUOTES.trimFrom(text.strip()));
        return upper.equals("LATEST")
                || upper.equals("NOW")
                || AGO.matcher(upper).matches();
    }

    /** For a message: a whole second as that, and any other time in both spellings. */
    public static String exactly(ClusterTime time) {
        return (time.equals(ClusterTime.endOfSecond(time.instant())) ? "the end of " : "") + time.describe();
    }

    /** The first and last seconds that {@link #parse} reads as times inside {@code span}, so either can be pasted. */
    public static String wholeSeconds(Span span) {
        if (span.from().equals(span.to())) {
            return span.from().describe();
        }
        Instant first = span.from().instant();
        Instant last = span.to().next().instant().minusSeconds(1);
        return last.isBefore(first) ? "part of " + first : first + " to " + last;
    }

    public static String wholeSeconds(List<Span> spans) {
        return spans.isEmpty()
                ? "nothing"
                : spans.stream().map(Times::wholeSeconds).collect(Collectors.joining("; "));
    }

    private static Moment moment(String text, String upper, Instant now, ZoneId localZone) {
        if (upper.equals("NOW")) {
            return new Moment(now, true);
        }
        Matcher ago = AGO.matcher(QUOTES.trimFrom(text.strip()));
        if (ago.matches()) {
            String amount = (ago.group("one") == null ? "" : "1 ") + ago.group("amount");
            return new Moment(now.minus(Amounts.duration(amount)), true);
        }
        Matcher wrapped = WRAPPED.matcher(Ascii.toUpperCase(text.strip()));
        String bare = wrapped.matches()
                ? QUOTES.trimFrom(requireNonNullElse(wrapped.group("call"), wrapped.group("json")))
                : upper;
        Matcher unix = UNIX_TIME.matcher(bare);
        if (unix.matches()) {
            return new Moment(
                    Instant.ofEpochSecond(Long.parseLong(unix.group("seconds"))),
                    isFraction(unix.group("millis")) || isFraction(unix.group("fraction")));
        }
        Matcher calendar = CALENDAR_TIME.matcher(bare);
        if (!calendar.matches()) {
            throw new WrongUsage("'" + text + "' is not a time; " + EXAMPLES);
        }
        return new Moment(instant(text, calendar, localZone), isFraction(calendar.group("fraction")));
    }

    /** Most programs print a whole second with zeros after it. */
    private static boolean isFraction(@Nullable String digits) {
        return digits != null && CharMatcher.inRange('1', '9').matchesAnyOf(digits);
    }

    private static Instant instant(String text, Matcher calendar, ZoneId localZone) {
        if (calendar.group("second") == null) {
            throw new WrongUsage("'" + text + "' has no seconds; " + EXAMPLES);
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
