package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.LedgerState;
import cutline.base.NewerRelease;
import cutline.base.Records;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.control.Control;
import cutline.control.DirtyMark;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Rows;
import cutline.control.Silence;
import cutline.retention.Sweep;
import cutline.store.MemoryStore;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

/** What a later release has marked as beyond this one is read, and neither rewritten nor removed. */
class NewerReleaseTest {
    private static final int LATER = NewerRelease.WRITER_VERSION + 1;

    @Test
    void theLedgerIsNotRewrittenAndNothingIsSwept() {
        Group group = new Group("1", "one", "one", Group.Role.SHARD);
        MemoryStore store = new MemoryStore();
        BsonDocument later = Records.toDocument(LedgerState.EMPTY.withGroups(List.of(group)))
                .append("leastWriter", new BsonInt32(LATER));
        new Sequence<>(store, "ledger", StoredForm.of(LedgerState.class))
                .create(0, Records.fromDocument(later, LedgerState.class));
        Archive archive = new Archive(store);

        assertThat(archive.contents().groups()).containsExactly(group);
        assertThatThrownBy(() -> archive.begin("backup")).isInstanceOf(NewerRelease.class);
        assertThatThrownBy(new Sweep(archive, group)::find).isInstanceOf(NewerRelease.class);
        assertThat(store.list("ledger/")).hasSize(1);
    }

    @Test
    void aControlRowIsNotRewrittenOrDeleted() {
        Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
        Rows<DirtyMark> marks = control.dirtyMark();
        BsonDocument later =
                Records.toDocument(new DirtyMark("r1", "half")).append("leastWriter", new BsonInt32(LATER));
        control.table().insert(marks.prefix(), later);

        assertThat(marks.value(Rows.ONLY)).contains(new DirtyMark("r1", "half"));
        assertThatThrownBy(() -> marks.put(Rows.ONLY, new DirtyMark("r2", ""))).isInstanceOf(NewerRelease.class);
        assertThatThrownBy(marks::deleteAll).isInstanceOf(NewerRelease.class);
        assertThat(control.table().get(marks.prefix()).orElseThrow().value()).isEqualTo(later);
    }
}
