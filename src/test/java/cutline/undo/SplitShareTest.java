package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.oplog.LoggedTransaction;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.undo.write.DocumentResult;
import cutline.undo.write.Fate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SplitShareTest {
    private static final UUID COLLECTION = new UUID(1, 1);

    @Test
    void sharesAddUpToWhatOneProcessFinds() {
        SplitShare whole = SplitShare.sum(List.of(share(KeyRange.of(COLLECTION), 300)));
        SplitShare ofThree = inThreeShares(300);

        assertThat(whole.settled()).isBetween(50L, 250L).isEqualTo(ofThree.settled());
        assertThat(ofThree.first()).isEqualTo(whole.first());
        assertThat(ofThree.cutAt()).isNull();
    }

    @Test
    void withTooManyAcrossSharesItCountsTooFewAndSaysSo() {
        SplitShare ofThree = inThreeShares(30_000);

        assertThat(ofThree.cutAt()).isNotNull();
        assertThat(ofThree.settled())
                .isPositive()
                .isLessThan(share(KeyRange.of(COLLECTION), 30_000).settled());
    }

    private static SplitShare inThreeShares(int transactions) {
        return SplitShare.sum(KeyRange.of(COLLECTION).cutAt(List.of(key(30), key(60))).stream()
                .map(range -> Records.fromDocument(Records.toDocument(share(range, transactions)), SplitShare.class))
                .toList());
    }

    /** Each transaction writes two of 100 documents, and all but every fourth document are undone. */
    private static SplitShare share(KeyRange range, int transactions) {
        Random random = new Random(1);
        List<LoggedTransaction> logged = IntStream.rangeClosed(1, transactions)
                .mapToObj(n -> new LoggedTransaction(
                        new ClusterTime(n), n, null, List.of(key(random.nextInt(100)), key(random.nextInt(100)))))
                .toList();
        try (SplitFinder finder =
                new SplitFinder(Cursor.of(logged), Set.of(COLLECTION), Map.of(COLLECTION, range), _ -> "db.c")) {
            IntStream.range(0, 100)
                    .filter(id -> id % 4 != 0 && range.contains(key(id)))
                    .forEach(id -> finder.add(new DocumentResult(
                            key(id), id(id), new Span(ClusterTime.MIN, new ClusterTime(transactions)), Fate.UPDATED)));
            return SplitShare.of(finder::visitTouched);
        }
    }

    private static Key key(int id) {
        return Key.of(COLLECTION, SortKey.ofId(id(id)));
    }

    private static byte[] id(int id) {
        return RawDocument.of(Fields.of("_id", id)).copy();
    }
}
