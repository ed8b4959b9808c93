package cutline.fold;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.run.Key;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Stored objects that are sound, and do not add up to the document or catalog entry at {@code key}. */
public final class Unfoldable extends Failure {
    private final Key key;
    private final ClusterTime time;
    private final @Nullable ClusterTime ambiguousUpdate;

    Unfoldable(Key key, ClusterTime time, @Nullable ClusterTime ambiguousUpdate, String message) {
        super(message);
        this.key = key;
        this.time = time;
        this.ambiguousUpdate = ambiguousUpdate;
    }

    public Key key() {
        return key;
    }

    /** The time of the update, if an ambiguous one is the cause. That casts no doubt on any other document. */
    public Optional<ClusterTime> ambiguousUpdate() {
        return Optional.ofNullable(ambiguousUpdate);
    }

    /** The time that was being folded to. */
    public ClusterTime time() {
        return time;
    }
}
