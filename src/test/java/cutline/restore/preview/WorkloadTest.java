package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.hardware.DiskRates;
import cutline.hardware.Hardware;
import cutline.hardware.Limit;
import cutline.hardware.StoreRates;
import cutline.kit.ExpectedFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The forecasts for one shard of 750 GB, beside what docs/performance.md has measured. */
class WorkloadTest {
    private static final Amount SHARD = new Amount(750_000_000, 750_000_000_000L);
    private static final Duration LOOKING_UP = Duration.ofSeconds(149);

    @Test
    void tenMinutesAreRewoundADayIsWrittenAsFilesAndALoadComesLast() {
        Workload files = new Workload(1);
        files.write("s", SHARD, ordinary(3), List.of());
        files.restart("s", 3);
        Workload load = new Workload(1);
        load.load("s", SHARD, ordinary(3));

        assertThat(rewind(2_250_000, true).total().minus(LOOKING_UP))
                .isBetween(Duration.ofMinutes(3), Duration.ofMinutes(6));
        assertThat(files.timing().total()).isBetween(Duration.ofMinutes(15), Duration.ofMinutes(20));
        assertThat(load.timing().total()).isBetween(Duration.ofHours(4), Duration.ofHours(6));
        assertThat(rewind(324_000_000, true).total())
                .isGreaterThan(files.timing().total());
    }

    @Test
    void onlyAWholeRewindLooksKeysUpUnderTheBlock() {
        assertThat(rewind(2_250_000, true).live())
                .isGreaterThan(rewind(2_250_000, false).live());
        assertThat(rewind(2_250_000, true).total())
                .isEqualTo(rewind(2_250_000, false).total());
    }

    /** Whole restores into an empty shard, of 1 KB documents. */
    @ParameterizedTest
    @CsvSource({
        "10, 8, 3, 26",
        "25, 8, 3, 47",
        "20, 16, 3, 25",
        "60, 16, 3, 54",
        "20, 32, 3, 21",
        "60, 32, 3, 44",
        "2.3, 8, 20, 21"
    })
    void filesAreForecastWithinHalfAgainOfWhatWasMeasured(double gigabytes, int cores, int indexes, double seconds) {
        Workload files = on(1, Hardware.unmeasured(cores));
        files.write("s", new Amount((long) (gigabytes * 1e6), (long) (gigabytes * 1e9)), ordinary(indexes), List.of());
        files.stage(false, indexes);
        files.restart("s", 1);

        assertThat(files.timing().total().toMillis() / 1000.0).isBetween(seconds / 1.5, seconds * 1.5);
    }

    /** The shapes {@code departments}, {@code tenants}, {@code databases} and {@code sharded} of the benchmark. */
    @ParameterizedTest
    @CsvSource({
        "250, 3, 1000, 1, 0, false, 18.8",
        "1000, 4, 40, 50, 0, false, 46.6",
        "500, 2, 50, 500, 500, false, 25.5",
        "500, 3, 25, 20, 0, true, 44.9"
    })
    void andSoAreThoseOfManyCollections(
            int collections, int indexes, int documents, int databases, int views, boolean sharded, double seconds) {
        Workload files = on(1, Hardware.unmeasured(4));
        for (int number = 0; number < collections; number++) {
            files.write("s", new Amount(documents, 1000L * documents), ordinary(indexes), List.of());
            files.stage(sharded, indexes);
        }
        files.renameTogether(sharded ? collections : 0);
        files.createDatabases(databases);
        IntStream.range(0, views).forEach(_ -> files.defineView());
        files.restart("s", 1);

        assertThat(files.timing().total().toMillis() / 1000.0).isBetween(seconds / 1.5, seconds * 1.5);
    }

    /** 48 shards took 180,000 updates a second meanwhile, and one lost its primary's machine. */
    @Test
    @ExpectedFailure("The forecast knows nothing of the clients' load")
    void andSoAreThoseOfABusyCluster() {
        Workload files = on(48, Hardware.unmeasured(4));
        IntStream.range(0, 48).mapToObj(shard -> "s" + shard).forEach(shard -> {
            files.write(shard, new Amount(2_000_000, 2_100_000_000), ordinary(3), List.of());
            files.restart(shard, 3);
        });
        files.stage(true, 3);

        assertThat(files.timing().total().toMillis() / 1000.0).isBetween(83 / 1.5, 83 * 1.5);
    }

    @Test
    void aSnapshotTakesTheLookupsOutOfTheBlock() {
        Workload workload = new Workload(1);
        workload.lookUp("s", 2_250_000, SHARD);
        workload.mayReadFromSnapshot("s", 2_250_000, SHARD);
        workload.rewrite("s", new Amount(2_250_000, 2_250_000_000L));
        workload.useSnapshotsIf("s"::equals);
        workload.placeLookups(true);

        assertThat(workload.timing().live()).isEqualTo(rewind(2_250_000, false).live());
        assertThat(workload.timing().total())
                .isLessThan(rewind(2_250_000, true).total().minus(LOOKING_UP));
    }

    /** With a machine for each member, of eight cores and of one. The copies are the full backups less 1.5 s. */
    @ParameterizedTest
    @CsvSource({"1, 3000, 13.6, 74.6", "3, 200, 5, 30.6", "12, 200, 5, 36", "48, 200, 5, 47.5"})
    void aBackupsSpeedForecastsTheFirstLoad(int shards, long megabytes, double copySeconds, double seconds) {
        Workload load = new Workload(
                shards,
                Calibration.slownessAt(megabytes * 1e6 / copySeconds),
                _ -> new FillRates(List.of(Hardware.USUAL), 1),
                FillRates.USUAL_STORED_SHARE);
        IntStream.range(0, shards)
                .forEach(shard ->
                        load.load("s" + shard, new Amount(megabytes * 1000, megabytes * 1_000_000), ordinary(3)));
        load.stage(true, 3);

        assertThat(load.timing().total().toMillis() / 1000.0).isBetween(seconds / 1.5, seconds * 1.5);
    }

    @Test
    void manyShardsTakeLongerAndATextIndexCanBeTheBound() {
        assertThat(loads(48, ordinary(3)).total())
                .isGreaterThan(loads(3, ordinary(3)).total().multipliedBy(3).dividedBy(2));
        assertThat(loads(3, ordinary(3)).bound()).contains("loading");
        assertThat(loads(3, List.of(BsonDocument.parse("{key: {_fts: 'text'}}")))
                        .bound())
                .contains("indexes");
    }

    @Test
    void aShardThatWasFoundSlowIsNotAllowedForTwice() {
        Function<Double, Duration> withSlowest = speed -> {
            Workload files = new Workload(
                    48,
                    1,
                    shard -> new FillRates(List.of(new Hardware(2, shard.equals("s0") ? speed : 1.0, null, null)), 1),
                    FillRates.USUAL_STORED_SHARE);
            for (int shard = 0; shard < 48; shard++) {
                files.write("s" + shard, SHARD, ordinary(3), List.of());
                files.restart("s" + shard, 1);
            }
            return files.timing().total();
        };

        assertThat(withSlowest.apply(0.7)).isCloseTo(withSlowest.apply(1.0), Duration.ofSeconds(2));
        assertThat(withSlowest.apply(0.55)).isGreaterThan(withSlowest.apply(1.0).plusMinutes(10));
    }

    @Test
    void aSlowVolumeSetsTheTimeAndIsNamed() {
        Workload files = writing(SHARD, new Hardware(16, 1.0, new DiskRates(125_000_000, 62_500_000), null));
        HardwareBound bound = files.hardwareBound().orElseThrow();

        assertThat(files.timing().total()).isBetween(Duration.ofMinutes(68), Duration.ofMinutes(69));
        assertThat(bound.filling().bound()).isEqualTo("a disk of 125.0 MB/s");
        assertThat(bound.least().seconds())
                .as("written once, and not read back")
                .isBetween(3839.0, 3841.0);
    }

    @Test
    void aStoreIsDividedAmongAllTheMembersButALinkIsNot() {
        StoreRates store = new StoreRates(150_000_000, 2, 300_000_000, 0);
        StoreRates link = new StoreRates(150_000_000, 2, 160_000_000, 0);

        assertThat(filling(new Hardware(16, 1.0, null, store)).bound()).isEqualTo("a way to the store of 100.0 MB/s");
        assertThat(filling(new Hardware(16, 1.0, null, link)).bound()).isEqualTo("a way to the store of 150.0 MB/s");
    }

    @Test
    void slowCoresAndACostlyLinkBothAddToTheProcessorsTime() {
        double usual = filling(new Hardware(2, 1.0, null, null)).seconds();
        StoreRates tunnel = new StoreRates(165_000_000, 3, 165_000_000, 0.75 / 165e6);

        assertThat(filling(new Hardware(2, 0.5, null, null)).seconds()).isEqualTo(2 * usual);
        assertThat(filling(new Hardware(2, 1.0, null, tunnel)).seconds() - usual)
                .isBetween(1772.0, 1773.0);
    }

    @Test
    void aLoadWaitsForASlowStoreToo() {
        Workload load = on(1, new Hardware(8, 1.0, null, new StoreRates(3_000_000, 3, 10_000_000, 0)));
        load.load("s", SHARD, ordinary(3));

        assertThat(load.timing().total().toSeconds()).isBetween(39_000L, 39_010L);
    }

    @Test
    void measurementsHaveNoSayInASmallRestore() {
        Amount small = new Amount(50_000, 50_000_000);
        Workload busy = writing(small, new Hardware(8, 0.1, new DiskRates(1000, 1000), null));

        assertThat(busy.timing()).isEqualTo(writing(small, Hardware.USUAL).timing());
        assertThat(busy.hardwareBound()).isEmpty();
    }

    private static Limit filling(Hardware member) {
        return writing(SHARD, member).hardwareBound().orElseThrow().filling();
    }

    private static Workload writing(Amount amount, Hardware member) {
        Workload files = on(1, member);
        files.write("s", amount, ordinary(3), List.of());
        return files;
    }

    private static Workload on(int shards, Hardware member) {
        return new Workload(
                shards, 1, _ -> new FillRates(Collections.nCopies(3, member), 1), FillRates.USUAL_STORED_SHARE);
    }

    private static Timing loads(int shards, List<BsonDocument> indexes) {
        Workload workload = new Workload(shards);
        IntStream.range(0, shards)
                .forEach(shard -> workload.load("s" + shard, new Amount(200_000, 200_000_000), indexes));
        return workload.timing();
    }

    private static List<BsonDocument> ordinary(int indexes) {
        return Collections.nCopies(indexes, BsonDocument.parse("{key: {a: 1}}"));
    }

    private static Timing rewind(long documents, boolean whole) {
        Workload workload = new Workload(1);
        workload.lookUp("s", documents, SHARD);
        workload.rewrite("s", new Amount(documents, 1000 * documents));
        workload.placeLookups(whole);
        return workload.timing();
    }
}
