package cutline.archive;

import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.oplog.ExcludedNames;
import cutline.store.ObjectStore;
import java.util.List;

/** The versions of a store's {@link ExcludedNames}. Anyone may create the next. */
public final class Exclusions {
    private final Sequence<ExcludedNames> versions;

    Exclusions(ObjectStore store, String folder) {
        this.versions = new Sequence<>(store, folder, StoredForm.of(ExcludedNames.class));
    }

    public ExcludedNames read() {
        return versions.last().map(Sequence.Numbered::value).orElse(ExcludedNames.NONE);
    }

    public void set(List<String> names) {
        replace(read(), names);
    }

    /** Changes nothing if they are no longer {@code expected}. Returns whether they are {@code names} now. */
    public boolean replace(ExcludedNames expected, List<String> names) {
        return versions.update(
                        ExcludedNames.NONE,
                        last -> last.equals(expected) && !last.names().equals(names)
                                ? new ExcludedNames(last.version() + 1, names)
                                : last)
                .names()
                .equals(names);
    }
}
