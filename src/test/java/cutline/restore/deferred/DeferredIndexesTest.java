package cutline.restore.deferred;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.RowCopies;
import cutline.control.Silence;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Scope;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What ends a deferral, apart from its build. */
class DeferredIndexesTest {
    private static final Name NAME = new Name("db", "c");
    private static final BsonDocument INDEX = BsonDocument.parse("{v: 2, key: {n: 1}, name: 'n_1'}");

    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 1);
    private final RowCopies copies = RowCopies.ofDeferrals(archive.store());
    private final Control control = emptyControl();
    private final DeferredIndexes deferrals = new DeferredIndexes(control);

    @BeforeEach
    void deferAnIndex() {
        group.done("first", group.copy("first", 1));
        deferrals.begin(new Deferral("earlier", group.snapshot().collection(), NAME, List.of(INDEX), group.now()));
        copies.copyFrom(control.table());
    }

    @Test
    void aRewindToATimeWithoutItDoes() {
        ClusterAt before = ClusterAt.of(archive.view(), group.now());
        group.advance(10, 1);

        deferrals.carryOver(
                "later",
                DesiredState.of(before, Scope.EVERYTHING, Placement.unmoved(before), false),
                archive.store(),
                Map.of(NAME, group.snapshot().collection()),
                group.now());

        assertThat(deferrals.open()).isEmpty();
    }

    @Test
    void soDoesTheLossOfItsRow() {
        group.advance(10, 1);
        ClusterTime lost = group.now();
        Control onOlderDisks = emptyControl();

        copies.endForgotten(onOlderDisks.table(), lost);
        copies.copyFrom(onOlderDisks.table());
        group.advance(10, 1);

        assertThat(lackingAt(lost)).containsExactly(INDEX);
        assertThat(lackingAt(group.now())).isEmpty();
    }

    @Test
    void oneThatOlderDisksHaveOpenAgainIsLackingAgain() {
        Deferral deferral = deferrals.open().getFirst();
        deferrals.end(deferral, group.now());
        copies.copyFrom(control.table());
        group.advance(10, 1);
        Control onOlderDisks = emptyControl();
        new DeferredIndexes(onOlderDisks).begin(deferral);

        copies.reopenEnded(onOlderDisks.table(), group.now());
        copies.copyFrom(onOlderDisks.table());
        group.advance(10, 1);

        assertThat(lackingAt(group.now())).containsExactly(INDEX);
    }

    private List<BsonDocument> lackingAt(ClusterTime time) {
        ClusterAt past = ClusterAt.of(archive.view(), time);
        return LackingIndexes.at(past, archive.store())
                .of(past.collection("db", "c").orElseThrow());
    }

    private static Control emptyControl() {
        return new Control(new MemoryTable(new ManualClock()), new Silence());
    }
}
