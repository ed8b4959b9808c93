package cutline.oplog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.oplog.WriteSummary.Tally;
import cutline.run.Key;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

class LogNotesTest {
    private static final UUID COLLECTION = UUID.fromString("11111111-1111-4111-8111-111111111111");
    private static final String ON = "ns: 'a.b', ui: UUID('" + COLLECTION + "')";
    private static final String SESSION = "lsid: {id: 1}, txnNumber: 1";

    private final List<Version> noted = new ArrayList<>();
    private final LogNotes notes = new LogNotes(noted::add);
    private OplogDecoder decoder =
            new OplogDecoder(at(0), List.of(), DiffListener.NONE, notes, ExcludedCollections.NONE);

    @Test
    void aTransactionListsItsKeysAtItsCommitTime() {
        accept(1, batch(SESSION, insert(1), "partialTxn: true"));
        accept(2, batch(SESSION + ", prevOpTime: {ts: Timestamp(1, 1)}", insert(2), "prepare: true"));
        accept(
                5,
                "{op: 'c', " + SESSION + ", prevOpTime: {ts: Timestamp(1, 2)},"
                        + " o: {commitTransaction: 1, commitTimestamp: Timestamp(1, 4)}}");
        LoggedTransaction transaction = LoggedTransaction.of(transactionsIn(at(3), at(4)));
        assertThat(transaction.time()).isEqualTo(at(4));
        assertThat(transaction.keys()).containsExactly(key(1), key(2));
        assertThat(transaction.operation()).isNull();
        assertThat(transactionsIn(at(4), at(9))).isEmpty();
    }

    @Test
    void writesThatOnlyShareATimeOrStandAloneAreNoTransaction() {
        accept(1, batch("t: 1", insert(1) + ", " + insert(2), "x: 1"));
        accept(2, batch(SESSION + ", multiOpType: 1", insert(3) + ", " + insert(4), "x: 1"));
        accept(3, batch(SESSION, insert(5), "x: 1"));
        assertThat(transactionsIn(at(0), at(9))).isEmpty();
    }

    @Test
    void aWriteToAnExcludedCollectionCountsWithoutItsId() {
        UUID outbox = new UUID(7, 7);
        String excluded = "{op: 'i', ns: 'a.outbox', ui: UUID('" + outbox + "'), o: {_id: 2}}";
        decoder = new OplogDecoder(
                at(0),
                List.of(),
                DiffListener.NONE,
                notes,
                new ExcludedCollections(new ExcludedNames(1, List.of("a.outbox")), Destinations.UNKNOWN));

        accept(1, batch(SESSION, insert(1) + ", " + excluded, "x: 1"));

        assertThat(transactionsIn(at(0), at(1))).isNotEmpty();
        assertThat(LoggedTransaction.of(transactionsIn(at(0), at(1))).keys())
                .doesNotContain(Key.of(outbox, key(2).id()))
                .map(Key::collection)
                .containsExactly(COLLECTION, outbox);
    }

    @Test
    void anUndosTransactionNamesIt() {
        String fence = "{op: 'u', ns: 'admin.cutline.undo', o2: {_id: 1}, o: {$v: 2, diff: {u: {undo: 'u-7/31'}}}}";
        accept(1, batch(SESSION, insert(1) + ", " + fence, "x: 1"));
        LoggedTransaction transaction = LoggedTransaction.of(transactionsIn(at(0), at(1)));
        assertThat(transaction.operation()).isEqualTo("u-7");
        assertThat(transaction.keys()).containsExactly(key(1));
    }

    @Test
    void aSummaryHasKindsAndPathsButNoMigrations() {
        accept(1, insert(1));
        accept(2, update("{u: {price: 0}, sfee: {d: {tax: false}}, sscans: {a: true, u3: 1}}"));
        accept(3, "{op: 'u', " + ON + ", o2: {_id: 1}, o: {_id: 1}}");
        accept(4, "{op: 'd', fromMigrate: true, " + ON + ", o: {_id: 1}}");
        accept(5, batch("fromMigrate: true", insert(2), "x: 1"));
        accept(6, insert(3).replace("a.b", "a.cutline.staging.0123456789abcdef.1"));
        accept(7, update("{i: {'a.b': 1}}"));
        notes.endSlice(at(7));
        Tally second = Tally.of(at(2));
        assertThat(WriteSummary.of(noted.getFirst()).tallies())
                .isEqualTo(Map.of(
                        "$insert",
                        Tally.of(at(1)),
                        "$update",
                        new Tally(3, at(2), at(7)),
                        "price",
                        second,
                        "fee.",
                        second,
                        "fee.tax",
                        second,
                        "scans",
                        second,
                        "$replacement",
                        Tally.of(at(3)),
                        "$unlisted",
                        Tally.of(at(7))));
    }

    @Test
    void detailsGiveAnyPartOfASecondHoweverManyNamesThereAre() {
        Random random = new Random(Long.getLong("seed", 1));
        List<Integer> priced = new ArrayList<>();
        for (int increment = 1; increment <= 3000; increment++) {
            boolean price = increment == 1 || random.nextBoolean();
            accept(
                    increment,
                    update("{i: {%s: 1}, sby: {i: {user%d: 1}}}"
                            .formatted(price ? "price" : "n" + random.nextInt(500), increment)));
            if (price) {
                priced.add(increment);
            }
        }
        notes.endSlice(at(3000));
        WriteSummary whole = WriteSummary.of(noted.getFirst());
        assertThat(whole.tallies()).hasSizeLessThan(200).containsKey(WriteSummary.UNLISTED);
        assertThat(whole.limitedTo(_ -> true, noted.getLast())).isEqualTo(whole);
        for (int i = 0; i < 50; i++) {
            int first = random.nextInt(priced.size());
            int last = random.nextInt(first, priced.size());
            Range<ClusterTime> part = Range.closed(at(priced.get(first)), at(priced.get(last)));
            assertThat(whole.limitedTo(part, noted.getLast()).tallies())
                    .containsEntry("price", new Tally(last - first + 1, part.lowerEndpoint(), part.upperEndpoint()));
        }
    }

    private List<Version> transactionsIn(ClusterTime after, ClusterTime through) {
        return noted.stream()
                .filter(version -> LoggedTransaction.range(after, through).contains(version.key()))
                .toList();
    }

    private static String batch(String fields, String operations, String flag) {
        return "{op: 'c', ns: 'admin.$cmd', %s, o: {applyOps: [%s], %s}}".formatted(fields, operations, flag);
    }

    private static String insert(int id) {
        return "{op: 'i', %s, o: {_id: %d}}".formatted(ON, id);
    }

    private static String update(String diff) {
        return "{op: 'u', %s, o2: {_id: 1}, o: {$v: 2, diff: %s}}".formatted(ON, diff);
    }

    private static Key key(int id) {
        return Key.of(COLLECTION, SortKey.of(new BsonInt32(id)));
    }

    private void accept(int increment, String entry) {
        decoder.accept(
                RawDocument.of(BsonDocument.parse(entry)
                                .append("ts", at(increment).bson()))
                        .copy(),
                _ -> {});
    }

    private static ClusterTime at(int increment) {
        return ClusterTime.of(1, increment);
    }
}
