package cutline.diff;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One worker's successive {@link ShardDiff}s. Each builds on the last, until the store refutes a {@link StandIn}. */
public final class ShardSurveys implements AutoCloseable {
    private final Consumer<StandIn.Refuted> onRefuted;
    private @Nullable ShardDiff latest;
    private boolean refuted;

    public ShardSurveys(Consumer<StandIn.Refuted> onRefuted) {
        this.onRefuted = onRefuted;
    }

    public Optional<ShardDiff> latest() {
        return Optional.ofNullable(latest);
    }

    public boolean isRefuted() {
        return refuted;
    }

    /** Runs a diff from {@code unrun}, and returns it. It lasts until the next call. */
    public ShardDiff next(Supplier<ShardDiff> unrun, StandIn standIn) {
        ShardDiff survey = unrun.get();
        try (ShardDiff earlier = latest) {
            latest = survey;
            survey.run(earlier, refuted ? StandIn.NONE : standIn);
            return survey;
        } catch (StandIn.Refuted refutation) {
            refuted = true;
            // A survey from the start also finds whatever earlier rounds have written from that stand-in.
            close();
            onRefuted.accept(refutation);
            return next(unrun, standIn);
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
