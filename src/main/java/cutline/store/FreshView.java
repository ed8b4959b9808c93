package cutline.store;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** Lets a reader that pins nothing go on when compaction replaces an object under it. */
public final class FreshView {
    private FreshView() {}

    /** For an {@code attempt} that takes its own view of the store each time. */
    public static <T> T retrying(Supplier<T> attempt) {
        return retrying(attempt, () -> {});
    }

    /** An object that is missed again after {@code refresh} is still named by the new view, and so is really gone. */
    public static <T> T retrying(Supplier<T> attempt, Runnable refresh) {
        Set<String> missed = new HashSet<>();
        while (true) {
            try {
                return attempt.get();
            } catch (MissingObject missing) {
                if (!missed.add(missing.key())) {
                    throw missing;
                }
                refresh.run();
            }
        }
    }
}
