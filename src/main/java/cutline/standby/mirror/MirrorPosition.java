package cutline.standby.mirror;

import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.bson.Fields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * All that a successor knows of a mirror. It is saved on the shard itself, so that it fares as the copies do. A document
 * is right unless the source's log names it after {@code from} and up to {@code through}, or it is in doubt.
 */
final class MirrorPosition {
    /** Beyond this, a collection is loaded rather than mended. */
    private static final int MOST_DOUBTED_BYTES = 1 << 20;

    private static final int BYTES_BESIDE_AN_ID = 64;

    private final MirrorTable table;
    private final ClusterTime since;
    private @Nullable Saved lastSaved;

    /** Both are the earliest time until it has begun to load. */
    ClusterTime from = ClusterTime.MIN;

    ClusterTime through = ClusterTime.MIN;

    /** The time at which the last step ended. Null until one has. */
    @Nullable
    ClusterTime reached;

    @Nullable
    LogWitness witness;

    @Nullable
    LastChange lastChange;

    /** Whether a step has begun and not ended. */
    boolean moving;

    /** The shard's own oplog has been searched through this time. */
    ClusterTime searched;

    /** Every {@linkplain GroupView#lineOf line} that a document may come from. */
    final Set<ClusterTime> lines = new TreeSet<>();

    /** The time of a seam with no verdict, past which it still reads from the earlier line alone. */
    @Nullable
    ClusterTime seam;

    /** Null unless no verdict can join its lines. */
    @Nullable
    Proof proof;

    /** The copies of collections that the source has dropped, with the time of the drop. They are as they were just before. */
    final Map<UUID, ClusterTime> kept = new TreeMap<>();

    /** The copies that are not whole. */
    final Map<UUID, Load> loads = new TreeMap<>();

    /** Oldest first. */
    final List<Doubt> doubts = new ArrayList<>();

    /** A copy that has the documents of {@code time} through {@code lastKey}. With no key it is good for nothing. */
    public record Load(
            UUID collection, ClusterTime time, @Nullable BsonBinary lastKey) {}

    /** The copies that were read whole and found {@code equal} to what {@code line} gives. */
    public record Proof(ClusterTime line, List<UUID> equal) {}

    public record Kept(UUID collection, ClusterTime droppedAt) {}

    /** A document that another client has written. {@code id} is {@code {_id: value}}, or null for any document. */
    public record Doubt(UUID collection, @Nullable BsonBinary id) {}

    public record Saved(
            ClusterTime since,
            ClusterTime from,
            ClusterTime through,
            @Nullable ClusterTime reached,
            @Nullable LogWitness witness,
            @Nullable LastChange lastChange,
            boolean moving,
            ClusterTime searched,
            List<ClusterTime> lines,
            @Nullable ClusterTime seam,
            @Nullable Proof proof,
            List<Kept> kept,
            List<Load> loads,
            List<Doubt> doubts) {}

    /** {@code since} tells this standby's position from that of an earlier one. */
    MirrorPosition(MirrorTable table, ClusterTime since) {
        this.table = table;
        this.since = since;
        this.searched = table.primary().awaitMajority();
        for (BsonDocument found : table.find(Fields.of("since", since.bson()))) {
            Saved saved = Records.fromDocument(found, Saved.class);
            from = saved.from();
            through = saved.through();
            reached = saved.reached();
            witness = saved.witness();
            lastChange = saved.lastChange();
            moving = saved.moving();
            searched = saved.searched();
            lines.addAll(saved.lines());
            seam = saved.seam();
            proof = saved.proof();
            saved.kept().forEach(copy -> kept.put(copy.collection(), copy.droppedAt()));
            saved.loads().forEach(load -> loads.put(load.collection(), load));
            doubts.addAll(saved.doubts());
        }
    }

    boolean awaitsVerdict() {
        return seam != null || lines.size() > 1;
    }

    boolean hasBegun() {
        return through.isAfter(ClusterTime.MIN);
    }

    /** Whatever the shard holds of it is to be dropped. */
    void condemn(UUID collection) {
        loads.put(collection, new Load(collection, ClusterTime.MIN, null));
        kept.remove(collection);
    }

    /** The copies may hold another history. That counts as a line which no seam joins, so they are all compared with the store. */
    void disown() {
        lines.add(ClusterTime.MAX);
        proof = null;
        lastChange = null;
    }

    void doubt(List<Doubt> more) {
        long bytes = Stream.concat(doubts.stream(), more.stream())
                .mapToLong(doubt -> BYTES_BESIDE_AN_ID
                        + (doubt.id() == null ? 0L : doubt.id().getData().length))
                .sum();
        more.stream()
                .map(doubt -> bytes > MOST_DOUBTED_BYTES ? new Doubt(doubt.collection(), null) : doubt)
                .distinct()
                .forEach(doubts::add);
    }

    void clear(ClusterTime now) {
        from = ClusterTime.MIN;
        through = ClusterTime.MIN;
        reached = null;
        witness = null;
        lastChange = null;
        moving = false;
        searched = now;
        lines.clear();
        seam = null;
        proof = null;
        kept.clear();
        loads.clear();
        doubts.clear();
    }

    /** At majority, and behind the fence. */
    void save() {
        List<Kept> keptCopies = kept.entrySet().stream()
                .map(copy -> new Kept(copy.getKey(), copy.getValue()))
                .toList();
        Saved saved = new Saved(
                since,
                from,
                through,
                reached,
                witness,
                lastChange,
                moving,
                searched,
                List.copyOf(lines),
                seam,
                proof,
                keptCopies,
                List.copyOf(loads.values()),
                List.copyOf(doubts));
        if (!saved.equals(lastSaved)) {
            table.put("position", Records.toDocument(saved));
            lastSaved = saved;
        }
    }
}
