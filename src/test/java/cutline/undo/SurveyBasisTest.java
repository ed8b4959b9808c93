package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.DirtySpan;
import cutline.archive.Ledger;
import cutline.base.ClusterTime;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.UndoPoint;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SurveyBasisTest {
    @Test
    void aRestoreOfSomethingElseMadeNoWriteOfACollection() {
        DirtySpan partial = new DirtySpan("partial", ClusterTime.of(10, 0), ClusterTime.of(20, 0));
        DirtySpan whole = new DirtySpan("whole", ClusterTime.of(30, 0), ClusterTime.of(40, 0));
        UndoPoint point = new UndoPoint(ClusterTime.of(9, 0), new Scope(List.of("other"), null), List.of(), "partial");
        SurveyBasis basis = new SurveyBasis(
                null, null, null, ClusterTime.MAX, List.of(), List.of(partial, whole), List.of(point), null);

        assertThat(basis.restoresOf(new Name("shop", "orders"))).containsExactly(whole);
        assertThat(basis.restoresOf(new Name("other", "orders"))).containsExactly(partial, whole);
    }

    /** A new cluster has the store of the one that it replaces, and none of its undo points. */
    @Test
    void theLedgerSaysSoToo() {
        Ledger ledger = new Archive(new MemoryStore()).ledger();
        ledger.beginDirty("named", ClusterTime.of(10, 0), List.of("other.orders"));
        List<String> many =
                IntStream.range(0, 2000).mapToObj(i -> "tenants.c" + i).toList();
        ledger.beginDirty("matched", ClusterTime.of(20, 0), many);
        ledger.endDirty(ClusterTime.of(30, 0));
        SurveyBasis basis = new SurveyBasis(
                null, null, null, ClusterTime.MAX, List.of(), ledger.read().dirty(), List.of(), null);

        assertThat(basis.restoresOf(new Name("other", "notes"))).isEmpty();
        assertThat(basis.restoresOf(new Name("other", "orders")))
                .map(DirtySpan::operation)
                .containsExactly("named");
        assertThat(basis.restoresOf(new Name("tenants", "c7")))
                .map(DirtySpan::operation)
                .containsExactly("matched");
    }
}
