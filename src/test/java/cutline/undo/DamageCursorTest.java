package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import com.google.common.collect.ImmutableSetMultimap;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.diff.Write;
import cutline.kit.ExpectedFailure;
import cutline.past.ErasedDocuments;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Runs;
import cutline.undo.write.Pace;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Whose a write is, when two shards each have a document with its id. */
class DamageCursorTest {
    private static final Key ID = Runs.documentKey(0, 1);
    private static final Span SPAN = new Span(ClusterTime.of(1, 0), ClusterTime.of(3, 0));
    private static final ClusterTime RESTORED_AT = ClusterTime.of(2, 1);

    @Test
    @ExpectedFailure(
            "A client's write is taken for Cutline's if that wrote the same _id on another shard at the same time")
    void aClientsDeleteIsFoundAlthoughARestoreWroteItsTwinAtThatTime() {
        Verify.verify(foundAfterADeleteAt(RESTORED_AT.next()).equals(List.of(ID)));

        assertThat(foundAfterADeleteAt(RESTORED_AT)).containsExactly(ID);
    }

    private static List<Key> foundAfterADeleteAt(ClusterTime time) {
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
        DamageRules rules = new DamageRules(
                ofDeletes,
                ofDeletes.selection(),
                null,
                null,
                new EarlierUndos(List.of(), SPAN),
                Map.of(),
                List.of(),
                ErasedDocuments.of(List.of()),
                null);
        Cursor<Write> writes = Cursor.of(List.of(
                new Write(ID, RESTORED_AT, "one", document("ann", 2), document("ann", 1), true, false, 0),
                new Write(ID, time, "two", document("bob", 1), null, true, false, 1)));
        try (DamageCursor found = new DamageCursor(
                rules, () -> ImmutableSetMultimap.of(ID, RESTORED_AT), writes, Cursor.of(List.of()), Waiting.PLAINLY)) {
            return found.map(each -> each.document().key()).toList();
        }
    }

    private static byte[] document(String tenant, int count) {
        return UndoModel.bytes(Fields.of("_id", 1, "tenant", tenant, "count", count));
    }
}
