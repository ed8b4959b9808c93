package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Sealing;
import cutline.control.Silence;
import cutline.undo.write.Conflict;
import cutline.undo.write.Pace;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class UndoListTest {
    private static final UUID CUSTOMERS = new UUID(1, 1);
    /** So long that each conflict fills a page. */
    private static final String REASON = "x".repeat(600_000);

    private final Control control = new Control(new MemoryTable(new ManualClock()), new Silence());

    private final Sealing.Keyset key = Sealing.Keyset.newPrivate();
    private final Sealing sealing = new Sealing(key::publicPart, () -> key);

    @Test
    void theRowsShowNoId() {
        undo("named", "shop.customers", CUSTOMERS);

        assertThat(control.table().list(List.of("undo-list/")))
                .hasSize(5)
                .noneMatch(row -> row.value().toJson().contains("_id"));
    }

    @Test
    void aPageInTheClearIsStillRead() {
        Conflict conflict = new Conflict(Fields.of("_id", 1), List.of(), "written since");
        control.table()
                .insert("undo-list/old/conflicts/0", Fields.of("entries", List.of(Records.toDocument(conflict))));

        assertThat(UndoList.conflicts(control, sealing, "old").read()).containsExactly(conflict);
    }

    @Test
    void erasedIdsLeaveTheListsOfTheirCollectionAndAreCountedOnce() {
        undo("named", "shop.customers", new UUID(2, 2));
        undo("renamed", "shop.clients", CUSTOMERS);
        undo("other", "shop.orders", new UUID(3, 3));
        Erasure erasure = new Erasure(
                List.of("shop.customers"),
                List.of(CUSTOMERS),
                ids(0, 2),
                ClusterTime.MIN,
                ClusterTime.MAX,
                Instant.EPOCH);

        UndoList.erase(control, sealing, erasure);
        UndoList.erase(control, sealing, erasure);

        assertLists("named", ids(1, 3), 2);
        assertLists("renamed", ids(1, 3), 2);
        assertLists("other", ids(0, 1, 2, 3), 0);
    }

    private void assertLists(String undo, List<BsonDocument> ids, long erased) {
        assertThat(UndoList.conflicts(control, sealing, undo).read().map(Conflict::id))
                .isEqualTo(ids);
        assertThat(UndoList.splits(control, sealing, undo).read().map(SplitTransaction::ids))
                .containsExactly(ids);
        assertThat(UndoList.conflicts(control, sealing, undo).erased()).isEqualTo(erased);
        assertThat(UndoList.splits(control, sealing, undo).erased()).isEqualTo(erased);
    }

    private void undo(String id, String namespace, UUID collection) {
        UndoRequest request = new UndoRequest(
                namespace,
                ClusterTime.MIN,
                ClusterTime.MAX,
                true,
                null,
                null,
                List.of(),
                List.of(),
                null,
                Pace.GENTLE,
                List.of());
        UndoState.Scope scope = new UndoState.Scope(collection, ClusterTime.MAX, List.of(), List.of());
        UndoState.rows(control).insert(id, UndoState.begin(id, request).with(scope));
        List<BsonDocument> ids = ids(0, 1, 2, 3);
        UndoList.conflicts(control, sealing, id)
                .write(list -> ids.forEach(each -> list.accept(new Conflict(each, List.of(), REASON))));
        UndoList.splits(control, sealing, id)
                .write(list -> list.accept(new SplitTransaction(ClusterTime.MIN, 5, 4, ids, List.of(namespace))));
    }

    private static List<BsonDocument> ids(int... numbers) {
        return IntStream.of(numbers)
                .mapToObj(number -> Fields.of("_id", number))
                .toList();
    }
}
