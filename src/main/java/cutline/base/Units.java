package cutline.base;

import java.time.Duration;
import java.util.Collection;
import java.util.Locale;
import java.util.stream.Collectors;

/** Sizes, counts, lists and spans of time, shortened for people to read. */
public final class Units {
    private static final String PREFIXES = "KMGTPE";
    private static final double STEP = 1000;
    private static final double ROUNDS_UP_TO_STEP = 999.95;
    private static final double ROUNDS_UP_TO_A_MINUTE = 59.95;
    private static final int NAMES_SHOWN = 3;

    private Units() {}

    /** In powers of 1000: {@code 12.3 MB}. */
    public static String bytes(long bytes) {
        if (bytes < STEP) {
            return bytes + " B";
        }
        double scaled = bytes / STEP;
        int prefix = 0;
        for (; scaled >= ROUNDS_UP_TO_STEP; prefix++) {
            scaled /= STEP;
        }
        return String.format(Locale.ROOT, "%.1f %cB", scaled, PREFIXES.charAt(prefix));
    }

    /** {@code 1 document}, {@code 1,200 documents}. */
    public static String count(long number, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
    }

    /** {@code a, b, c and 45 more}, so that a message stays short however many groups it is about. */
    public static String some(Collection<String> names) {
        String first = names.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", "));
        return names.size() > NAMES_SHOWN ? first + " and " + (names.size() - NAMES_SHOWN) + " more" : first;
    }

    /** The two largest units: {@code 45s}, {@code 3m20s}, {@code 7d}. */
    public static String span(Duration span) {
        if (span.toDays() > 0) {
            return twoUnits(span.toDays(), "d", span.toHoursPart(), "h");
        }
        if (span.toHours() > 0) {
            return twoUnits(span.toHours(), "h", span.toMinutesPart(), "m");
        }
        if (span.toMinutes() > 0) {
            return twoUnits(span.toMinutes(), "m", span.toSecondsPart(), "s");
        }
        return Math.max(0, span.toSeconds()) + "s";
    }

    /** A measured time, with a decimal while that matters: {@code 4.2s}, {@code 3m20s}. */
    public static String seconds(double seconds) {
        return seconds < ROUNDS_UP_TO_A_MINUTE
                ? String.format(Locale.ROOT, "%.1fs", seconds)
                : span(Duration.ofSeconds(Math.round(seconds)));
    }

    private static String twoUnits(long large, String largeUnit, int small, String smallUnit) {
        return large + largeUnit + (small == 0 ? "" : small + smallUnit);
    }
}
