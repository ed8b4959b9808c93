package cutline.mongo;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Tells a primary that answers and completes no write, as under {@code fsyncLock}, from one that is only slow. Even an idle
 * primary logs a no-op every 10 s, also during an index build, so its majority's position never stands still for long.
 */
final class WriteWatch {
    private static final Duration LIMIT = Duration.ofSeconds(90);

    /** A majority that lags has an old position too, but that moves. */
    private static final Duration SEEN_STILL_FOR = Duration.ofSeconds(15);

    private final Stopwatch still = Stopwatch.createStarted();
    private @Nullable BsonValue position;

    /** Describes the stall, if {@code hello} and the replies before it show one. A router's shows none. */
    synchronized Optional<String> stallIn(BsonDocument hello) {
        BsonDocument lastWrite = hello.getDocument("lastWrite", new BsonDocument());
        if (!hello.containsKey("electionId") || !lastWrite.isDateTime("majorityWriteDate")) {
            return Optional.empty();
        }
        if (!lastWrite.getDocument("majorityOpTime").equals(position)) {
            position = lastWrite.getDocument("majorityOpTime");
            still.reset().start();
        }
        Duration age = Duration.ofMillis(hello.getDateTime("localTime").getValue()
                - lastWrite.getDateTime("majorityWriteDate").getValue());
        return age.compareTo(LIMIT) > 0 && still.elapsed().compareTo(SEEN_STILL_FOR) > 0
                ? Optional.of(hello.getString("me").getValue() + " has completed no write for " + age.toSeconds()
                        + " s; look for fsyncLock on it and its secondaries")
                : Optional.empty();
    }
}
