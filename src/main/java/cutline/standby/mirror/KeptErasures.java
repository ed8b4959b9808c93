package cutline.standby.mirror;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonBinary;

/**
 * Deletes the erased documents that the source's log has not: from the copies of dropped collections, which no delete can
 * reach, and from all copies while the mirror is paused.
 */
final class KeptErasures {

    private static final Duration LOOK_EVERY = Duration.ofSeconds(10);

    private final MirrorContext context;
    private final SetMultimap<UUID, Erasure> applied = HashMultimap.create();
    private Duration lookedAt;

    KeptErasures(MirrorContext context) {
        this.context = context;
        this.lookedAt = context.clock().uptime().minus(LOOK_EVERY);
    }

    /** Call it while no move runs. A mirror that {@code rests} will not soon come to the source's own deletes. */
    void applyIfDue(Mirror mirror, boolean rests) {
        MirrorPosition position = mirror.position;
        Set<UUID> kept = position.kept.keySet();
        applied.keySet().retainAll(kept);
        boolean needed = rests ? position.hasBegun() : !kept.isEmpty();
        if (!needed || context.clock().since(lookedAt).compareTo(LOOK_EVERY) < 0) {
            return;
        }
        for (Erasure erasure : read()) {
            for (UUID collection : erasure.collections()) {
                MirrorCopy copy = mirror.copies().get(collection);
                if (copy != null && kept.contains(collection)) {
                    // The rest of a step that was cut short may bring them back.
                    if (coversKept(erasure, position, collection)
                            && (position.moving || applied.put(collection, erasure))) {
                        mirror.delete(copy, erasure.ids());
                    }
                } else if (copy != null && rests && !erasure.through().isBefore(position.from)) {
                    deleteAhead(mirror, copy, erasure);
                }
            }
        }
        lookedAt = context.clock().uptime();
    }

    /** A promotion may take the copy as it is, so it must keep a later document with an erased id. */
    private static boolean coversKept(Erasure erasure, MirrorPosition position, UUID collection) {
        ClusterTime end = requireNonNull(position.kept.get(collection)).previous();
        return erasure.overlaps(position.from.min(end), end);
    }

    /** They are in doubt from then on, so the next move looks them up. */
    private static void deleteAhead(Mirror mirror, MirrorCopy copy, Erasure erasure) {
        Set<MirrorPosition.Doubt> known = Set.copyOf(mirror.position.doubts);
        if (!known.contains(new MirrorPosition.Doubt(copy.uuid(), null))) {
            mirror.position.doubt(doubts(copy.uuid(), erasure)
                    .filter(doubt -> !known.contains(doubt))
                    .toList());
            mirror.position.save();
        }
        mirror.delete(copy, erasure.ids());
    }

    /** What may be missing from copies that are followed again. Whether an erasure covers its time is for a promotion to say. */
    List<MirrorPosition.Doubt> undoIn(Set<UUID> revived) {
        return (revived.isEmpty() ? List.<Erasure>of() : read())
                .stream()
                        .flatMap(erasure -> erasure.collections().stream()
                                .filter(revived::contains)
                                .flatMap(collection -> doubts(collection, erasure)))
                        .toList();
    }

    private static Stream<MirrorPosition.Doubt> doubts(UUID collection, Erasure erasure) {
        return erasure.ids().stream()
                .map(id -> new MirrorPosition.Doubt(
                        collection, new BsonBinary(RawDocument.of(id).copy())));
    }

    private List<Erasure> read() {
        return context.heldLease().waiting(() -> context.source().erasures().from(ClusterTime.MIN));
    }
}
