package cutline.inspect;

import cutline.archive.Archive;
import cutline.archive.Erasures;
import cutline.archive.KeptList;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.control.Control;
import cutline.control.Origin;
import cutline.control.Origins;
import cutline.control.PastRenames;
import cutline.control.PastRenames.Rename;
import cutline.store.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What is known of where collections came from, once the log that showed it has expired. The store has a copy,
 * since kept backups outlive the cluster and its control tables.
 */
public record Ancestry(List<Origin> loads, List<Rename> renames) {
    private static final Logger LOG = LoggerFactory.getLogger(Ancestry.class);
    private static final Ancestry NONE = new Ancestry(List.of(), List.of());

    /** With the longest names, that many of each still fit into a stored document. */
    private static final int MOST_STORED = 50_000;

    /** Scratch collections must crowd out no rename. */
    private static final Comparator<Rename> BY_WORTH = Comparator.comparing((Rename each) -> each.from() == null)
            .thenComparing(Rename::time, Comparator.reverseOrder());

    public static Ancestry of(Control control) {
        return new Ancestry(new Origins(control).all(), new PastRenames(control).all());
    }

    /** Damage to it must stop neither a restore nor {@code forget}. */
    static Ancestry in(ObjectStore store) {
        try {
            return versions(store).last().map(Sequence.Numbered::value).orElse(NONE);
        } catch (Damaged lost) {
            LOG.warn("the store cannot tell how its kept backups' collections were renamed: {}", lost.getMessage());
            return NONE;
        }
    }

    /** What the store has stays, as old disks may have lost it. */
    public void storeIn(Archive archive) {
        if (equals(NONE)) {
            return;
        }
        KeptList kept = archive.keptBackups().read();
        ClusterTime earliest = Erasures.earliestTime(archive.ledger().read().floor(), kept);
        versions(archive.store())
                .update(
                        NONE,
                        stored -> new Ancestry(
                                Stream.concat(loads.stream(), stored.loads.stream())
                                        .distinct()
                                        .limit(MOST_STORED)
                                        .toList(),
                                Stream.concat(renames.stream(), stored.renames.stream())
                                        .filter(rename -> !rename.time().isBefore(earliest))
                                        .distinct()
                                        .sorted(BY_WORTH)
                                        .limit(MOST_STORED)
                                        .toList()));
    }

    /** Renames before {@code earliest} connect collections, but nothing is found by the names in them. */
    void addTo(NameHolders holders, ClusterTime earliest) {
        loads.forEach(holders::add);
        renames.forEach(rename -> holders.add(rename, rename.time().isBefore(earliest)));
    }

    private static Sequence<Ancestry> versions(ObjectStore store) {
        return new Sequence<>(store, "ancestry", StoredForm.of(Ancestry.class));
    }
}
