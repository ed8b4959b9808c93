package cutline.restore.rewind;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.base.Refused;
import cutline.compaction.ModelGroup;
import cutline.past.ClusterAt;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RewindableTest {
    @Test
    void aTimeBelowTheFloorIsNotRewoundThoughItsLogIsStillThere() {
        Archive archive = new Archive(new MemoryStore());
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
        group.done("first", group.copy("first", 1));
        ClusterAt past = ClusterAt.of(archive.view(), group.now());
        Request request =
                Request.toLoad(past.time(), null, Scope.EVERYTHING, List.of()).by(Request.Method.REWIND);
        DesiredState desired = DesiredState.of(past, Scope.EVERYTHING, Placement.unmoved(past), false);
        group.advance(60, 5);
        group.done("second");
        assertThatCode(() -> Rewindable.check(request, archive.view(), desired)).doesNotThrowAnyException();

        archive.ledger().update(ledger -> ledger.withFloor(group.now()));

        assertThatThrownBy(() -> Rewindable.check(request, archive.view(), desired))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("kept backup");
    }
}
