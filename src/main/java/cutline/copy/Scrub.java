package cutline.copy;

import cutline.archive.Manifest;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.chain.Chain;
import cutline.copy.Documents.Document;
import cutline.owner.CopyFence;
import cutline.run.StoredRun;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import cutline.store.ObjectStore.Listed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Reads a share of a copy's objects, and replaces the damaged ones with the source's. No agent reads a copy, so nothing else would
 * notice before a restore does. Each run goes on in key order from where the last one stopped.
 */
final class Scrub {
    /** Holds one empty object, whose name ends in the last key that was read. */
    private static final String PLACE = CopyFence.FOLDER + "read-back/";

    private static final Duration ROUND = Duration.ofDays(7);
    private static final long LEAST_SHARE = 16 << 20;

    /** What a request counts for, so that a share of small objects is not thousands of them. */
    private static final long LEAST_COST = 16 << 10;

    private final ObjectStore source;
    private final ObjectStore copy;
    private final Transfers transfers;
    private final List<String> mended = new ArrayList<>();
    private long bytesLeft;

    Scrub(ObjectStore source, ObjectStore copy, Transfers transfers, long share) {
        this.source = source;
        this.copy = copy;
        this.transfers = transfers;
        this.bytesLeft = share;
    }

    /** So that all is read in each {@link #ROUND}, however often the runs come. */
    static long share(long storedBytes, Duration sinceLastRun) {
        return LEAST_SHARE + (long) ((double) storedBytes * sinceLastRun.toSeconds() / ROUND.toSeconds());
    }

    /** Returns the keys that it has mended. */
    List<String> run() {
        List<Listed> places = copy.list(PLACE);
        String start = places.isEmpty() ? "" : places.getFirst().key().substring(PLACE.length());
        Optional<String> stop = read(start, "").or(() -> start.isEmpty() ? Optional.empty() : read("", start));
        stop.filter(key -> !key.equals(start)).ifPresent(key -> {
            copy.putIfAbsent(PLACE + key, new byte[0]);
            places.stream()
                    .map(Listed::key)
                    .filter(old -> !old.equals(PLACE + key))
                    .forEach(copy::delete);
        });
        return mended;
    }

    /** The key at which the share ran out, if it did. An empty bound is none. */
    private Optional<String> read(String after, String through) {
        List<Listed> page = after.isEmpty()
                ? copy.list("", ObjectStore.KEYS_IN_A_LISTING)
                : copy.listAfter("", after, ObjectStore.KEYS_IN_A_LISTING);
        while (!page.isEmpty()) {
            List<Listed> chosen = new ArrayList<>();
            for (Listed object : page) {
                if (!through.isEmpty() && object.key().compareTo(through) > 0) {
                    mend(chosen);
                    return Optional.empty();
                }
                if (object.size() > 0 && !object.key().startsWith(CopyFence.FOLDER)) {
                    chosen.add(object);
                    bytesLeft -= Math.max(object.size(), LEAST_COST);
                    if (bytesLeft <= 0) {
                        mend(chosen);
                        return Optional.of(object.key());
                    }
                }
            }
            mend(chosen);
            page = copy.listAfter("", page.getLast().key(), ObjectStore.KEYS_IN_A_LISTING);
        }
        return Optional.empty();
    }

    /** What the source lacks is on its way out of the copy too. What it cannot read, its own check withdraws. */
    private void mend(List<Listed> objects) {
        for (String key : transfers.filter(objects, this::isDamaged)) {
            soundIn(source, key).ifPresent(bytes -> {
                replace(new Document(key, bytes));
                mended.add(key);
            });
        }
    }

    /** A run that is killed in between leaves a slot missing, which a later one copies. Any other object needs a publication. */
    private void replace(Document sound) {
        CopyFence fence = new CopyFence(copy);
        CopyFence.State began = fence.begin();
        if (sound.key().contains(Chain.SLOTS)) {
            copy.delete(sound.key());
            copy.putIfAbsent(sound.key(), sound.bytes());
            return;
        }
        Stages stages = new Stages();
        stages.replace(sound);
        while (!fence.publish(began, stages.publication(), Set.of())) {
            began = fence.begin();
        }
    }

    private boolean isDamaged(String key) {
        try {
            copy.reread(() -> checked(copy, key));
            return false;
        } catch (MissingObject deletedMeanwhile) {
            return false;
        } catch (Damaged unreadable) {
            return true;
        }
    }

    private static Optional<byte[]> soundIn(ObjectStore store, String key) {
        try {
            return Optional.of(store.reread(() -> checked(store, key)));
        } catch (Damaged | MissingObject | Refused unreadable) {
            return Optional.empty();
        }
    }

    /** A key does not say whether its slot holds a run or a manifest. */
    private static byte[] checked(ObjectStore store, String key) {
        byte[] bytes = store.require(key);
        if (!key.contains(Chain.SLOTS)) {
            Documents.check(key, bytes);
            return bytes;
        }
        try {
            StoredRun.of(key, bytes).checkSums();
        } catch (Damaged notASoundRun) {
            Manifest.whole(store, key, bytes);
        }
        return bytes;
    }
}
