package cutline.drill;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Picks the shard and the time that the operator has left open. */
record DrillChoice(RandomGenerator random) {
    /** The oldest times could expire during the drill. */
    private static final int SPARED_DIVISOR = 10;

    private static final int TRIES = 100;

    /** The one proved longest ago, where never is longest. Among equals it is any, so that drills that keep no record vary too. */
    String shard(List<String> shards, Map<String, Instant> provedAt) {
        Comparator<String> byProof = Comparator.comparing(shard -> provedAt.getOrDefault(shard, Instant.MIN));
        String oldest = shards.stream().min(byProof).orElseThrow();
        List<String> equals = shards.stream()
                .filter(shard -> byProof.compare(shard, oldest) == 0)
                .toList();
        return equals.get(random.nextInt(equals.size()));
    }

    /**
     * The end of any second of {@code spans} but the oldest tenth, each as likely as any other.
     *
     * @param hasShard whether the cluster had the shard then. If it seldom had, the answer is the newest time
     */
    ClusterTime time(List<Span> spans, Predicate<ClusterTime> hasShard) {
        long all = spans.stream().mapToLong(DrillChoice::seconds).sum();
        for (int tries = 0; tries < TRIES; tries++) {
            ClusterTime time = secondNumber(random.nextLong(all / SPARED_DIVISOR, all), spans);
            if (hasShard.test(time)) {
                return time;
            }
        }
        return spans.getLast().to();
    }

    /** A second's end is a time of day, which is refused where a clock was wrong. The cluster time before it has the same data. */
    static ClusterTime meaningful(ClusterTime time, List<Span> wrongTimes) {
        boolean refused = time.equals(ClusterTime.endOfSecond(time.instant()))
                && wrongTimes.stream().anyMatch(span -> span.contains(time));
        return refused ? time.previous() : time;
    }

    private static ClusterTime secondNumber(long number, List<Span> spans) {
        long left = number;
        for (Span span : spans) {
            if (left < seconds(span)) {
                return ClusterTime.endOfSecond(span.from().instant().plusSeconds(left))
                        .min(span.to());
            }
            left -= seconds(span);
        }
        throw new IllegalArgumentException("the spans have no second number " + number);
    }

    private static long seconds(Span span) {
        return span.to().seconds() - span.from().seconds() + 1;
    }
}
