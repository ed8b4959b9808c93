package cutline.oplog;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class LoggedSessionsTest {
    private static final String INSERT =
            "op: 'i', ns: 'a.b', ui: {$uuid: '00000000-0000-4000-8000-000000000001'}, o: {_id: 1}";
    private static final String BATCH = "op: 'c', ns: 'admin.$cmd', o: {applyOps: [{" + INSERT + "}]%s}";

    private final List<Version> versions = new ArrayList<>();
    private final LogNotes notes = new LogNotes(versions::add);
    private final OplogDecoder decoder =
            new OplogDecoder(ClusterTime.MIN, List.of(), DiffListener.NONE, notes, ExcludedCollections.NONE);
    private int entries;

    @Test
    void aSliceHasEachClientsLastWrite() {
        accept("id: 'retries'", 4, INSERT);
        accept("id: 'retries'", 5, INSERT);
        accept("id: 'batches'", 6, BATCH.formatted("") + ", multiOpType: 1");
        accept("id: 'commits'", 7, BATCH.formatted(""));
        accept("id: 'parent', txnNumber: 8, txnUUID: 1", 0, BATCH.formatted(""));
        accept("id: 'internal', txnUUID: 1", 0, BATCH.formatted(""));

        assertThat(endSlice()).containsExactlyInAnyOrder("retries 5", "batches 6", "commits 7 committed", "parent 8");
        assertThat(endSlice()).isEmpty();
    }

    @Test
    void aPreparedTransactionCountsOnceItIsCommitted() {
        accept("id: 'slow'", 3, BATCH.formatted(", prepare: true"));
        assertThat(endSlice()).isEmpty();

        accept(
                "id: 'slow'",
                3,
                "op: 'c', o: {commitTransaction: 1, commitTimestamp: Timestamp(1, 1)}, prevOpTime: {ts: Timestamp(1, 1)}");
        assertThat(endSlice()).containsExactly("slow 3 committed");
    }

    private void accept(String session, int number, String fields) {
        String entry =
                "{ts: Timestamp(1, %d), lsid: {%s}, txnNumber: %d, %s}".formatted(++entries, session, number, fields);
        decoder.accept(RawDocument.of(BsonDocument.parse(entry)).copy(), _ -> {});
    }

    private List<String> endSlice() {
        versions.clear();
        notes.endSlice(ClusterTime.of(1, entries));
        return versions.stream()
                .filter(version -> LoggedSessions.range(ClusterTime.MIN).contains(version.key()))
                .flatMap(version -> LoggedSessions.in(version).stream())
                .map(write -> Fields.text(write.session(), "id") + " " + write.number()
                        + (write.committed() ? " committed" : ""))
                .toList();
    }
}
