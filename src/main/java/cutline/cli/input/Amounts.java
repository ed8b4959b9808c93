package cutline.cli.input;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads sizes, rates and durations. */
public final class Amounts {
    private static final String NUMBER = "(\\d+(?:\\.\\d+)?|\\.\\d+)";
    private static final Pattern SIZE =
            Pattern.compile(NUMBER + " *(?:([kmgt])(i)?)?(?:b|bytes?)? *(?:/ *s(?:ec(?:ond)?)?)?");
    private static final Pattern BITS = Pattern.compile(".*(bps|bits?(/s)?)");
    private static final Pattern THOUSANDS_SEPARATOR = Pattern.compile("(?<=\\d)[,_](?=\\d{3}(?!\\d))");
    private static final Pattern DURATION_PART = Pattern.compile("\\G[ ,]*" + NUMBER + " *([a-z]+)");
    private static final String PREFIXES = "kmgt";
    private static final int DECIMAL_STEP = 1000;
    private static final int BINARY_STEP = 1024;
    private static final int DAYS_IN_WEEK = 7;
    // The longest of each, so that history is never kept for less than was asked.
    private static final int DAYS_IN_MONTH = 31;
    private static final int DAYS_IN_YEAR = 366;
    /** Months to some tools and minutes to others. After hours it can only be minutes. */
    private static final Pattern CAPITAL_M = Pattern.compile("[^hHpP]*[\\d. ]M(?![A-Za-z]).*");

    private Amounts() {}

    /** Whether it says that there is to be no such amount. */
    public static boolean isOff(String text) {
        return Set.of("off", "none", "0").contains(Ascii.toLowerCase(text.strip()));
    }

    /** {@code 20MB} is 20,000,000 and {@code 20MiB} is 20,971,520. A trailing {@code /s} changes nothing. */
    public static long bytes(String text) {
        String lower =
                THOUSANDS_SEPARATOR.matcher(Ascii.toLowerCase(text.strip())).replaceAll("");
        if (BITS.matcher(lower).matches()) {
            throw new WrongUsage("'" + text + "' looks like bits; give bytes, like 20MB");
        }
        Matcher size = SIZE.matcher(lower);
        if (!size.matches()) {
            throw new WrongUsage("'" + text + "' is not a size; write it like 500KB, 20MB or 1.5GiB");
        }
        int power = size.group(2) == null ? 0 : PREFIXES.indexOf(size.group(2)) + 1;
        BigDecimal step = BigDecimal.valueOf(size.group(3) == null ? DECIMAL_STEP : BINARY_STEP);
        return positive(text, new BigDecimal(size.group(1)).multiply(step.pow(power)));
    }

    /** {@code 7d}, {@code 1h30m}, {@code 2 weeks}, {@code 3mo} or {@code PT90M}. */
    public static Duration duration(String text) {
        if (CAPITAL_M.matcher(text.strip()).matches()) {
            throw new WrongUsage("the M in '" + text + "' could be months or minutes; write mo or min");
        }
        String lower = Ascii.toLowerCase(text.strip());
        BigDecimal millis = lower.startsWith("p") ? isoMillis(text, lower) : spokenMillis(text, lower);
        return Duration.ofMillis(positive(text, millis));
    }

    private static BigDecimal isoMillis(String text, String lower) {
        try {
            return BigDecimal.valueOf(Duration.parse(lower).toMillis());
        } catch (DateTimeParseException | ArithmeticException wrong) {
            throw notADuration(text);
        }
    }

    private static BigDecimal spokenMillis(String text, String lower) {
        Matcher part = DURATION_PART.matcher(lower);
        BigDecimal millis = BigDecimal.ZERO;
        int end = 0;
        while (part.find()) {
            millis = millis.add(new BigDecimal(part.group(1))
                    .multiply(BigDecimal.valueOf(unit(text, part.group(2)).toMillis())));
            end = part.end();
        }
        if (end == 0 || end < lower.length()) {
            throw notADuration(text);
        }
        return millis;
    }

    private static Duration unit(String text, String name) {
        return switch (name) {
            case "ms" -> Duration.ofMillis(1);
            case "s", "sec", "secs", "second", "seconds" -> Duration.ofSeconds(1);
            case "m", "min", "mins", "minute", "minutes" -> Duration.ofMinutes(1);
            case "h", "hr", "hrs", "hour", "hours" -> Duration.ofHours(1);
            case "d", "day", "days" -> Duration.ofDays(1);
            case "w", "wk", "wks", "week", "weeks" -> Duration.ofDays(DAYS_IN_WEEK);
            case "mo", "mos", "mon", "month", "months" -> Duration.ofDays(DAYS_IN_MONTH);
            case "y", "yr", "yrs", "year", "years" -> Duration.ofDays(DAYS_IN_YEAR);
            default -> throw notADuration(text);
        };
    }

    private static WrongUsage notADuration(String text) {
        return new WrongUsage("'" + text
                + "' is not a duration; give a number and a unit (s, min, h, d, w, mo or y), like 7d or 1h30m");
    }

    private static long positive(String text, BigDecimal amount) {
        if (amount.compareTo(BigDecimal.ONE) < 0) {
            throw new WrongUsage("'" + text + "' must be more than zero");
        }
        if (amount.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
            throw new WrongUsage("'" + text + "' is too large");
        }
        return amount.longValue();
    }
}
