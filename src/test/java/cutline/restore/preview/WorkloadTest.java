package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.ExpectedFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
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
        files.write("s", SHARD, ordinary(3), List.of(), 8);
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
        Workload files = new Workload(1);
        files.write(
                "s",
                new Amount((long) (gigabytes * 1e6), (long) (gigabytes * 1e9)),
                ordinary(indexes),
                List.of(),
                cores);
        files.stage(false);
        files.restart("s", 1);

        assertThat(files.timing().total().toMillis() / 1000.0).isBetween(seconds / 1.5, seconds * 1.5);
    }

    /** 48 shards took 180,000 updates a second meanwhile, and one lost its primary's machine. */
    @Test
    @ExpectedFailure("The forecast knows nothing of the clients' load")
    void andSoAreThoseOfABusyCluster() {
        Workload files = new Workload(48);
        IntStream.range(0, 48).mapToObj(shard -> "s" + shard).forEach(shard -> {
            files.write(shard, new Amount(2_000_000, 2_100_000_000), ordinary(3), List.of(), 4);
            files.restart(shard, 3);
        });
        files.stage(true);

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
        Workload load = new Workload(shards, Calibration.slownessAt(megabytes * 1e6 / copySeconds));
        IntStream.range(0, shards)
                .forEach(shard ->
                        load.load("s" + shard, new Amount(megabytes * 1000, megabytes * 1_000_000), ordinary(3)));
        load.stage(true);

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
