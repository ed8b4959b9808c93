package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Fill;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.compaction.ModelGroup;
import cutline.control.ControlSnapshot;
import cutline.run.Key;
import cutline.run.Version;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FillSourcesTest {
    private static final ClusterTime RESTORED = ClusterTime.of(100, 1);
    private static final ClusterTime FILLED = ClusterTime.of(200, 1);

    private final Archive archive = new Archive(new MemoryStore());

    @Test
    void aFillThatTheLedgerKnowsNothingOfKeepsItsSource() {
        logFill();

        assertThat(AwaitedBase.in(archive.ledger().read()))
                .containsExactly(new AwaitedBase("restore", AwaitedBase.Kind.SOURCE, ModelGroup.PLAIN.id(), RESTORED));
    }

    @Test
    void ifItsSourceHasExpiredTheLaterTimesAreWithdrawn() {
        archive.ledger().update(ledger -> ledger.withFloor(RESTORED.next()));

        logFill();

        assertThat(archive.withdrawals().read())
                .singleElement()
                .matches(each -> each.cause() != null && each.contains(FILLED) && !each.contains(FILLED.previous()));
    }

    private void logFill() {
        UUID filled = UUID.randomUUID();
        Fill fill = new Fill(
                null,
                Fill.ADVICE,
                "restore",
                filled,
                null,
                RESTORED,
                UUID.randomUUID(),
                List.of(ModelGroup.PLAIN),
                null,
                null);
        new FillSources(archive, ModelGroup.PLAIN, () -> ControlSnapshot.EMPTY)
                .accept(new Version(Key.ofCatalogEntry(filled), FILLED, 0, Version.Kind.DDL, Records.toBytes(fill)));
    }
}
