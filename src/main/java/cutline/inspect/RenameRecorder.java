package cutline.inspect;

import cutline.archive.Archive;
import cutline.archive.Erasures;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.KeptList;
import cutline.archive.LedgerState;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.PastRenames;
import cutline.control.PastRenames.Rename;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Copies one group's {@link PastRenames} from its stored log, which a kept backup or an earlier store may come to outlive. */
public final class RenameRecorder {
    private final PastRenames renames;
    private final EarlierStores earlierStores;
    private final Group group;
    private ClusterTime recordedThrough = ClusterTime.MIN;

    public RenameRecorder(Control control, Group group) {
        this.renames = new PastRenames(control);
        this.earlierStores = new EarlierStores(control);
        this.group = group;
    }

    public void catchUp(Archive archive) {
        KeptList kept = archive.keptBackups().read();
        boolean reachesFurther = earlierStores.exist();
        LedgerState ledger = archive.contents();
        GroupView stored = archive.group(group, ledger);
        ClusterTime through = stored.log().settled();
        KeyRange catalog = KeyRange.of(Key.CATALOG);
        List<Rename> found = new ArrayList<>();
        try (Cursor<Version> changes = new RunReader(archive.store())
                .scan(
                        stored.logRuns(recordedThrough.max(ledger.floor()), through)
                                .in(catalog),
                        catalog)) {
            changes.forEachRemaining(change -> renameIn(change).ifPresent(found::add));
        }
        if (!found.isEmpty()) {
            renames.add(group, found, reachesFurther ? ClusterTime.MIN : Erasures.earliestTime(ledger.floor(), kept));
        }
        recordedThrough = through;
    }

    private static Optional<Rename> renameIn(Version change) {
        UUID collection = change.key().catalogued();
        if (change.kind() == Version.Kind.INSERT) {
            String name = CatalogEntry.fromBytes(change.body()).namespace();
            return Optional.of(new Rename(collection, null, name, change.time()));
        }
        if (change.kind() == Version.Kind.DELETE) {
            return Optional.of(new Rename(collection, null, null, change.time()));
        }
        if (change.kind() != Version.Kind.DDL) {
            return Optional.empty();
        }
        RawDocument command = RawDocument.of(change.body());
        Field first = command.first();
        if (!first.name().equals("renameCollection")) {
            return Optional.empty();
        }
        // A working collection's counts as a creation, so that frequent ones crowd out no rename.
        String from = isOfUser(Name.parse(first.string())) ? first.string() : null;
        return Optional.of(new Rename(collection, from, command.require("to").string(), change.time()));
    }

    private static boolean isOfUser(Name name) {
        return Namespaces.isUserCollection(name.db(), name.collection());
    }
}
