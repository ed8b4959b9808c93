package cutline.restore.preview;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import cutline.control.Effort;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.function.Predicate;

/** Where a restore's time goes: the seconds of each kind of work on its longest path. */
public record Timing(Map<Work, Double> seconds) {
    public static final Timing NONE = new Timing(Map.of());

    /** The first three are by the bytes that the groups report. */
    private enum When {
        BEFORE,
        DURING,
        AFTER,
        LIVE
    }

    public enum Work {
        STARTING(When.BEFORE, false, "starting on every shard"),
        STAGING(When.BEFORE, false, "creating the collections"),
        READING_LOG(When.BEFORE, true, "reading the log"),
        LOADING(When.DURING, true, "loading documents"),
        WRITING(When.DURING, true, "writing the members' files"),
        RESTARTING(When.AFTER, false, "restarting the members"),
        INDEXING(When.AFTER, true, "the indexes that the servers build"),
        REWRITING(When.LIVE, true, "rewriting documents and indexes"),
        SWITCHING(When.LIVE, false, "switching the collections in");

        private final When when;
        private final boolean bulk;
        private final String words;

        Work(When when, boolean bulk, String words) {
            this.when = when;
            this.bulk = bulk;
            this.words = words;
        }

        boolean isByServer() {
            return this == LOADING || this == INDEXING || this == REWRITING;
        }

        boolean isLive() {
            return when == When.LIVE;
        }
    }

    public Duration total() {
        return duration(_ -> true);
    }

    /** While live data is changing. */
    Duration live() {
        return duration(Work::isLive);
    }

    /** Of that, what a partial rewind leaves for the write block. */
    Duration inLastRound() {
        return Comparators.min(live(), duration(work -> work == Work.SWITCHING).plusSeconds(1));
    }

    Duration beforeBytes() {
        return duration(work -> work.when == When.BEFORE);
    }

    /** A rewind counts the bytes that it rewrites. */
    Duration afterBytes() {
        return duration(work -> work.when == When.AFTER || work == Work.SWITCHING);
    }

    /** The largest part, in a few words. */
    public String bound() {
        return largest().words;
    }

    boolean isMostlyFilling() {
        return largest().when == When.DURING;
    }

    private Work largest() {
        return Collections.max(seconds.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    Effort effort() {
        return new Effort(
                sum(work -> !work.isLive() && !work.bulk),
                sum(work -> !work.isLive() && work.bulk),
                sum(work -> work.isLive() && !work.bulk),
                sum(work -> work.isLive() && work.bulk));
    }

    Timing times(Effort factors) {
        return new Timing(Maps.transformEntries(seconds, (work, modelled) -> modelled * factor(work, factors)));
    }

    private static double factor(Work work, Effort factors) {
        if (work.isLive()) {
            return work.bulk ? factors.liveBulk() : factors.liveOverhead();
        }
        return work.bulk ? factors.bulk() : factors.overhead();
    }

    private double sum(Predicate<Work> counted) {
        return Maps.filterKeys(seconds, counted::test).values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    private Duration duration(Predicate<Work> counted) {
        return Duration.ofMillis(Math.round(1000 * sum(counted)));
    }
}
