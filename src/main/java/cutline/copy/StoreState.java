package cutline.copy;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.KeptList;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A store at one moment. No record changed while its chains were read, so the ledger has every dirty span that the logs
 * reach, and every image that the layers need.
 */
record StoreState(ArchiveView view, RecordFolders records, KeptList kept) {
    private static final int MOST_READS = 50;

    static StoreState of(Archive archive) {
        RecordFolders before = RecordFolders.of(archive.store());
        for (int reads = 0; reads < MOST_READS; reads++) {
            ArchiveView view = archive.view();
            KeptList kept = view.kept();
            RecordFolders after = RecordFolders.of(archive.store());
            if (after.equals(before)) {
                return new StoreState(view, after, kept);
            }
            before = after;
        }
        throw new Failure("the store's ledger changed during each of " + MOST_READS + " readings; try again");
    }

    /** Every manifest that the group's bases, layers and drafts name. */
    List<String> manifests(GroupView group) {
        Stream<Base> keptBases = kept.backups().stream().flatMap(backup -> backup.baseOf(group.group()).stream());
        return Stream.concat(
                        Stream.concat(group.storedBases().stream(), keptBases).map(Base::manifest),
                        group.layers().manifests().stream())
                .distinct()
                .toList();
    }

    Optional<ClusterTime> newestTime() {
        return view.window().spans().reversed().stream().findFirst().map(Span::to);
    }

    /** Whether times are withdrawn because an object of this group is missing or damaged. */
    boolean admitsDamageIn(GroupView group) {
        return view.withdrawnOnRecord().stream()
                .anyMatch(each -> each.cause() != null
                        && each.isForDamage()
                        && each.cause().group().equals(group.group().id()));
    }
}
