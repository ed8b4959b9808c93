package cutline.drill;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DrillChoiceTest {
    private static final List<String> SHARDS = List.of("a", "b", "c");
    private static final List<Span> SPANS = List.of(
            new Span(ClusterTime.of(100, 5), ClusterTime.of(114, 2)),
            new Span(ClusterTime.of(200, 9), ClusterTime.of(204, 1)));

    private final DrillChoice choice = new DrillChoice(new Random(1));

    @Test
    void aShardThatWasNeverProvedComesFirstAndThenTheOneProvedLongestAgo() {
        assertThat(choice.shard(SHARDS, Map.of("a", at(1), "c", at(2)))).isEqualTo("b");
        assertThat(choice.shard(SHARDS, Map.of("a", at(3), "b", at(4), "c", at(2), "removed", at(1))))
                .isEqualTo("c");
    }

    @Test
    void withNoRecordEveryShardGetsItsTurn() {
        assertThat(Stream.generate(() -> choice.shard(SHARDS, Map.of()))
                        .limit(100)
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(SHARDS);
    }

    @Test
    void everyRestorableSecondButTheOldestTenthIsPicked() {
        List<ClusterTime> times =
                Stream.generate(() -> choice.time(SPANS, _ -> true)).limit(1000).toList();

        assertThat(times).allMatch(time -> SPANS.stream().anyMatch(span -> span.contains(time)));
        assertThat(times.stream().map(ClusterTime::seconds).distinct())
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.concat(LongStream.rangeClosed(102, 114), LongStream.rangeClosed(200, 204))
                                .boxed()
                                .toList());
    }

    @Test
    void aNewShardGetsATimeAtWhichItExisted() {
        assertThat(choice.time(SPANS, time -> time.seconds() >= 200).seconds()).isBetween(200L, 204L);
        assertThat(choice.time(SPANS, _ -> false)).isEqualTo(SPANS.getLast().to());
    }

    private static Instant at(long second) {
        return Instant.ofEpochSecond(second);
    }

    @Test
    void whereAClockWasWrongItGivesAClusterTime() {
        ClusterTime end = ClusterTime.endOfSecond(Instant.ofEpochSecond(202));
        List<Span> wrong = List.of(new Span(ClusterTime.of(200, 0), end));

        assertThat(DrillChoice.meaningful(end, wrong)).isEqualTo(end.previous());
        assertThat(DrillChoice.meaningful(end, List.of())).isEqualTo(end);
        assertThat(DrillChoice.meaningful(ClusterTime.of(201, 3), wrong)).isEqualTo(ClusterTime.of(201, 3));
    }
}
