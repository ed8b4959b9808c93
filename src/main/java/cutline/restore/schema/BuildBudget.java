package cutline.restore.schema;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;

/**
 * The index builds that a restore may run while user writes are blocked: a moment's worth on each shard. Nothing tells how many
 * keys a document gives, so each index is priced as if its fields were the whole document, and full of keys.
 */
public final class BuildBudget {
    private static final Duration A_MOMENT = Duration.ofSeconds(1);
    private static final Duration TO_START_AND_COMMIT = Duration.ofMillis(20);

    /** For an array of small numbers. */
    private static final long ORDINARY_BYTES_PER_MILLI = 10_000;

    /** For text, the dearest of the kinds that were measured. */
    private static final long SPECIAL_BYTES_PER_MILLI = 2_000;

    private final Map<String, Duration> spent = new HashMap<>();

    /** The longest that one build of {@code specs} is expected to take, over documents of {@code bytes} in all. */
    public static Duration priceOf(List<BsonDocument> specs, long bytes) {
        return specs.isEmpty()
                ? Duration.ZERO
                : TO_START_AND_COMMIT.plusMillis(specs.stream()
                        .mapToLong(spec -> bytes
                                / (IndexKind.of(spec) == IndexKind.ORDINARY
                                        ? ORDINARY_BYTES_PER_MILLI
                                        : SPECIAL_BYTES_PER_MILLI))
                        .sum());
    }

    /** The same, with the documents inserted first, which costs no more than an ordinary index. */
    public static Duration priceOfLoad(List<BsonDocument> specs, long bytes) {
        return priceOf(specs, bytes).plusMillis(bytes / ORDINARY_BYTES_PER_MILLI);
    }

    /** Spends each shard's price, unless any shard cannot afford its own. */
    public boolean trySpend(Map<String, Duration> prices) {
        boolean fits = prices.entrySet().stream()
                .allMatch(price -> price.getValue()
                                .plus(spent.getOrDefault(price.getKey(), Duration.ZERO))
                                .compareTo(A_MOMENT)
                        <= 0);
        if (fits) {
            prices.forEach((shard, price) -> spent.merge(shard, price, Duration::plus));
        }
        return fits;
    }
}
