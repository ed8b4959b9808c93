package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.Manifest;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.ManualClock;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeptBaseSearchTest {
    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final KeptBaseSearch search = new KeptBaseSearch(archive, ModelGroup.PLAIN, new ManualClock());

    @Test
    void aKeptBackupThatHasLostAnObjectIsNoLongerOffered() {
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 50);
        archive.keptBackups()
                .update(list ->
                        list.withPolicy(new KeepPolicy(Duration.ofDays(30), Duration.ZERO, Duration.ZERO), null));
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        group.done("first", group.copy("first", 2));
        for (int day = 1; day < 10; day++) {
            group.advance(86_400, 20);
            group.done("day" + day);
            compactor.settle();
        }
        List<KeptBackup> kept = archive.view().keptBelowFloor();
        assertThat(search.missing()).isEmpty();

        store.delete(
                new Manifest(store, kept.getFirst().outcome().bases().getFirst().manifest())
                        .runs()
                        .getFirst()
                        .object());

        assertThat(search.missing()).singleElement().asString().contains("kept backup first");
        assertThat(search.missing()).isEmpty();
        archive.withdrawals().forgetExpired(archive.view());
        assertThat(archive.view().restorable())
                .contains(kept.getLast().span())
                .doesNotContain(kept.getFirst().span());
        assertThatThrownBy(() -> archive.view().groupsAt(kept.getFirst().time()))
                .hasMessageContaining("is withdrawn");
    }
}
