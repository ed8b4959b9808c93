package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.diff.LoggedTransactions.OnShard;
import cutline.diff.ShardTime;
import cutline.diff.Write;
import cutline.oplog.LoggedTransaction;
import cutline.past.ErasedDocuments;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Runs;
import cutline.undo.write.Pace;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Whose a write is, when two shards each have a document with its id. */
class DamageCursorTest {
    private static final Key ID = Runs.documentKey(0, 1);
    private static final Span SPAN = new Span(ClusterTime.of(1, 0), ClusterTime.of(3, 0));
    private static final ClusterTime TIME = ClusterTime.of(2, 1);

    @Test
    void aClientsDeleteIsFoundAlthoughARestoreWroteItsTwinAtThatTime() {
        assertThat(deletesFound(List.of("one"), List.of())).containsExactly(ID);
        assertThat(deletesFound(List.of("one", "two"), List.of())).isEmpty();
    }

    @Test
    void andAlthoughAnUndoDid() {
        assertThat(deletesFound(List.of(), List.of("one"))).containsExactly(ID);
        assertThat(deletesFound(List.of(), List.of("one", "two"))).isEmpty();
    }

    /** At one time, the id is updated on shard one and deleted on shard two. */
    private static List<Key> deletesFound(List<String> restoredOn, List<String> undoneOn) {
        UndoRequest ofDeletes = new UndoRequest(
                "db.c",
                SPAN.from(),
                SPAN.to(),
                true,
                null,
                null,
                List.of(),
                List.of(),
                null,
                Pace.GENTLE,
                List.of(),
                true,
                List.of());
        UndoState undo = UndoState.begin("first", ofDeletes)
                .with(new UndoState.Scope(ID.collection(), SPAN.from(), List.of(), List.of()));
        EarlierUndos earlier = new EarlierUndos(List.of(undo), SPAN);
        UndoWrites undone = earlier.writes(
                KeyRange.of(ID.collection()),
                _ -> Cursor.of(undoneOn)
                        .map(shard -> new OnShard(shard, new LoggedTransaction(TIME, 1, undo.id(), List.of(ID)))));
        SetMultimap<Key, ShardTime> restored = HashMultimap.create();
        restoredOn.forEach(shard -> restored.put(ID, new ShardTime(shard, TIME)));
        DamageRules rules = new DamageRules(
                ofDeletes,
                ofDeletes.selection(),
                null,
                null,
                earlier,
                Map.of(),
                List.of(),
                ErasedDocuments.of(List.of()),
                null);
        Cursor<Write> writes = Cursor.of(List.of(
                new Write(ID, TIME, "one", document("ann", 2), document("ann", 1), true, false, 0),
                new Write(ID, TIME, "two", document("bob", 1), null, true, false, 1)));
        try (DamageCursor found = new DamageCursor(rules, () -> restored, writes, undone, Waiting.PLAINLY)) {
            return found.map(each -> each.document().key()).toList();
        }
    }

    private static byte[] document(String tenant, int count) {
        return UndoModel.bytes(Fields.of("_id", 1, "tenant", tenant, "count", count));
    }
}
