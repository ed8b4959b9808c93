package cutline.checker.record;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restore with the cluster before and after it.
 *
 * @param late one client's inserts meanwhile, in order
 * @param busy the other clients' writes meanwhile, if they were left running
 * @param undo an export at the time that was named for undoing it, if there is one
 */
public record Restore(
        Operation operation,
        Scope scope,
        Picture target,
        Picture before,
        Picture after,
        List<Write> late,
        List<Write> busy,
        @Nullable State undo) {
    /**
     * @param only the one collection restored, or null for all
     * @param as the name that it was restored under
     * @param documents the only keys restored, if there are any
     * @param byPatterns whether {@code only} is given as a pattern, with exceptions for all else that it matches
     */
    public record Scope(@Nullable String only, @Nullable String as, List<Key> documents, boolean byPatterns) {
        public static final Scope WHOLE = new Scope(null, null, List.of());

        public Scope(@Nullable String only, @Nullable String as, List<Key> documents) {
            this(only, as, documents, false);
        }

        public boolean isWhole() {
            return only == null;
        }
    }

    public boolean isBy(String method) {
        return operation.request().arguments().contains(method);
    }

    @Override
    public String toString() {
        return "restore to " + target + " amid " + busy.size() + " writes: " + operation;
    }
}
