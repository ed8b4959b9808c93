package cutline.copy;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.chain.Chain;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** A run that was cut short may have left layers of a group that the ledger lacks. */
    GroupView groupIn(Archive archive, Group group) {
        return view.group(group.id()).orElseGet(() -> archive.group(group, view.ledger()));
    }

    /** For the folder of each log and each chain of layers, a slot after all that it names. */
    Map<String, Long> nextSlots(Archive archive) {
        Map<String, Long> slots = new HashMap<>();
        for (GroupView group : view.groups()) {
            slots.put(archive.log(group.group().id()).folder(), group.logTail().nextSlot());
            slots.put(
                    archive.layers(group.group().id()).folder(),
                    group.layersTail().nextSlot());
        }
        return slots;
    }

    /** The same for the bases of kept backups. A manifest is written after its runs. */
    Map<String, Long> nextKeptSlots(Archive archive) {
        Map<String, Long> slots = new HashMap<>();
        for (KeptBackup backup : kept.written()) {
            for (Base base : backup.outcome().bases()) {
                Chain<?, ?> chain = archive.keptBase(backup.id(), base.group());
                if (base.manifest().startsWith(chain.slotPrefix())) {
                    slots.put(chain.folder(), chain.slotOf(base.manifest()) + 1);
                }
            }
        }
        return slots;
    }
}
