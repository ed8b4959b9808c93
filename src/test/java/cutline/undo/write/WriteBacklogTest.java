package cutline.undo.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.oplog.ClientWrite;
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

        assertThat(update(stored).decide(bytes(DAMAGED)).fate()).isEqualTo(Fate.KEPT);
        assertThat(stored.decide(bytes(DAMAGED)).fate()).isEqualTo(Fate.UPDATED);
    }

    @Test
    void aChangeOfShardIsOneWriteWhicheverSideIsReadFirst() {
        String moved = "{_id: 1, k: 1, price: 0}";
        add("b", 1, 1, Kind.INSERT, moved);
        add("a", 1, 1, Kind.DELETE, "{}");

        assertThat(update(document(1, DAMAGED)).decide(bytes(moved)).wanted())
                .isEqualTo(bytes("{_id: 1, k: 1, price: 10}"));
    }

    @Test
    void aDeletedIdThatAnotherShardHasGainedIsNotReinserted() {
        add("b", 1, 1, Kind.INSERT, "{_id: 1, k: 1}");

        assertThat(update(document(1, null)).decide(null).fate()).isEqualTo(Fate.KEPT);
    }

    @Test
    void aSecondDocumentWithTheIdStopsTheFirst() {
        add("b", 1, 1, Kind.INSERT, "{_id: 1, k: 1}");

        assertThat(update(document(1, DAMAGED)).obstacle()).isEqualTo(Obstacle.SHARED_ID);
    }

    @Test
    void anotherTenantsWritesUnderTheIdAreNotItsOwn() {
        add("b", version(1, Kind.REPLACE, "{_id: 1, k: 1, price: 0}"), "{k: 1}", false);
        add("b", version(2, Kind.DIFF, "{u: {price: 5}}"), "{k: 1}", false);
        add("b", version(3, Kind.DELETE, "{}"), "{k: 1}", false);

        assertThat(update(document(1, DAMAGED)).likelyPlan().wanted()).isEqualTo(bytes("{_id: 1, k: 0, price: 10}"));
    }

    @Test
    void aWriteWhereItsRangeWasThenIsItsOwn() {
        add("b", version(1, Kind.DIFF, "{u: {price: 5}}"), "{k: 0}", false);

        assertThat(update(document(1, DAMAGED)).reversal().latest()).isEqualTo(bytes("{_id: 1, k: 0, price: 5}"));
    }

    @Test
    void aDeleteAndAnInsertThatShareATimeByChanceAreTwoDocuments() {
        add("a", version(1, Kind.DELETE, "{}"), "{k: 0}", false);
        add("b", version(1, Kind.INSERT, "{_id: 1, k: 1, price: 0}"), "{}", false);

        assertThat(update(document(1, DAMAGED)).likelyPlan().fate()).isEqualTo(Fate.KEPT);
    }

    @Test
    void whatDoesNotFitIsNeverTakenForUnwritten() {
        for (int id = 1; id <= 20; id++) {
            add("a", id, id, Kind.DELETE, "{}");
        }

        assertThat(update(document(1, DAMAGED)).reversal().latest()).isNull();
        assertThatThrownBy(() -> update(document(20, DAMAGED))).isInstanceOf(LiveHistory.Lost.class);
    }

    @Test
    void writesToDocumentsThatArePassedOverCrowdNothingOut() {
        add("a", 1, 1, Kind.DELETE, "{}");
        backlog.expect(key(1));
        backlog.expect(key(100));
        for (int id = 2; id <= 100; id++) {
            add("a", id, id, Kind.DELETE, "{}");
        }

        assertThat(update(document(1, DAMAGED)).reversal().latest()).isNull();
        assertThat(update(document(100, DAMAGED)).reversal().latest()).isNull();
        assertThatThrownBy(() -> update(document(50, DAMAGED))).isInstanceOf(LiveHistory.Lost.class);
    }

    private void add(String shard, int id, int time, Kind kind, String body) {
        add(shard, new Version(key(id), new ClusterTime(time), 0, kind, bytes(body)), "{k: 0}", true);
    }

    private void add(String shard, Version version, String documentKey, boolean inLongTransaction) {
        backlog.add(shard, new ClientWrite(version, bytes(documentKey), inLongTransaction));
    }

    private static Version version(int time, Kind kind, String body) {
        return new Version(key(1), new ClusterTime(time), 0, kind, bytes(body));
    }

    private DamagedDocument update(DamagedDocument stored) {
        String chunk = "{min: {k: {$minKey: 1}}, max: {k: 1}, shard: 'a', lastmod: {$timestamp: {t: 1, i: 0}}}";
        return backlog.update(
                stored,
                Routes.Chunked.withNoChunks(BsonDocument.parse("{key: {k: 1}}"))
                        .with(visitor -> visitor.accept(RawDocument.of(bytes(chunk)))));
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
