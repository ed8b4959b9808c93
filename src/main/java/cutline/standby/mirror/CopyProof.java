package cutline.standby.mirror;

import static java.util.Objects.requireNonNull;

import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.bson.Fingerprint;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.job.HeldLease;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Takes a mirror onto a line that no verdict joins to its own, as when an image was deleted before the source had compared it.
 * It compares each copy with the store in full, so only those that differ are loaded.
 */
record CopyProof(Mirror mirror, SourceSpan span, ClusterTime time) {
    static final String NOTE = "comparing its copies with the store, which lacks an image or a change that it followed";

    /** The mirror follows the log between turns. */
    private static final Duration TURN = Duration.ofSeconds(10);

    /** Call it when the mirror has reached {@code time}. The copies that differ are left for the next move to load. */
    void advance(boolean toTheEnd) {
        MirrorPosition position = mirror.position;
        MirrorPosition.Proof proof = requireNonNull(position.proof);
        Set<UUID> equal = new HashSet<>(proof.equal());
        Duration began = mirror.context.clock().uptime();
        mirror.context.heldLease().note(NOTE);
        for (MirrorCopy copy : List.copyOf(mirror.copies().values())) {
            if (!copy.isHidden() || equal.contains(copy.uuid())) {
                continue;
            }
            if (!agrees(copy)) {
                position.condemn(copy.uuid());
            }
            equal.add(copy.uuid());
            position.proof = new MirrorPosition.Proof(proof.line(), List.copyOf(equal));
            if (!toTheEnd && mirror.context.clock().since(began).compareTo(TURN) > 0) {
                position.save();
                return;
            }
        }
        position.proof = null;
        position.lines.retainAll(Set.of(proof.line()));
        position.save();
        mirror.samples.settleDisputes();
    }

    private boolean agrees(MirrorCopy copy) {
        ClusterTime drop = mirror.position.kept.get(copy.uuid());
        try {
            return agrees(copy, span.at(drop == null ? time : drop.previous()));
        } catch (Unfoldable | Damaged unreadable) {
            if (drop == null) {
                throw unreadable;
            }
            return false;
        }
    }

    private boolean agrees(MirrorCopy copy, GroupAt state) {
        HeldLease heldLease = mirror.context.heldLease();
        KeyRange range = KeyRange.of(copy.uuid());
        return LargeDocuments.inTurnIf(state.hasLargeDocuments(range), heldLease::progressed, () -> {
            Fingerprint held =
                    sum(visitor -> mirror.context.primary().scan(copy.name().db(), copy.command("find"), visitor));
            try (Cursor<Folded> stored = heldLease.waiting(() -> state.documents(range))) {
                return held.equals(sum(visitor -> stored.forEachRemaining(each -> visitor.accept(each.bytes()))));
            }
        });
    }

    private Fingerprint sum(Consumer<Consumer<byte[]>> scan) {
        return Fingerprint.of(visitor -> scan.accept(visitor.andThen(_ -> mirror.meanwhile())), false);
    }
}
