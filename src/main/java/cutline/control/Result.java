package cutline.control;

import cutline.base.ClusterTime;
import cutline.base.DocumentValues;
import cutline.base.Refused;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How an operation ended. For a backup it mirrors the outcome in the store.
 *
 * @param reason why it failed, or what the operator should know of its success
 * @param refused whether it turned out to be impossible, and changed nothing
 * @param refusal why, if it was refused and its agent said
 * @param restore null for other operations, and from an earlier release
 */
public record Result(
        String id,
        Operation.Kind kind,
        boolean done,
        @Nullable ClusterTime time,
        @Nullable String reason,
        long bytesRead,
        long bytesStored,
        boolean refused,
        Refused.@Nullable Kind refusal,
        @Nullable RestoreSummary restore) {
    public Result(
            String id,
            Operation.Kind kind,
            boolean done,
            @Nullable ClusterTime time,
            @Nullable String reason,
            long bytesRead,
            long bytesStored,
            boolean refused,
            Refused.@Nullable Kind refusal) {
        this(id, kind, done, time, reason, bytesRead, bytesStored, refused, refusal, null);
    }

    public Result(
            String id,
            Operation.Kind kind,
            boolean done,
            @Nullable ClusterTime time,
            @Nullable String reason,
            long bytesRead,
            long bytesStored) {
        this(id, kind, done, time, reason, bytesRead, bytesStored, false, null);
    }

    public Result withoutIds() {
        return reworded(DocumentValues::removeFrom);
    }

    public Result reworded(UnaryOperator<String> change) {
        return reason == null
                ? this
                : new Result(
                        id, kind, done, time, change.apply(reason), bytesRead, bytesStored, refused, refusal, restore);
    }

    /** Without the reason. */
    String summary() {
        if (!done) {
            return kind.label() + (refused ? " was refused" : " failed");
        }
        return kind.label() + " is done" + (time == null ? "" : ", at " + time.describe());
    }
}
