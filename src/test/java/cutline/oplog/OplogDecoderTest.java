package cutline.oplog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The orderings and shapes that a real server gives only by chance. Entries up to time 10 are replayed. */
class OplogDecoderTest {
    private static final String UI = "ui: {$uuid: '00000000-0000-4000-8000-000000000001'}";
    private static final String INSERT = "{op: 'i', ns: 'a.b', " + UI + ", o: {_id: 1}}";
    private static final String PART = "applyOps: [" + INSERT + "], partialTxn: true";
    private static final String PREPARE = "applyOps: [" + INSERT + "], prepare: true";
    private static final String COMMIT = "commitTransaction: 1, commitTimestamp: Timestamp(1, 13)";

    private static final String NO_OP = "{op: 'n'}";
    private static final Decision COMMITTED = new Decision(at(12), at(13));

    private OplogDecoder decoder = new OplogDecoder(at(10));
    private final List<Version> versions = new ArrayList<>();

    @Test
    void aPreparedTransactionHoldsTheLogBackAndTakesEffectAtItsCommitTimestamp() {
        transaction(11, 0, PART);
        transaction(12, 11, PREPARE);
        accept(14, INSERT);
        assertThat(decoder.settled()).isEqualTo(at(11));
        assertThat(decoder.replayFrom()).isEqualTo(at(11));
        transaction(15, 12, COMMIT);
        assertThat(versions).extracting(Version::time).containsExactly(at(14), at(13), at(13));
        assertThat(versions).extracting(Version::ordinal).containsExactly(0L, 0L, 1L);
        assertThat(List.of(decoder.settled(), decoder.replayFrom())).containsOnly(at(15));
    }

    @Test
    void replayRebuildsOpenTransactionsAndEmitsNothingElse() {
        transaction(3, 2, COMMIT);
        accept(4, "{op: 'unheard of'}");
        transaction(5, 0, PREPARE);
        accept(10, INSERT);
        assertThat(versions).isEmpty();
        transaction(14, 5, COMMIT);
        assertThat(versions).extracting(Version::time).containsExactly(at(13));
    }

    @Test
    void aDecisionLearntElsewhereSettlesTheLogAndItsEntryAddsNothing() {
        transaction(11, 0, PART);
        transaction(12, 11, PREPARE);
        decoder.decide(COMMITTED, versions::add);
        assertThat(versions).as("before the log has reached the commit time").isEmpty();

        accept(14, NO_OP);
        decoder.decide(COMMITTED, versions::add);
        decoder.decide(COMMITTED, versions::add);
        assertThat(List.of(decoder.settled(), decoder.replayFrom())).containsOnly(at(14));
        assertThat(decoder.decidedEarly()).containsExactly(COMMITTED);

        transaction(15, 12, COMMIT);
        assertThat(versions).extracting(Version::time).containsExactly(at(13), at(13));
        assertThat(decoder.decidedEarly()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {11, 12, 14})
    void aSuccessorDoesNotReopenWhatWasDecidedEarly(int replayFrom) {
        decoder = new OplogDecoder(at(14), List.of(COMMITTED));
        if (replayFrom <= 11) {
            transaction(11, 0, PART);
        }
        if (replayFrom <= 12) {
            transaction(12, 11, PREPARE);
        }
        accept(14, NO_OP);
        assertThat(decoder.settled()).isEqualTo(at(14));

        transaction(15, 12, COMMIT);
        assertThat(versions).isEmpty();
        assertThat(decoder.settled()).isEqualTo(at(15));
    }

    @Test
    void anAbortLearntElsewhereSettlesTheLogAndMustBeBorneOut() {
        transaction(12, 0, PREPARE);
        decoder.decide(new Decision(at(12), null), versions::add);
        assertThat(decoder.settled()).isEqualTo(at(12));
        assertThatThrownBy(() -> transaction(15, 12, COMMIT)).isInstanceOf(NotUnderstood.class);
        assertThat(versions).isEmpty();
    }

    @Test
    void anAbortEmitsNothingAndSettlesTheLog() {
        transaction(11, 0, PREPARE);
        transaction(12, 0, "abortTransaction: 1");
        assertThat(versions).isEmpty();
        assertThat(decoder.settled()).isEqualTo(at(12));
    }

    @Test
    void aTransactionWhoseStartWasMissedCannotCommit() {
        transaction(9, 8, PREPARE);
        assertThatThrownBy(() -> transaction(14, 9, COMMIT))
                .isInstanceOf(NotUnderstood.class)
                .hasMessageContaining("not seen");
        assertThatThrownBy(() -> transaction(15, 7, COMMIT)).isInstanceOf(NotUnderstood.class);
        assertThat(versions).isEmpty();
    }

    @Test
    void aFailoverEndsAnUnpreparedTransaction() {
        transaction(11, 0, PART);
        accept(12, "{op: 'n', t: 2, o: {}}");
        assertThat(decoder.replayFrom()).isEqualTo(at(12));
    }

    @Test
    void eachEntryOfARetryableBatchStandsAlone() {
        accept(12, "{op: 'c', multiOpType: 1, prevOpTime: {ts: Timestamp(1, 9)}, o: {applyOps: [" + INSERT + "]}}");
        assertThat(versions).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{op: 'x', ns: 'a.b', o: {}}",
                "{op: 'i', ns: 'a.b', o: {_id: 1}}",
                "{op: 'u', ns: 'a.b', " + UI + ", o2: {_id: 1}, o: {$v: 3, diff: {}}}",
                "{op: 'c', ns: 'a.$cmd', " + UI + ", o: {truncateRange: 'b'}}",
                "{op: 'c', ns: 'a.$cmd', " + UI + ", o: {collMod: 'b', somethingNew: 1}}",
                "{op: 'c', ns: 'admin.$cmd', " + UI + ", o: {renameCollection: 'admin.x', to: 'admin.system.users'}}",
                "{op: 'c', ns: 'admin.$cmd', multiOpType: 9, o: {applyOps: []}}"
            })
    void anUnknownShapeIsRefusedBeforeAnyOfItsEntryIsEmitted(String operation) {
        assertThatThrownBy(() -> accept(11, "{op: 'c', o: {applyOps: [" + INSERT + ", " + operation + "]}}"))
                .isInstanceOf(NotUnderstood.class);
        assertThat(versions).isEmpty();
    }

    @Test
    void whatIsNotBackedUpNeedNotBeUnderstood() {
        accept(11, "{op: 'c', ns: 'config.$cmd', o: {truncateRange: 'system.preimages'}}");
        accept(12, "{op: 'i', ns: 'admin.cutline.state', o: {_id: 1}}");
        assertThat(versions).isEmpty();
    }

    private void transaction(int time, int previous, String object) {
        accept(
                time,
                "{op: 'c', ns: 'admin.$cmd', lsid: {id: 1}, txnNumber: 1, prevOpTime: {ts: Timestamp(%d, %d)}, o: {%s}}"
                        .formatted(previous == 0 ? 0 : 1, previous, object));
    }

    @Test
    void aChangeOfATimeSeriesFormIsARenameUnlessItHasAnUnknownField() {
        String change = "{op: 'c', ns: 'a.$cmd', " + UI + ", o: {upgradeDowngradeViewlessTimeseries: 'b', %s}}";
        accept(11, change.formatted("isUpgrade: false, skipViewCreation: true"));

        assertThat(RawDocument.of(versions.getFirst().body()).require("to").string())
                .isEqualTo("a.system.buckets.b");
        assertThat(FormChange.of(versions.getFirst()).orElseThrow().makesView()).isFalse();
        assertThatThrownBy(() -> accept(12, change.formatted("isUpgrade: true, rebucket: true")))
                .isInstanceOf(NotUnderstood.class);
    }

    private void accept(int time, String entry) {
        decoder.accept(
                RawDocument.of(BsonDocument.parse(entry).append("ts", at(time).bson()))
                        .copy(),
                versions::add);
    }

    private static ClusterTime at(int increment) {
        return ClusterTime.of(1, increment);
    }
}
