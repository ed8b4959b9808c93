package cutline.standby.mirror;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonBinary;

/** Deletes erased documents from the copies of dropped collections, which no delete on the source can reach. */
final class KeptErasures {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(10);

    private final MirrorContext context;
    private final SetMultimap<UUID, Erasure> applied = HashMultimap.create();
    private Duration lookedAt;

    KeptErasures(MirrorContext context) {
        this.context = context;
        this.lookedAt = context.clock().uptime().minus(LOOK_EVERY);
    }

    /** Call it between two moves. */
    void applyIfDue(Mirror mirror) {
        Map<UUID, ClusterTime> kept = mirror.position.kept;
        applied.keySet().retainAll(kept.keySet());
        if (kept.isEmpty() || context.clock().since(lookedAt).compareTo(LOOK_EVERY) < 0) {
            return;
        }
        for (Erasure erasure : read()) {
            for (UUID collection : erasure.collections()) {
                MirrorCopy copy = mirror.copies().get(collection);
                if (copy != null && kept.containsKey(collection) && applied.put(collection, erasure)) {
                    mirror.delete(copy, erasure.ids());
                }
            }
        }
        lookedAt = context.clock().uptime();
    }

    /** What may be missing from copies that are followed again. Whether an erasure covers its time is for a promotion to say. */
    List<MirrorPosition.Doubt> undoIn(Set<UUID> revived) {
        List<MirrorPosition.Doubt> doubts = new ArrayList<>();
        for (Erasure erasure : revived.isEmpty() ? List.<Erasure>of() : read()) {
            for (UUID collection : Sets.intersection(revived, Set.copyOf(erasure.collections()))) {
                erasure.ids()
                        .forEach(id -> doubts.add(new MirrorPosition.Doubt(
                                collection, new BsonBinary(RawDocument.of(id).copy()))));
            }
        }
        return doubts;
    }

    private List<Erasure> read() {
        return context.heldLease().waiting(() -> context.source().erasures().from(ClusterTime.MIN));
    }
}
