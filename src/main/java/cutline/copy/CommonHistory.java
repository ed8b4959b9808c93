package cutline.copy;

import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.copy.Documents.Document;
import cutline.owner.CopyFence;
import cutline.store.ObjectStore;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/** Proves that a copy is an earlier state of its source. So a wipe does not spread, and two histories never mix. */
final class CommonHistory {
    private CommonHistory() {}

    /** {@code copied} must have been read before {@code now}. */
    static void require(Archive source, StoreState now, Archive copy, StoreState copied) {
        copied.records().newest().forEach((folder, key) -> {
            // Keys count down.
            String newest = now.records().newest().get(folder);
            if (newest == null || newest.compareTo(key) > 0 || differs(source.store(), copy.store(), key)) {
                throw CopyFence.diverged(key);
            }
        });
        // No version of the ledger is ever deleted, but a store that began as a copy has only some of the earlier ones.
        copied.records()
                .ledger()
                .filter(key -> source.store().list(key, 1).isEmpty() && !listsLastBackupOf(copied, now))
                .ifPresent(key -> {
                    throw CopyFence.diverged(key);
                });
        source.store().each(now.view().groups(), group -> {
            String id = group.group().id();
            GroupView held = copied.groupIn(copy, group.group());
            requireOn(source.log(id), group.logTail(), copy.log(id), held.logTail());
            requireOn(source.layers(id), group.layersTail(), copy.layers(id), held.layersTail());
            return id;
        });
    }

    private static boolean listsLastBackupOf(StoreState copied, StoreState now) {
        return copied.view()
                .ledger()
                .lastDone()
                .flatMap(last ->
                        now.view().ledger().backup(last.id()).filter(same -> Objects.equals(same.time(), last.time())))
                .isPresent();
    }

    private static void requireOn(Chain<?, ?> chain, Link<?, ?> tail, Chain<?, ?> copy, Link<?, ?> copiedTail) {
        String key = chain.linkKey(copiedTail.index());
        if (copiedTail.index() < 0) {
            return;
        }
        // A damaged link names no holder, so the one before it stands in.
        Link<?, ?> last = Chain.isDamaged(copiedTail) ? copy.link(copiedTail.index() - 1) : copiedTail;
        // The source may have deleted that link, and a stale seal may have landed in its place.
        if (copiedTail.index() > tail.index()
                || (!Chain.isSeal(chain.store(), key) && differs(chain.store(), copy.store(), key))
                || !(last.isInTurnOf(tail) || chain.hasTurnOf(last))) {
            throw CopyFence.diverged(key);
        }
    }

    private static boolean differs(ObjectStore source, ObjectStore copy, String key) {
        Optional<byte[]> own = Documents.readIfSound(source, key).map(Document::bytes);
        Optional<byte[]> copied = Documents.readIfSound(copy, key).map(Document::bytes);
        return own.isPresent() && copied.isPresent() && !Arrays.equals(own.get(), copied.get());
    }
}
