package cutline.compaction;

import cutline.archive.Base;
import cutline.archive.Layer;
import cutline.base.ClusterTime;
import cutline.run.RunReader;
import cutline.run.RunRef;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * When one base should be followed by another: at the end of a large layer, if with one more of its size a restore would
 * fetch a third more than from a new base. Looking one layer ahead leaves room for data that shrinks meanwhile, and for the
 * log that arrives while the base is written. The live data is measured, but only when the last measurement and the deletes
 * since leave room for doubt. journal/fewer-bytes.md weighs the third against what bases cost.
 */
final class BaseRule {
    /** Chunks copied in storage order all overlap, and every read of such a base has to open them all. */
    private static final int MAX_OVERLAP = 32;

    /** A group that hardly changes would otherwise never let go of a layer. Two weeks, at the default. */
    private static final int MAX_LAYERS = 336;

    /** A delete does not say how large its document was, so it is suspected of being this many average ones. */
    private static final int DELETE_WEIGHT = 3;

    private final Base base;
    private final double bytesADelete;
    private int layersSeen;
    private long read;
    private double leastLive;
    private ClusterTime newest;
    private @Nullable ClusterTime due;

    BaseRule(Base base, List<RunRef> runs) {
        long documents = runs.stream().mapToLong(RunRef::versions).sum();
        this.base = base;
        bytesADelete = (double) DELETE_WEIGHT * base.storedBytes() / Math.max(1, documents);
        read = base.storedBytes();
        // A copy is packed quickly, so a third of it may be waste from the start.
        long mayBeWaste = read / 3;
        leastLive = (double) (mayBeWaste < RunReader.USUAL_REQUEST_BYTES ? read : read - mayBeWaste);
        newest = base.time();
        due = RunRef.overlap(runs) > MAX_OVERLAP ? base.time() : null;
    }

    /** For a base that is to be written again, for the same time. */
    void makeDue() {
        due = base.time();
    }

    /** {@code layers} must hold those of every earlier call, in the same order. */
    Optional<ClusterTime> nextTime(List<Layer> layers, Function<ClusterTime, Images> imagesAt) {
        List<Layer> large = layers.stream()
                .filter(layer -> layer.tier() == Tiers.TOP && layer.newest().isAfter(base.from()))
                .toList();
        while (due == null && layersSeen < large.size()) {
            consider(large.get(layersSeen), imagesAt);
        }
        return Optional.ofNullable(due);
    }

    /** Changes nothing if the measurement fails. */
    private void consider(Layer layer, Function<ClusterTime, Images> imagesAt) {
        ClusterTime end = newest.max(layer.newest());
        long total = read + layer.storedBytes();
        double live = leastLive - layer.deletes() * bytesADelete;
        if (end.isAfter(base.time()) && (isWasteful(total, layer, live) || layersSeen >= MAX_LAYERS)) {
            Images images = imagesAt.apply(end);
            // In the middle of a restore by files, staging needs a source that may have expired.
            if (!images.hasFills()) {
                live = isWasteful(total, layer, live) ? (double) images.estimateStoredBytes() : live;
                due = isWasteful(total, layer, live) || layersSeen >= MAX_LAYERS ? end : null;
            }
        }
        newest = end;
        read = total;
        leastLive = live;
        layersSeen++;
    }

    /**
     * A log of inserts wastes little, so the next layer is taken to waste the same share as those so far. Less than one
     * request's worth costs a restore no time, so a small group waits until it would read twice its data.
     */
    private boolean isWasteful(long total, Layer last, double live) {
        double waste = total - live;
        double wastedShare = Math.min(1, waste / Math.max(1, total - base.storedBytes()));
        return total + last.storedBytes() >= 2 * live
                || waste + wastedShare * last.storedBytes()
                        >= Math.max(live / 3, (double) RunReader.USUAL_REQUEST_BYTES);
    }
}
