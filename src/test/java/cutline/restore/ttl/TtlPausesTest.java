package cutline.restore.ttl;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.RowCopies;
import cutline.control.Silence;
import cutline.past.Name;
import cutline.restore.ttl.TtlPauses.Pause;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TtlPausesTest {
    private final MemoryStore store = new MemoryStore();
    private final Control control = emptyControl();
    private final TtlPauses pauses = new TtlPauses(control);
    private final Pause pause = new Pause(
            UUID.randomUUID(), List.of(), new Name("shop", "carts"), "restore", at(10), TtlPauses.Until.ASKED);

    @Test
    void aPauseThatOnlyTheStoreRemembersCountsForItsTimes() {
        pauses.begin(pause);
        pauses.end(pauses.running().getFirst(), at(20));
        RowCopies.ofTtlPauses(store).copyFrom(control.table());

        TtlPauses reinstalled = new TtlPauses(emptyControl());
        assertThat(reinstalled.at(at(15), store)).containsExactly(pause);
        assertThat(reinstalled.at(at(25), store)).isEmpty();
    }

    @Test
    void theRowsCountWhereTheStoreTrailsThem() {
        pauses.begin(pause);
        RowCopies.ofTtlPauses(store).copyFrom(control.table());
        pauses.end(pauses.running().getFirst(), at(20));

        assertThat(pauses.at(at(15), store)).containsExactly(pause);
        assertThat(pauses.at(at(25), store)).isEmpty();
    }

    @Test
    void oneWhoseRowWasLostEndsWhereTheLogWasTakenUp() {
        pauses.begin(pause);
        RowCopies copies = RowCopies.ofTtlPauses(store);
        copies.copyFrom(control.table());
        copies.endForgotten(control.table(), at(15));
        assertThat(pauses.at(at(25), store)).containsExactly(pause);

        Control reinstalled = emptyControl();
        copies.endForgotten(reinstalled.table(), at(20));
        copies.copyFrom(reinstalled.table());

        assertThat(TtlPauses.storedAt(store, at(20))).containsExactly(pause);
        assertThat(TtlPauses.storedAt(store, at(25))).isEmpty();
    }

    @Test
    void oneThatOlderDisksHaveOpenAgainCountsFromWhereTheLogWasTakenUp() {
        RowCopies copies = RowCopies.ofTtlPauses(store);
        pauses.begin(pause);
        pauses.end(pauses.running().getFirst(), at(20));
        copies.copyFrom(control.table());
        Control onOlderDisks = emptyControl();
        TtlPauses older = new TtlPauses(onOlderDisks);
        older.begin(pause);

        copies.reopenEnded(onOlderDisks.table(), at(30));
        assertThat(older.running()).hasSize(1);
        older.end(older.running().getFirst(), at(40));
        copies.copyFrom(onOlderDisks.table());

        assertThat(Stream.of(15, 25, 35, 45)
                        .map(second -> TtlPauses.storedAt(store, at(second)).size()))
                .containsExactly(1, 0, 1, 0);
    }

    /** Release 0.2.0 dated both with the time for undoing the restore that made the change. */
    @Test
    void aPauseBeginsAndEndsJustAfterItsTimes() {
        pauses.begin(pause);
        pauses.end(pauses.running().getFirst(), at(20));

        assertThat(pauses.at(at(10), store)).isEmpty();
        assertThat(pauses.at(at(20), store)).containsExactly(pause);
    }

    private static ClusterTime at(long second) {
        return ClusterTime.of(second, 0);
    }

    private static Control emptyControl() {
        return new Control(new MemoryTable(new ManualClock()), new Silence());
    }
}
