package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Hold;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.fold.Folded;
import cutline.past.GroupAt;
import cutline.run.KeyRange;
import cutline.run.Runs;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class KeptCappedTest {
    @Test
    void aBackupBetweenAnInsertAndItsEvictionStaysWithinTheCapOnceItsLogIsGone() {
        Archive archive = new Archive(new MemoryStore());
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 1);
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        group.setOptions(BsonDocument.parse("{capped: true, size: 4096, max: 1}"));
        group.done("first", group.copy("first", 1));
        group.insert(-1);
        ClusterTime held = group.now();
        archive.begin("held");
        archive.decide(new Outcome("held", held, null, held.instant(), false, 0, 0, 0, List.of())
                .withHold(new Hold(null, Duration.ofDays(365))));
        group.deleteAllBut(1);

        for (int day = 0; day < 10; day++) {
            group.advance(86_400, 0);
            group.done("daily" + day);
            compactor.settle();
        }

        assertThat(archive.ledger().read().floor()).isGreaterThan(held);
        assertThat(new GroupAt(archive.store(), group.sourcesAt(held))
                        .documents(KeyRange.of(Runs.collection(0)))
                        .toList())
                .extracting(Folded::key)
                .containsExactly(Runs.documentKey(0, -1));
    }
}
