package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.fold.CatalogEntry;
import cutline.past.GroupAt;
import cutline.run.Runs;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RenamesTest {
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
    private final Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
    private final Renames renames = new Renames(archive, ModelGroup.PLAIN);

    @BeforeEach
    void renameTwiceWithBasesInBetween() {
        KeepPolicy monthly = new KeepPolicy(Duration.ZERO, Duration.ZERO, Duration.ofDays(400));
        archive.keptBackups().update(list -> list.withPolicy(monthly, null));
        group.done("first", group.copy("first", 1));
        group.rename("db.c", "db.second");
        passDays(12);
        group.rename("db.second", "db.third");
        passDays(3);
        assertThat(archive.view().keptBelowFloor()).map(KeptBackup::id).contains("first");
    }

    @Test
    void aFindingHasTheNamesOfEarlierBasesAndKeptBackups() {
        CatalogEntry collection = new GroupAt(archive.store(), group.sourcesAt(group.now()))
                .collection(Runs.collection(0))
                .orElseThrow();

        renames.report(wrongUntilNow(), collection, "wrong", Instant.EPOCH);

        assertThat(archive.withdrawals().read())
                .map(Withdrawal::only)
                .containsExactlyInAnyOrder("db.c", "db.second", "db.third");
    }

    @Test
    void oneThatWasReportedByNameGetsThoseAndTheLaterOnes() {
        archive.withdrawals().report(wrongUntilNow(), "db.third", "wrong", Instant.EPOCH);
        group.rename("db.third", "db.fourth");

        renames.follow();

        assertThat(archive.withdrawals().read())
                .map(Withdrawal::only)
                .containsExactlyInAnyOrder("db.c", "db.second", "db.third", "db.fourth");
    }

    @Test
    void aLaterNameIsWithdrawnAtOnce() {
        archive.withdrawals().report(wrongUntilNow(), "db.third", "wrong", Instant.EPOCH);
        group.rename("db.third", "db.fourth");
        Verify.verify(!archive.view().about(List.of("db.third")).window().contains(group.now()));

        assertThat(archive.view().about(List.of("db.fourth")).window().contains(group.now()))
                .isFalse();
        assertThat(archive.view().about(List.of("db.other")).window().contains(group.now()))
                .isTrue();
    }

    private BadHistory wrongUntilNow() {
        return new BadHistory("g", BadHistory.Kind.WRONG, ClusterTime.MIN, group.now());
    }

    private void passDays(int days) {
        for (int day = 0; day < days; day++) {
            group.churn(86_400);
            group.done("daily" + group.now().seconds());
            compactor.settle();
        }
    }
}
