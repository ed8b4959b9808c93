package cutline.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.LogState;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.ManualClock;
import cutline.store.PacedStore;
import cutline.store.StoreUnavailable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SweepAtSizeTest {
    private final ManualClock clock = new ManualClock();

    @Test
    void threeMillionKeysFitInASmallHeap() throws IOException, InterruptedException {
        Process sweep = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx32m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SweepBenchmark.class.getName(),
                        "garbage",
                        "3000000")
                .redirectErrorStream(true)
                .start();

        assertThat(sweep.inputReader().readAllAsString())
                .contains("[FINISHED, UNFINISHED]")
                .containsPattern("60\\d\\d listings, 300\\d\\d deletes");
        assertThat(sweep.waitFor()).isZero();
    }

    @Test
    void aBacklogGoesAtFiftyASecondWithNoFurtherGrace() {
        CrowdedStore store = SweepBenchmark.withGarbage(40_000);
        Retention retention = retention(store);

        assertThat(retention.round(Compactor.WEEK)).isEqualTo(Retention.Round.FINISHED);
        store.crowd(Archive.imageFolder("later", ModelGroup.PLAIN.id()), 7);
        new Archive(store).decide(Outcome.failed("later", "injected", Instant.EPOCH));
        assertThat(retention.round(Compactor.WEEK)).isEqualTo(Retention.Round.UNFINISHED);
        assertThat(retention.round(Compactor.WEEK)).isEqualTo(Retention.Round.FINISHED);

        assertThat(store.crowdSize()).as("what has had no grace").isEqualTo(7);
        assertThat(clock.uptime().toSeconds()).isBetween(795L, 800L);
    }

    @Test
    void aStoreThatAllowsFiveDeletesASecondStillLosesItsGarbage() {
        CrowdedStore store = SweepBenchmark.withGarbage(4_200);
        AtomicLong allowed = new AtomicLong();
        AtomicLong refused = new AtomicLong();
        store.allowsDelete = () -> {
            long most = clock.uptime().toMillis() / 200;
            boolean allows = allowed.getAndUpdate(so -> Math.min(so + 1, most)) < most;
            refused.addAndGet(allows ? 0 : 1);
            return allows;
        };
        Retention retention = retention(store);

        retention.round(Compactor.WEEK);
        assertThat(retention.round(Compactor.WEEK)).isEqualTo(Retention.Round.FINISHED);

        assertThat(store.crowdSize()).isZero();
        assertThat(refused.get()).isLessThan(420);
        assertThat(clock.uptime()).isLessThan(Duration.ofMinutes(20));
    }

    @Test
    void whatWasDueStaysDueThroughAnOutage() {
        CrowdedStore store = SweepBenchmark.withGarbage(100);
        Retention retention = retention(store);
        retention.round(Compactor.WEEK);

        store.allowsDelete = () -> false;
        assertThatThrownBy(() -> retention.round(Compactor.WEEK)).isInstanceOf(StoreUnavailable.class);
        store.allowsDelete = () -> true;
        retention.round(Compactor.WEEK);

        assertThat(store.crowdSize()).isZero();
    }

    @Test
    void deleteListsOnlyItsBackupAndPruneListsOnce() {
        CrowdedStore store = SweepBenchmark.withImages(3, 50_000);
        Archive archive = new Archive(store);

        store.listings.set(0);
        assertThat(Removal.ofBackup(archive, "hourly")).isEqualTo(new Removal(0, 0));
        assertThat(store.listings.getAndSet(0)).isLessThan(10);
        assertThat(Removal.ofGarbage(archive)).isEqualTo(new Removal(0, 0));
        assertThat(store.listings.get()).isBetween(150L, 190L);
        assertThat(store.crowdSize()).isEqualTo(150_000);
    }

    @Test
    void unmergedLinksOnSeveralPagesKeepTheirSlices() {
        CrowdedStore store = new CrowdedStore();
        ModelGroup model = new ModelGroup(new Archive(store), ModelGroup.PLAIN, new Random(1), 20);
        model.done("first", model.copy("first", 1));
        for (int slice = 0; slice < 600; slice++) {
            model.advance(2, 1);
        }

        Removal.ofGarbage(new Archive(store));

        assertThat(store.list("groups/g/log/slots/")).hasSize(600);
        model.assertExact(model.sourcesAt(model.now()));
    }

    @Test
    void epochsBelowTheFloorAreDroppedButTheLastKeepsTheCount() {
        LogState log = LogState.EMPTY;
        for (int number = 1; number <= 3; number++) {
            log = log.with(
                    new Epoch(
                            number,
                            ClusterTime.of(10L * number, 0),
                            ClusterTime.of(10L * number + 5, 0),
                            List.of(),
                            "gap"),
                    null,
                    0);
        }

        assertThat(log.withoutEpochsBefore(ClusterTime.of(25, 0)).epochs())
                .map(Epoch::number)
                .containsExactly(2L, 3L);
        assertThat(log.withoutEpochsBefore(ClusterTime.MAX).nextEpochNumber()).isEqualTo(4);
    }

    private Retention retention(CrowdedStore store) {
        return new Retention(new Archive(new PacedStore(store, clock)), ModelGroup.PLAIN, clock::sleep);
    }
}
