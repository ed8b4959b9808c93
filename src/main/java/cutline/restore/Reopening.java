package cutline.restore;

import cutline.store.MissingObject;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes something that reads the store when it is first needed, and again from a fresh view if an object goes missing:
 * compaction may have replaced it. An object that a fresh view still names is really gone.
 */
final class Reopening<T> {
    private final Supplier<T> open;
    private final Set<String> missed = new HashSet<>();
    private @Nullable T reader;

    Reopening(Supplier<T> open) {
        this.open = open;
    }

    void run(Consumer<T> step) {
        call(current -> {
            step.accept(current);
            return current;
        });
    }

    <R> R call(Function<T, R> step) {
        while (true) {
            try {
                if (reader == null) {
                    reader = open.get();
                }
                return step.apply(reader);
            } catch (MissingObject missing) {
                if (!missed.add(missing.key())) {
                    throw missing;
                }
                reader = null;
            }
        }
    }
}
