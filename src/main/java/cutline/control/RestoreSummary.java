package cutline.control;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a restore's result keeps for {@code list}.
 *
 * @param scope quotes no id
 * @param from the other store that it read, if any
 * @param took from its order to its result
 * @param blocked at most this long; null unless it blocked user writes and lifted the block
 */
public record RestoreSummary(
        String scope,
        String method,
        @Nullable String from,
        String startedBy,
        Instant startedAt,
        Duration took,
        @Nullable Duration blocked,
        @Nullable Expectation expected) {}
