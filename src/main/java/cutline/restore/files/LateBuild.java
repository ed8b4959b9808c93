package cutline.restore.files;

import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.filebuild.BuildRequest;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.stream.Stream;

/** A build that outlives its restore, and so may see the cluster move to another store. */
public record LateBuild(Control control, BuildRequest request) {
    /** Those that may hold the restored time, the latest first. A move need not have taken the history along. */
    public List<StoreAddress> stores() {
        StoreAddress first = request.store();
        StoreAddress current =
                control.settings().value(Rows.ONLY).map(Settings::store).orElse(first);
        EarlierStores earlier = new EarlierStores(control);
        if (current.equals(first) || earlier.wasOnlyRead(first)) {
            return List.of(first);
        }
        return Stream.of(List.of(current), earlier.leftAfter(first), List.of(first))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    public boolean hasMoved() {
        return stores().size() > 1;
    }
}
