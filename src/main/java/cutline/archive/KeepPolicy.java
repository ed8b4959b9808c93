package cutline.archive;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import cutline.base.ClusterTime;
import cutline.base.Units;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAdjusters;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** For how long the first backup of each day, week and month is kept. Zero keeps none beyond the log. */
public record KeepPolicy(Duration daily, Duration weekly, Duration monthly) {
    public static final KeepPolicy NONE = new KeepPolicy(Duration.ZERO, Duration.ZERO, Duration.ZERO);

    /** In UTC. A week starts on Monday. */
    public enum Period {
        DAILY,
        WEEKLY,
        MONTHLY;

        /** Those of which a new one has begun since {@code earlier}. */
        public static List<Period> begunBetween(ClusterTime earlier, ClusterTime later) {
            return Stream.of(values())
                    .filter(period -> period.firstDay(later).isAfter(period.firstDay(earlier)))
                    .toList();
        }

        public String label() {
            return Ascii.toLowerCase(name());
        }

        private LocalDate firstDay(ClusterTime time) {
            LocalDate day = LocalDate.ofInstant(time.instant(), ZoneOffset.UTC);
            return switch (this) {
                case DAILY -> day;
                case WEEKLY -> day.with(TemporalAdjusters.previousOrSame(DayOfWeek.MONDAY));
                case MONTHLY -> day.withDayOfMonth(1);
            };
        }
    }

    public Duration span(Period period) {
        return switch (period) {
            case DAILY -> daily;
            case WEEKLY -> weekly;
            case MONTHLY -> monthly;
        };
    }

    /** When a backup of {@code time} expires that was the first of those periods. */
    public Instant expiry(ClusterTime time, List<Period> firstOf) {
        return time.instant().plus(firstOf.stream().map(this::span).reduce(Duration.ZERO, Comparators::max));
    }

    /** The longer of each span. */
    public KeepPolicy max(KeepPolicy other) {
        return new KeepPolicy(
                Comparators.max(daily, other.daily),
                Comparators.max(weekly, other.weekly),
                Comparators.max(monthly, other.monthly));
    }

    public boolean keepsAsLongAs(KeepPolicy other) {
        return max(other).equals(this);
    }

    public String describe() {
        return equals(NONE)
                ? "no backups"
                : Stream.of(Period.values())
                        .filter(period -> span(period).isPositive())
                        .map(period -> period.label() + " backups for " + Units.span(span(period)))
                        .collect(Collectors.joining(", "));
    }
}
