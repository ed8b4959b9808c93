package cutline.filebuild.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Of 90 stretches, this member has built the first 30. Each takes it a second. */
class OutlookTest {
    private static final long WEIGHT = 1000;
    private static final long[] WEIGHTS =
            LongStream.generate(() -> WEIGHT).limit(90).toArray();
    private static final BitSet NONE = new BitSet();
    private static final BitSet HOME = range(0, 30);
    private static final Outlook.Own IDLE = new Outlook.Own(WEIGHT, NONE, 0);
    private static final double FAST_LINK = 10;

    @Test
    void homesAreNeighboursThatCoverEveryStretchOnce() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            long[] weights = random.longs(1 + random.nextInt(40), 1, 1L << 40).toArray();
            int members = 1 + random.nextInt(7);

            assertThat(IntStream.range(0, members)
                            .flatMap(member ->
                                    Outlook.homeOf(member, members, range(0, weights.length), weights).stream()))
                    .containsExactlyElementsOf(
                            range(0, weights.length).stream().boxed().toList());
        }
    }

    @Test
    void withNoPeerItBuildsItsHomeAndThenAllTheRestAtOnce() {
        assertThat(next(range(0, 90))).isEqualTo(HOME);
        assertThat(next(range(30, 90))).isEqualTo(range(30, 90));
    }

    @Test
    void itWaitsForPeersThatAreAboutToEnd() {
        BitSet missing = range(59, 60);
        missing.set(89);

        assertThat(next(missing, peer(NONE, range(59, 60), 1, FAST_LINK), peer(NONE, range(89, 90), 1, FAST_LINK)))
                .isEqualTo(NONE);
    }

    @Test
    void itTakesTheFarEndOfTheSlowestSoThatBothEndTogether() {
        Outlook.Source slow = peer(NONE, range(36, 60), 0.2, FAST_LINK);
        Outlook.Source usual = peer(range(60, 89), range(89, 90), 1, FAST_LINK);

        assertThat(next(range(36, 90), slow, usual)).isEqualTo(range(41, 60));
    }

    @Test
    void itTakesADeadPeersShareAndLeavesHalfOfItToAPeerThatHasBegunIt() {
        assertThat(next(range(30, 60), peer(range(60, 90), NONE, 1, FAST_LINK))).isEqualTo(range(30, 60));
        assertThat(next(range(30, 60), peer(range(60, 90), range(30, 60), 1, FAST_LINK)))
                .isEqualTo(range(47, 60));
    }

    @Test
    void itBuildsWhatAPeerHasOnlyAsFarAsTheLinkIsSlower() {
        BitSet missing = range(30, 90);

        assertThat(next(missing, peer(missing, NONE, 1, 100))).isEqualTo(NONE);
        assertThat(next(missing, peer(missing, NONE, 1, 1))).isEqualTo(range(64, 90));
        assertThat(next(missing, peer(missing, NONE, 1, 0.001))).isEqualTo(missing);
    }

    @Test
    void itExpectsNothingOfAPeerThatHasFailedToDeliverIt() {
        Bulletin bulletin = peer(range(30, 32), NONE, 1, FAST_LINK).bulletin();

        assertThat(next(range(30, 32), new Outlook.Source(bulletin, FAST_LINK * WEIGHT, Map.of(), range(31, 32))))
                .isEqualTo(range(31, 32));
    }

    @Test
    void aStretchWhoseTurnHasComeIsLeftOnlyToAPeerThatHasItAndCanDeliver() {
        assertThat(isWorthBeginning(peer(NONE, range(30, 40), 1, FAST_LINK))).isTrue();
        assertThat(isWorthBeginning(peer(range(30, 31), NONE, 1, FAST_LINK))).isFalse();
        assertThat(isWorthBeginning(peer(range(30, 31), NONE, 1, 0.1))).isTrue();
    }

    @Test
    void aRateFallsWhileItsWorkIsStuckAndNotWhileThereIsNone() {
        AtomicLong seconds = new AtomicLong();
        Rate rate = new Rate(1, () -> seconds.get() * 1_000_000_000);
        rate.begin();
        for (int second = 0; second < 20; second++) {
            seconds.incrementAndGet();
            rate.add(WEIGHT);
        }
        rate.end();
        seconds.addAndGet(1000);
        assertThat(rate.perSecond()).isBetween(0.8 * WEIGHT, 1.2 * WEIGHT);

        rate.begin();
        seconds.addAndGet(12);
        assertThat(rate.perSecond()).isLessThan(0.1 * WEIGHT);
    }

    private static BitSet next(BitSet missing, Outlook.Source... peers) {
        return Outlook.of(WEIGHTS, missing, IDLE, List.of(peers)).next(HOME);
    }

    private static boolean isWorthBeginning(Outlook.Source peer) {
        return Outlook.isWorthBeginning(30, WEIGHTS, range(30, 40), IDLE, List.of(peer));
    }

    /** Its rates are in stretches a second. */
    private static Outlook.Source peer(BitSet offered, BitSet queued, double builds, double link) {
        byte[] none = NONE.toByteArray();
        return new Outlook.Source(
                new Bulletin(
                        "",
                        none,
                        offered.toByteArray(),
                        none,
                        queued.toByteArray(),
                        0,
                        0,
                        builds * WEIGHT,
                        false,
                        none,
                        false,
                        false),
                link * WEIGHT,
                Map.of(),
                NONE);
    }

    private static BitSet range(int from, int to) {
        BitSet set = new BitSet();
        set.set(from, to);
        return set;
    }
}
