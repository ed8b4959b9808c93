package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Half an hour of a copy, beside a model of a member whose writes queue once the copy nears the room that they leave. */
class ClientPaceTest {
    private static final int STEPS = 3600;
    private static final double MB = 1e6;
    private static final double FLAT_OUT = 400 * MB;
    private static final double UNAFFECTED = Double.POSITIVE_INFINITY;

    private double unsteadiness;

    private record Felt(double p99, double bytesPerSecond) {}

    @ParameterizedTest
    @CsvSource({"1, 200, 60", "2, 200, 150", "3, 2000, 300", "4, 30, 150", "5, 2000, 60"})
    void writesStayWithinTwiceTheUsualAndTheCopyUsesMostOfTheRest(int seed, int writesInAStep, int roomMb) {
        Felt usual = run(new ClientPace(), seed, writesInAStep, UNAFFECTED);
        Felt paced = run(new ClientPace(), seed, writesInAStep, roomMb * MB);

        assertThat(paced.p99()).isLessThan(2 * usual.p99());
        assertThat(paced.bytesPerSecond()).isGreaterThan(0.5 * roomMb * MB);
    }

    /** As for a copy on a secondary. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void stallsThatItDoesNotCauseCostItLittle(int seed) {
        assertThat(run(new ClientPace(), seed, 200, UNAFFECTED).bytesPerSecond())
                .isGreaterThan(0.75 * FLAT_OUT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void norDoWritesThatVaryWidely(int seed) {
        unsteadiness = 0.7;
        assertThat(run(new ClientPace(), seed, 200, UNAFFECTED).bytesPerSecond())
                .isGreaterThan(0.5 * FLAT_OUT);
    }

    @Test
    void anIdleMemberIsReadFlatOutFromTheStart() {
        ClientPace pace = new ClientPace();

        assertThat(run(pace, 1, 3, 60 * MB).bytesPerSecond()).isCloseTo(FLAT_OUT, within(1.0));
        assertThat(pace.hasGivenWay()).isFalse();
    }

    @Test
    void itSpeedsUpOnceTheClientsHaveGone() {
        ClientPace pace = new ClientPace();
        run(pace, 1, 200, 25 * MB);

        assertThat(run(pace, 1, 0, 25 * MB).bytesPerSecond()).isGreaterThan(0.98 * FLAT_OUT);
    }

    @Test
    void theServersBucketsAreRead() {
        WriteLatencies writes = WriteLatencies.of(BsonDocument.parse(
                "{opLatencies: {writes: {histogram: [{micros: 1024, count: 98}, {micros: 6144, count: 2}]}}}"));

        assertThat(writes.exceededBy(0.01)).isEqualTo(7168);
        assertThat(writes.exceededBy(0.51)).isEqualTo(1536);
    }

    private Felt run(ClientPace pace, int seed, int writesInAStep, double room) {
        Random random = new Random(seed);
        WriteLatencies all = WriteLatencies.NONE;
        double copied = 0;
        for (int step = 1; step <= STEPS; step++) {
            double rate = Math.min(FLAT_OUT, (double) pace.bytesPerSecond());
            double queueing =
                    (1 + 10 * Math.max(0, rate / room - 0.8)) * Math.exp(unsteadiness * random.nextGaussian());
            // A checkpoint each minute, the first while it learns, and now and then a hiccup.
            double stalledShare = step % 120 == 3 ? 0.5 : random.nextInt(50) == 0 ? 0.1 : 0;
            NavigableMap<Long, Long> counts = new TreeMap<>();
            for (int i = 0; i < writesInAStep; i++) {
                double micros = 2500 * Math.exp(0.5 * random.nextGaussian()) * queueing;
                counts.merge(
                        bucketOf((long) micros + (random.nextDouble() < stalledShare ? 30_000 : 0)), 1L, Long::sum);
            }
            pace.step(new WriteLatencies(counts), (long) rate);
            all = all.plus(new WriteLatencies(counts));
            copied += rate;
        }
        return new Felt(all.exceededBy(0.01), copied / STEPS);
    }

    private static long bucketOf(long micros) {
        long power = Long.highestOneBit(micros);
        return micros < 2048 ? power : micros & (power | (power / 2));
    }
}
