package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IdSamplerTest {
    private static final Comparator<BsonValue> STORAGE_ORDER = (one, other) -> one.isBinary()
            ? Arrays.compareUnsigned(one.asBinary().getData(), other.asBinary().getData())
            : one.asInt64().compareTo(other.asInt64());

    private final NavigableMap<BsonValue, Integer> records = new TreeMap<>(STORAGE_ORDER);
    private int finds;

    enum Layout {
        DENSE,
        HOLES,
        ONE_OLD_DOCUMENT,
        OBJECT_IDS,
        LONG_PREFIX;

        BsonValue recordId(int i) {
            return switch (this) {
                case DENSE -> new BsonInt64(i + 1L);
                case HOLES -> new BsonInt64(7L * i + 3);
                case ONE_OLD_DOCUMENT -> new BsonInt64(i == 0 ? 1 : (1L << 40) + i);
                case OBJECT_IDS ->
                    new BsonBinary(ByteBuffer.allocate(13)
                            .put((byte) 100)
                            .putInt(i / 50)
                            .putInt(0xCAFEBABE)
                            .putInt(i)
                            .array());
                case LONG_PREFIX ->
                    new BsonBinary((i == 0 ? "<a" : "<" + "p".repeat(100) + "%06d".formatted(i))
                            .getBytes(StandardCharsets.UTF_8));
            };
        }
    }

    @Test
    void anEmptyCollectionGivesNothing() {
        IdSampler sampler = sampler(0, Layout.DENSE::recordId);

        assertThat(sampler.random(16)).isEmpty();
        assertThat(sampler.bounds(16)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aSmallCollectionIsSampledWhole(Layout layout) {
        assertThat(ids(sampler(16, layout::recordId).random(16).stream()))
                .containsExactlyInAnyOrderElementsOf(records.values());
    }

    @ParameterizedTest
    @EnumSource
    void everyDocumentIsDrawnSoonerOrLater(Layout layout) {
        IdSampler sampler = sampler(100, layout::recordId);

        assertThat(ids(Stream.generate(() -> sampler.random(16)).limit(100_000).flatMap(List::stream))
                        .distinct()
                        .limit(100))
                .hasSize(100);
    }

    @ParameterizedTest
    @EnumSource
    void aLargeCollectionTakesFewSeeks(Layout layout) {
        assertThat(ids(sampler(100_000, layout::recordId).random(16).stream()))
                .hasSize(16)
                .doesNotHaveDuplicates();
        assertThat(finds).isLessThan(layout == Layout.DENSE ? 40 : 2_000);
    }

    @ParameterizedTest
    @EnumSource
    void boundsAscendAndLeaveNoPartWithMuchOfTheCollection(Layout layout) {
        List<Integer> bounds = new ArrayList<>(
                ids(sampler(100_000, layout::recordId).bounds(64)).toList());
        bounds.addFirst(0);
        bounds.add(100_000);

        assertThat(IntStream.range(1, bounds.size()).map(i -> bounds.get(i) - bounds.get(i - 1)))
                .hasSize(64)
                .allMatch(part -> part > 0 && part <= 10_000);
    }

    private IdSampler sampler(int count, IntFunction<BsonValue> recordIds) {
        IntStream.range(0, count).forEach(i -> records.put(recordIds.apply(i), i));
        return new IdSampler(this::find);
    }

    private List<byte[]> find(BsonDocument query) {
        finds++;
        Map.Entry<BsonValue, Integer> found = query.containsKey("$_startAt")
                ? records.higherEntry(query.getDocument("$_startAt").get("$recordId"))
                : query.getDocument("hint").getNumber("$natural").intValue() > 0
                        ? records.firstEntry()
                        : records.lastEntry();
        return found == null
                ? List.of()
                : List.of(RawDocument.of(Fields.of("_id", found.getValue(), "$recordId", found.getKey()))
                        .copy());
    }

    private static Stream<Integer> ids(Stream<byte[]> documents) {
        return documents.map(id -> (int) RawDocument.of(id).require("_id").longValue());
    }
}
