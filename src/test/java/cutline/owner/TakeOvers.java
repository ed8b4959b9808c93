package cutline.owner;

import cutline.archive.Archive;
import cutline.control.Control;
import cutline.store.StoreAddress;

/** The two ways in which a cluster shows that it is no copy, for tests that have no real one. */
public final class TakeOvers {
    private TakeOvers() {}

    /** What agents record once they all have the name. */
    public static void nameDeployment(Archive archive, String name) {
        StoreOwner owner;
        do {
            owner = StoreOwner.of(archive).orElseThrow();
        } while (!owner.change(archive, owner.hosts(), name));
    }

    /** What {@code init --take-over} writes. */
    public static void give(Control control, StoreAddress address, Archive archive, LeadingGroup leading) {
        StoreOwner owner = StoreOwner.of(archive).orElseThrow();
        StoreOwnership.recordTakeOver(
                control,
                address,
                archive,
                owner,
                archive.log(owner.group()).tail(),
                leading.identity().hosts());
    }
}
