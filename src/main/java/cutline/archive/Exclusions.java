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
        return last().value();
    }

    public Sequence.Numbered<ExcludedNames> last() {
        return versions.last().orElse(new Sequence.Numbered<>(-1, ExcludedNames.NONE));
    }

    public void set(List<String> names) {
        replace(last(), names);
    }

    /** Stores them again as they are, which stops any {@link #replace} that is under way. False if they are not {@code names}. */
    public boolean reaffirm(List<String> names) {
        return versions.last()
                .map(last -> last.value().names().equals(names) && versions.create(last.index() + 1, last.value()))
                .orElse(names.isEmpty());
    }

    /** False if it had to change them, and another version has come since {@code seen}. */
    public boolean replace(Sequence.Numbered<ExcludedNames> seen, List<String> names) {
        return seen.value().names().equals(names)
                || versions.create(
                        seen.index() + 1, new ExcludedNames(seen.value().version() + 1, names));
    }
}
