package cutline.copy;

import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.chain.Chain;
import cutline.retention.Garbage;
import cutline.retention.Sweep;
import cutline.store.ObjectStore;

/** What a copy can do without. */
final class CopyGarbage {
    private CopyGarbage() {}

    /**
     * What the copy does not name as it stands, and the source no longer has. Find it before publishing: a reader of the copy
     * then has until the next run, and the source's grace period.
     */
    static Garbage of(ObjectStore source, Archive copy, GroupView group) {
        String id = group.group().id();
        return new Sweep(copy, group.group())
                .find()
                .except(key -> isAhead(key, copy.log(id), group.logTail().nextSlot())
                        || isAhead(key, copy.layers(id), group.layersTail().nextSlot()))
                .goneFrom(source);
    }

    /** Such a slot is from a run that has not published yet. */
    private static boolean isAhead(String key, Chain<?, ?> chain, long nextSlot) {
        return key.startsWith(chain.slotPrefix()) && key.compareTo(chain.slotKey(nextSlot)) >= 0;
    }
}
