package cutline.undo.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.undo.merge.FieldSelection;
import cutline.undo.merge.Reversal;
import cutline.undo.write.DamagedDocument.Obstacle;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A document whose price went from 10 to 0 before the horizon, and what clients do to it after that. */
final class WriteBacklogTest {
    private static final UUID COLLECTION = new UUID(1, 1);
    private static final String DAMAGED = "{_id: 1, k: 0, price: 0}";

    private final WriteBacklog backlog = new WriteBacklog(KeyRange.of(COLLECTION), 2000);

    @Test
    void aValueThatWasChangedAndChangedBackIsKept() {
        DamagedDocument stored = document(1, DAMAGED);
        add("a", 1, 1, Kind.DIFF, "{u: {price: 5}}");
        add("a", 1, 2, Kind.DIFF, "{u: {price: 0}}");

        assertThat(backlog.update(stored).decide(bytes(DAMAGED)).fate()).isEqualTo(Fate.KEPT);
        assertThat(stored.decide(bytes(DAMAGED)).fate()).isEqualTo(Fate.UPDATED);
    }

    @Test
    void aChangeOfShardIsOneWriteWhicheverSideIsReadFirst() {
        String moved = "{_id: 1, k: 1, price: 0}";
        add("b", 1, 1, Kind.INSERT, moved);
        add("a", 1, 1, Kind.DELETE, "{}");

        assertThat(backlog.update(document(1, DAMAGED)).decide(bytes(moved)).wanted())
                .isEqualTo(bytes("{_id: 1, k: 1, price: 10}"));
    }

    @Test
    void aDeletedIdThatAnotherShardHasGainedIsNotReinserted() {
        add("b", 1, 1, Kind.INSERT, "{_id: 1, k: 1}");

        assertThat(backlog.update(document(1, null)).decide(null).fate()).isEqualTo(Fate.KEPT);
    }

    @Test
    void aSecondDocumentWithTheIdStopsTheFirst() {
        add("b", 1, 1, Kind.INSERT, "{_id: 1, k: 1}");

        assertThat(backlog.update(document(1, DAMAGED)).obstacle()).isEqualTo(Obstacle.SHARED_ID);
    }

    @Test
    void whatDoesNotFitIsNeverTakenForUnwritten() {
        for (int id = 1; id <= 20; id++) {
            add("a", id, id, Kind.DELETE, "{}");
        }

        assertThat(backlog.update(document(1, DAMAGED)).reversal().latest()).isNull();
        assertThatThrownBy(() -> backlog.update(document(20, DAMAGED))).isInstanceOf(LiveHistory.Lost.class);
    }

    @Test
    void writesToDocumentsThatArePassedOverCrowdNothingOut() {
        add("a", 1, 1, Kind.DELETE, "{}");
        backlog.expect(key(1));
        backlog.expect(key(100));
        for (int id = 2; id <= 100; id++) {
            add("a", id, id, Kind.DELETE, "{}");
        }

        assertThat(backlog.update(document(1, DAMAGED)).reversal().latest()).isNull();
        assertThat(backlog.update(document(100, DAMAGED)).reversal().latest()).isNull();
        assertThatThrownBy(() -> backlog.update(document(50, DAMAGED))).isInstanceOf(LiveHistory.Lost.class);
    }

    private void add(String shard, int id, int time, Kind kind, String body) {
        backlog.add(shard, new Version(key(id), new ClusterTime(time), 0, kind, bytes(body)));
    }

    private static DamagedDocument document(int id, @Nullable String damaged) {
        byte[] original = bytes("{_id: 1, k: 0, price: 10}");
        Reversal reversal = new Reversal(
                original, damaged == null ? null : bytes(damaged), FieldSelection.of(List.of(), List.of()));
        return new DamagedDocument(key(id), new Span(ClusterTime.MIN, ClusterTime.MIN), reversal, original);
    }

    private static Key key(int id) {
        return Key.of(COLLECTION, SortKey.of(new BsonInt32(id)));
    }

    private static byte[] bytes(String json) {
        return RawDocument.of(BsonDocument.parse(json)).copy();
    }
}
