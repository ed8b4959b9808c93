package cutline.search;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import java.time.Instant;
import java.util.List;

/** The columns of a chart. Each is a round number of seconds, and starts at a multiple of that. */
public record TimeAxis(long firstSecond, long secondsEach, int columns) {
    private static final int MOST_COLUMNS = 64;
    private static final long DAY = 86_400;
    private static final List<Long> ROUND = List.of(
            1L, 2L, 5L, 10L, 15L, 30L, 60L, 120L, 300L, 600L, 900L, 1_800L, 3_600L, 7_200L, 10_800L, 21_600L, 43_200L);

    /** The span's start is excluded. */
    static TimeAxis of(Span span) {
        long last = span.to().seconds();
        long first = Math.min(span.from().next().seconds(), last);
        long least = Math.ceilDiv(last - first + 1, MOST_COLUMNS - 1);
        long each = ROUND.stream().filter(round -> round >= least).findFirst().orElse(Math.ceilDiv(least, DAY) * DAY);
        return new TimeAxis(first / each * each, each, (int) (last / each - first / each + 1));
    }

    public Instant startOf(int column) {
        return Instant.ofEpochSecond(firstSecond + column * secondsEach);
    }

    int columnOf(ClusterTime time) {
        return (int) ((time.seconds() - firstSecond) / secondsEach);
    }
}
