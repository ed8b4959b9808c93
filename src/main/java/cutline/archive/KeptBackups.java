package cutline.archive;

import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.store.ObjectStore;
import java.util.function.UnaryOperator;

/**
 * The versions of a store's {@link KeptList}. Anyone may create the next. It is apart from the ledger, and the bases are in
 * folders of their own, so that agents of an earlier release neither drop nor delete them.
 */
public final class KeptBackups {
    private final Sequence<KeptList> versions;

    KeptBackups(ObjectStore store, String folder) {
        this.versions = new Sequence<>(store, folder, StoredForm.of(KeptList.class));
    }

    public KeptList read() {
        return versions.lastEvenIfLost().map(Sequence.Numbered::value).orElse(KeptList.EMPTY);
    }

    /** {@code change} may run more than once, also on a list that already shows it. */
    public KeptList update(UnaryOperator<KeptList> change) {
        return versions.updateEvenIfLost(KeptList.EMPTY, change);
    }

    /** See {@link Sequence#mend}. */
    public void mend() {
        versions.mend();
    }
}
