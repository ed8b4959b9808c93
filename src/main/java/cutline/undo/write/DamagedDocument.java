package cutline.undo.write;

import cutline.archive.Span;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.run.Key;
import cutline.undo.merge.Reversal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A document with damage to take back, as the store knows it.
 *
 * @param id {@code {_id: value}}
 * @param writes from the first through the last of the writes that did the damage
 * @param obstacle why it must not be written, whatever it holds now
 */
@SuppressWarnings("ArrayRecordComponent")
public record DamagedDocument(
        Key key,
        byte[] id,
        Span writes,
        Reversal reversal,
        @Nullable Obstacle obstacle) {

    private static final int LARGEST_BYTES = 16 << 20;
    private static final String WRITTEN_SINCE = "written since";

    public record Obstacle(Fate fate, String reason) {
        public static final Obstacle ERASED = new Obstacle(Fate.ERASED, "");
        public static final Obstacle SHARED_ID = new Obstacle(Fate.KEPT, "two shards hold a document with this _id");
        public static final Obstacle SEVERAL_DELETED =
                new Obstacle(Fate.KEPT, "documents with different shard keys were deleted under this _id");
        public static final Obstacle SEVERAL_DAMAGED =
                new Obstacle(Fate.KEPT, "documents with different shard keys were damaged under this _id");
        public static final Obstacle ID_TAKEN = new Obstacle(Fate.KEPT, WRITTEN_SINCE);
        public static final Obstacle DISPLACED_ANOTHER =
                new Obstacle(Fate.KEPT, "it took the place of a document with another shard key");
        public static final Obstacle UNEXPLAINED =
                new Obstacle(Fate.KEPT, "it changed when its range moved, and no client wrote that");
        public static final Obstacle PUT_BACK =
                new Obstacle(Fate.KEPT, "it matches as an undo or a restore put it back");
        public static final Obstacle FILTER_SPLITS_BUCKET =
                new Obstacle(Fate.KEPT, "--where reads more of this bucket than its metaField");
        public static final Obstacle BUCKET_WRITTEN_BETWEEN =
                new Obstacle(Fate.KEPT, "this bucket was written between its deletes");
        static final Obstacle TOO_LARGE = new Obstacle(Fate.KEPT, "the result would be larger than 16 MB");
        static final Obstacle EXPIRED = new Obstacle(Fate.KEPT, "as it was, a TTL index would delete it now");
        static final Obstacle BUSY = new Obstacle(Fate.KEPT, "clients never left it alone; run the undo again");
        static final Obstacle DUPLICATE = new Obstacle(Fate.KEPT, "another document now holds its unique value");
        static final Obstacle ORPHAN = new Obstacle(
                Fate.KEPT,
                "its shard holds a copy with its _id that no router shows; run the undo again once that has gone");
        static final Obstacle POSTPONED = new Obstacle(Fate.POSTPONED, "");

        boolean mayPass() {
            return equals(BUSY) || equals(ORPHAN);
        }
    }

    public DamagedDocument(Key key, Span writes, Reversal reversal, byte[] anyState) {
        this(key, Ids.only(anyState), writes, reversal, null);
    }

    public DamagedDocument stoppedBy(Obstacle why) {
        return new DamagedDocument(key, id, writes, reversal, why);
    }

    public DamagedDocument writtenIn(Span times) {
        return new DamagedDocument(key, id, times, reversal, obstacle);
    }

    public DamagedDocument with(Reversal later) {
        return new DamagedDocument(key, id, writes, later, obstacle);
    }

    public DocumentPlan decide(byte @Nullable [] live) {
        if (obstacle != null) {
            Conflict conflict = obstacle.fate().isConflict() ? conflict(List.of(), obstacle.reason()) : null;
            return new DocumentPlan(this, live, live, obstacle.fate(), conflict);
        }
        Reversal.Merged merged = reversal.mergeWith(live);
        byte[] wanted = merged.document();
        boolean same = Arrays.equals(wanted, live);
        if (!same && wanted != null && wanted.length > LARGEST_BYTES && !Arrays.equals(wanted, reversal.original())) {
            return stoppedBy(Obstacle.TOO_LARGE).decide(live);
        }
        if (!merged.kept().isEmpty()) {
            List<String> fields =
                    merged.kept().stream().filter(path -> !path.isEmpty()).toList();
            Conflict conflict = conflict(fields, live == null ? "deleted since" : WRITTEN_SINCE);
            return new DocumentPlan(this, live, wanted, same ? Fate.KEPT : Fate.PARTLY_KEPT, conflict);
        }
        Fate fate =
                same ? Fate.UNCHANGED : wanted == null ? Fate.REMOVED : live == null ? Fate.REINSERTED : Fate.UPDATED;
        return new DocumentPlan(this, live, wanted, fate, null);
    }

    /** What an undo would make of the last state that is known. */
    public DocumentPlan likelyPlan() {
        return decide(reversal.latest());
    }

    /** The state whose shard key says where to look for it, or where to put it back. */
    byte[] placedBy() {
        return states().findFirst().orElse(id);
    }

    /** Roughly what it holds in memory, and adds to a transaction. */
    public long bytes() {
        return key.bytes().length
                + states().mapToLong(state -> state.length).max().orElse(0);
    }

    private Stream<byte[]> states() {
        return Stream.of(reversal.latest(), reversal.original(), reversal.damaged())
                .filter(Objects::nonNull);
    }

    private Conflict conflict(List<String> fields, String reason) {
        return new Conflict(RawDocument.of(id).decode(), fields, reason);
    }
}
