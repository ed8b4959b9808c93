package cutline.restore.staging;

import com.google.common.hash.Hashing;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.bson.Fingerprint;
import cutline.control.Sealing;
import cutline.past.CollectionAt.Part;
import cutline.restore.plan.Planned;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * How far one group has filled its staging collections. Its size does not depend on how many there are: sums stand in
 * for lists, and the leader works out what each must come to.
 *
 * @param next every collection before this place in the order is verified, unless it is in {@code open}
 * @param inserted whether a majority holds every document
 * @param counted the sum of {@link #weigh} over the collections whose documents are all in
 * @param verified the sum of {@link #mark} over the parts that are verified and indexed
 * @param bytes of the verified collections
 * @param first see {@link FillOrder}
 * @param inStoreOrder true if the collections are numbered by their UUIDs in the backup, and otherwise as they were given
 * @param swept null if nothing shows that the verified collections have stayed so
 * @param sealed {@code open} with its keys, which show ids and so are not for the operator's role
 */
public record FillProgress(
        int next,
        List<Open> open,
        boolean inserted,
        long counted,
        long verified,
        long bytes,
        @Nullable List<Integer> first,
        @Nullable Boolean inStoreOrder,
        @Nullable Swept swept,
        @Nullable BsonDocument sealed) {
    /** No client has changed a collection that counts as verified on {@code shard}, up to {@code to}; see {@link StagingOplogWatch}. */
    public record Swept(String shard, ClusterTime to) {}

    static final FillProgress START =
            new FillProgress(0, List.of(), false, 0, 0, 0, null, null, new Swept("", ClusterTime.MIN), null);

    /**
     * A collection under way. A majority holds everything up to this point.
     *
     * @param part which of the group's parts of it is being read; past the last once all are in
     * @param lastKey the last key of that part that is in, if any
     */
    public record Open(int collection, int part, byte @Nullable [] lastKey, Fingerprint fingerprint, boolean inserted) {
        static Open start(int collection) {
            return new Open(collection, 0, null, Fingerprint.NOTHING, false);
        }
    }

    public record Positions(List<Open> open) {}

    /** A reader who does not open it starts each collection that had a key again. */
    FillProgress withKeysSealed(Sealing sealing) {
        if (open.stream().allMatch(position -> position.lastKey() == null)) {
            return this;
        }
        List<Open> keyless = open.stream()
                .map(position -> position.lastKey() == null ? position : Open.start(position.collection()))
                .toList();
        BsonDocument hidden = sealing.seal(Records.toDocument(new Positions(open)));
        return new FillProgress(next, keyless, inserted, counted, verified, bytes, first, inStoreOrder, swept, hidden);
    }

    List<Open> positions(Sealing sealing) {
        return sealed == null
                ? open
                : Records.fromDocument(sealing.open(sealed), Positions.class).open();
    }

    static long mark(UUID staging, Part part) {
        return hash(staging + part.shard());
    }

    /** A count, scaled so that one collection's surplus cannot make up for another's lack. Unsharded ones need no count. */
    static long weigh(Planned collection, long documents) {
        return collection.isSharded() ? (hash(collection.name().toString()) | 1) * documents : 0;
    }

    private static long hash(String text) {
        return Hashing.farmHashFingerprint64()
                .hashString(text, StandardCharsets.UTF_8)
                .asLong();
    }
}
