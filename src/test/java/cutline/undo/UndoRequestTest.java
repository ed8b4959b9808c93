package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.control.Sealing;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.undo.write.Pace;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the agents are asked to do, given what was typed. */
final class UndoRequestTest {
    @Test
    void aFilterThatNamesAFieldTwiceReachesTheAgentsWhole() {
        BsonDocument typed = RawBsonDocument.parse("{price: {$gt: 1}, price: {$lt: 5}}");

        UndoRequest received = Undos.operation(request(0, 10, true, typed), "test", Instant.EPOCH)
                .requestAs(UndoRequest.class);

        assertThat(RawDocument.of(CarriedFilter.unpack(Objects.requireNonNull(received.bad())))
                        .copy())
                .isEqualTo(RawDocument.of(typed).copy());
    }

    @Test
    void anyOtherFilterIsStoredAsItIs() {
        BsonDocument typed = RawBsonDocument.parse("{price: {$gt: 1, $lt: 5}}");

        assertThat(request(0, 10, true, typed).bad()).isEqualTo(typed);
    }

    @Test
    void theSameOpenEndedLineEndsWhereItDidTheFirstTime() {
        List<UndoState> earlier = List.of(ended(request(1, 10, false, null)));

        assertThat(SecondRun.limit(earlier, request(0, 50, false, null))).isEqualTo(request(0, 10, false, null));
        assertThat(SecondRun.limit(earlier, request(1, 50, false, null))).isEqualTo(request(1, 10, false, null));
    }

    @Test
    void otherLinesAreLeftAsTheyAre() {
        List<UndoState> earlier = List.of(ended(request(0, 10, false, null)));
        UndoRequest filtered = request(0, 50, false, BsonDocument.parse("{price: 0}"));

        for (UndoRequest other : List.of(request(0, 50, true, null), request(30, 50, false, null), filtered)) {
            assertThat(SecondRun.limit(earlier, other)).isEqualTo(other);
        }
        UndoRequest wider = request(0, 50, false, null);
        assertThat(SecondRun.limit(List.of(ended(request(0, 10, true, null))), wider))
                .isEqualTo(wider);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 15})
    void aStartThatHasMovedIntoTheFirstSpanOrRunIsRefused(int since) {
        List<UndoState> earlier = List.of(ended(request(0, 10, false, null)));

        assertThatThrownBy(() -> SecondRun.limit(earlier, request(since, 50, false, null)))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("--since 0,0 --until 0,10");
    }

    @Test
    void theRowOfARunningUndoShowsNoId() {
        UUID collection = new UUID(1, 1);
        String id = "a-certain-person";
        Key bound = Key.of(collection, SortKey.ofId(RawDocument.of(Fields.of("_id", id))));
        Sealing.Keyset key = Sealing.Keyset.newPrivate();
        Sealing sealing = new Sealing(key::publicPart, () -> key);
        List<KeyRange> ranges = KeyRange.of(collection).cutAt(List.of(bound));
        List<UndoState.Part> parts = ranges.stream()
                .map(range -> new UndoState.Part("shard0", range).sealedBy(sealing))
                .toList();

        UndoState running = UndoState.begin("first", request(0, 10, false, null))
                .with(new UndoState.Scope(collection, new ClusterTime(20), List.of("shard0"), parts));
        UndoWorker.Position position = UndoWorker.Position.sealed(bound, sealing);

        assertThat(Bytes.concat(Records.toBytes(running), Records.toBytes(position)))
                .asString(StandardCharsets.ISO_8859_1)
                .withFailMessage("A row has the id")
                .doesNotContain(id);
        assertThat(parts).map(part -> part.open(sealing)).isEqualTo(ranges);
        assertThat(position.open(sealing)).isEqualTo(bound);
    }

    private static UndoState ended(UndoRequest request) {
        return UndoState.begin("first", request)
                .with(new UndoState.Summary(UndoCounts.NONE, 0, true, new ClusterTime(20), false, List.of()));
    }

    private static UndoRequest request(int since, int until, boolean untilGiven, @Nullable BsonDocument bad) {
        return new UndoRequest(
                "db.c",
                new ClusterTime(since),
                new ClusterTime(until),
                untilGiven,
                null,
                bad,
                List.of(),
                List.of(),
                null,
                Pace.GENTLE,
                List.of());
    }
}
