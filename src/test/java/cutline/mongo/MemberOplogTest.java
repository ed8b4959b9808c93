package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;

class MemberOplogTest {
    private static final Range<ClusterTime> SINCE_TEN = Range.greaterThan(ClusterTime.of(10, 1));

    private final List<BsonDocument> sent = new ArrayList<>();
    private BsonDocument oldest = entryAt(5);
    private Runnable duringSearch = () -> {};
    private final MemberOplog oplog = new MemberOplog(
            (command, visitor) -> {
                sent.add(command);
                if (command.getDocument("filter").isEmpty()) {
                    visitor.accept(RawDocument.of(oldest).copy());
                } else {
                    duringSearch.run();
                }
            },
            Fields.of());

    @Test
    void aSearchCannotTellIfTheOplogLosesItsStartMeanwhile() {
        assertThat(canTell()).isTrue();

        duringSearch = () -> oldest = entryAt(11);

        assertThat(canTell()).isFalse();
    }

    @Test
    void norIfItsCursorIsOvertaken() {
        duringSearch = () -> {
            throw new MongoException(ErrorCodes.CAPPED_POSITION_LOST, "overtaken");
        };

        assertThat(canTell()).isFalse();
    }

    @Test
    void aReplicaSetThatIsYoungerThanTheQuestionHasLostNothing() {
        oldest = entryAt(11);
        oldest.putAll(Fields.of("op", "n", "o", Fields.of("msg", "initiating set")));

        assertThat(canTell()).isTrue();
    }

    @Test
    void theEndOfASecondBecomesABoundThatTheServerCanSeekTo() {
        oplog.remaining(
                Range.closedOpen(
                        ClusterTime.endOfSecond(Instant.ofEpochSecond(7)),
                        ClusterTime.endOfSecond(Instant.ofEpochSecond(9))),
                Fields.of());

        assertThat(sent.getFirst().getDocument("filter").getDocument("ts"))
                .isEqualTo(Fields.of(
                        "$gt",
                        new BsonTimestamp(7, Integer.MAX_VALUE),
                        "$lte",
                        new BsonTimestamp(9, Integer.MAX_VALUE)));
    }

    private boolean canTell() {
        return oplog.search(SINCE_TEN, Fields.of(), List.of(), _ -> {});
    }

    private static BsonDocument entryAt(int second) {
        return Fields.of("ts", new BsonTimestamp(second, 1));
    }
}
