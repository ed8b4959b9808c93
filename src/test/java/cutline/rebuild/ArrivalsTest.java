package cutline.rebuild;

import static cutline.rebuild.MissedDefinitionsTest.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import java.util.List;
import java.util.Map;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;

/** The log of the shard "lost" ends in second 100. */
class ArrivalsTest {
    private static final ClusterTime LOG_END = ClusterTime.of(100, 0);

    @Test
    void aRangeComesFromTheLastShardToHaveHadIt() {
        assertThat(arrivals(
                        chunk(0, 10, "peer", 5),
                        chunk(0, 10, "lost", 110, "peer", 5),
                        chunk(0, 4, "third", 120, "lost", 110, "peer", 5),
                        chunk(0, 2, "lost", 130, "third", 120, "lost", 110)))
                .containsExactly("0-2 from third at 130", "4-10 from peer at 110");
    }

    @Test
    void aMergeHidesNoMigration() {
        assertThat(arrivals(
                        chunk(0, 10, "lost", 5),
                        chunk(10, 20, "lost", 5),
                        chunk(0, 10, "peer", 110, "lost", 5),
                        chunk(0, 10, "lost", 120, "peer", 110),
                        chunk(0, 20, "lost", 130)))
                .containsExactly("0-10 from peer at 120");
    }

    @Test
    void whatItHadBeforeOrGotEmptyHasNotArrived() {
        assertThat(arrivals(
                        chunk(0, 10, "lost", 100, "peer", 5), chunk(10, 20, "lost", 110), chunk(0, 20, "lost", 130)))
                .isEmpty();
    }

    @Test
    void aRangeThatLeftInTheLostSecondsIsKnownEvenIfItWentOn() {
        Arrivals arrivals = under("{}");
        arrivals.replay(chunk(10, 20, "peer", 100, "lost", 5));
        assertThat(arrivals.givenAway("lost", LOG_END)).isEmpty();

        arrivals.replay(chunk(0, 10, "peer", 110, "lost", 5));
        arrivals.replay(chunk(0, 10, "third", 120, "peer", 110));
        assertThat(arrivals.givenAway("lost", LOG_END)).containsExactly("db.a");
    }

    @Test
    void itsBoundsAreThoseOfTodaysKey() {
        Arrivals arrivals = under("{key: {k: 1, n: 1}}");
        arrivals.replay(chunk(0, 10, "lost", 110, "peer", 5).append("max", Fields.of("k", new BsonMaxKey())));

        assertThat(arrivals.at("lost", LOG_END))
                .flatMap(range -> List.of(range.min(), range.max()))
                .containsExactly(
                        Fields.of("k", 0, "n", new BsonMinKey()),
                        Fields.of("k", new BsonMaxKey(), "n", new BsonMaxKey()));
    }

    private static List<String> arrivals(BsonDocument... writes) {
        Arrivals arrivals = under("{}");
        List.of(writes).forEach(arrivals::replay);
        return Lists.transform(
                arrivals.at("lost", LOG_END),
                range -> "%d-%d from %s at %d"
                        .formatted(
                                range.min().getInt32("k").getValue(),
                                range.max().getInt32("k").getValue(),
                                range.donor(),
                                range.at().seconds()));
    }

    private static Arrivals under(String settings) {
        return new Arrivals(MissedDefinitionsTest.routing("peer", 1, Map.of(FIRST, "a"), "peer", "lost", settings));
    }

    /** {@code history} is pairs of a shard and a second, newest first. */
    private static BsonDocument chunk(int min, int max, Object... history) {
        List<BsonDocument> owners = Lists.transform(
                Lists.partition(List.of(history), 2),
                pair -> Fields.of("shard", pair.getFirst(), "validAfter", new BsonTimestamp((int) pair.getLast(), 0)));
        return MissedDefinitionsTest.chunk(new BsonInt32(min), new BsonInt32(max), (String) history[0])
                .append("history", new BsonArray(owners));
    }
}
