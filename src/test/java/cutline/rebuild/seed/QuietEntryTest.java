package cutline.rebuild.seed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.oplog.LoggedTransaction;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuietEntryTest {
    private static final BsonDocument SESSION = Fields.of("id", new UUID(1, 2), "uid", new BsonBinary(new byte[32]));

    /** Each word is an entry, at the second of its place. A digit is a transaction's number. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            insert insert                          | false | 2
            insert prepare1 insert                 | false | 1
            insert prepare1 insert commit1 insert  | false | 5
            insert prepare1 prepare2 abort1 insert | false | 1
            insert commit1 prepare2 insert         | false |
            insert insert                          | true  |
            insert prepare1 insert                 | true  | 1
            insert partial1 partial1               | false | 1
            insert create insert                   | false |
            """)
    void noTransactionIsOpenAtTheEntry(String words, boolean firstWasSeenPrepared, @Nullable Integer second) {
        List<BsonDocument> entries = Streams.mapWithIndex(
                        Splitter.on(' ').splitToStream(words),
                        (word, place) -> entry(word).append("ts", new BsonTimestamp((int) place + 1, 1)))
                .toList();
        Set<Long> prepared = firstWasSeenPrepared ? Set.of(LoggedTransaction.idOf(SESSION, 1)) : Set.of();

        assertThat(QuietEntry.among(entries, prepared))
                .isEqualTo(Optional.ofNullable(second).map(found -> ClusterTime.of(new BsonTimestamp(found, 1))));
    }

    private static BsonDocument entry(String word) {
        BsonDocument entry = BsonDocument.parse(
                switch (CharMatcher.inRange('0', '9').removeFrom(word)) {
                    case "prepare" ->
                        "{op: 'c', ns: 'admin.$cmd', o: {applyOps: [{op: 'i', ns: 'a.b'}], prepare: true}}";
                    case "partial" -> "{op: 'c', ns: 'admin.$cmd', o: {applyOps: [{op: 'i', ns: 'a.b'}]}}";
                    case "commit" -> "{op: 'c', ns: 'admin.$cmd', o: {commitTransaction: 1}}";
                    case "abort" -> "{op: 'c', ns: 'admin.$cmd', o: {abortTransaction: 1}}";
                    case "create" -> "{op: 'c', ns: 'config.$cmd', o: {}}";
                    default -> "{op: 'i', ns: 'a.b'}";
                });
        return entry.append("lsid", SESSION).append("txnNumber", new BsonInt64(word.endsWith("2") ? 2 : 1));
    }
}
