package cutline.diff;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One worker's successive {@link ShardDiff}s. Each builds on the last. */
public final class ShardSurveys implements AutoCloseable {
    private @Nullable ShardDiff latest;

    public Optional<ShardDiff> latest() {
        return Optional.ofNullable(latest);
    }

    /** Runs {@code survey}, and returns it. It lasts until the next call. */
    public ShardDiff next(ShardDiff survey) {
        try (ShardDiff earlier = latest) {
            latest = survey;
            survey.run(earlier);
            return survey;
        } catch (RuntimeException unfinished) {
            close();
            throw unfinished;
        }
    }

    @Override
    public void close() {
        latest().ifPresent(ShardDiff::close);
        latest = null;
    }
}
