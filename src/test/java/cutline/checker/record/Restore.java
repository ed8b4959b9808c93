package cutline.checker.record;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restore with the cluster before and after it. Meanwhile one client made the {@code late} inserts, in order.
 *
 * @param only the one collection restored, or null for all
 * @param as the name that it was restored under
 */
public record Restore(
        Operation operation,
        @Nullable String only,
        @Nullable String as,
        Picture target,
        Picture before,
        Picture after,
        List<Write> late) {
    @Override
    public String toString() {
        return "restore to " + target + ": " + operation;
    }
}
