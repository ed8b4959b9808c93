package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.DirtySpan;
import cutline.base.ClusterTime;
import cutline.past.Name;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.UndoPoint;
import java.util.List;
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
}
