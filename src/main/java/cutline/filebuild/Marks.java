package cutline.filebuild;

import cutline.index.BucketEra;
import cutline.index.KeyServer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonBinary;

/** What some of a collection's documents have shown that its server must know. Two of these join as a union. Thread-safe. */
public final class Marks {
    private final MultikeyWitnesses witnesses;
    private final Set<BucketEra> eras = ConcurrentHashMap.newKeySet();
    private volatile boolean hasMixedBuckets;

    public record Saved(
            List<BsonBinary> witnesses,
            List<LargeWitness> largeWitnesses,
            List<String> arraysInLarge,
            List<BucketEra> eras,
            boolean hasMixedBuckets) {}

    Marks(CollectionRequest request, KeyServer server) {
        this.witnesses = new MultikeyWitnesses(request.indexes(), server);
    }

    MultikeyWitnesses witnesses() {
        return witnesses;
    }

    void note(BucketEra era) {
        eras.add(era);
    }

    boolean has(BucketEra era) {
        return eras.contains(era);
    }

    void noteMixedBucket() {
        hasMixedBuckets = true;
    }

    boolean hasMixedBuckets() {
        return hasMixedBuckets;
    }

    void add(Saved other) {
        witnesses.addAll(other.witnesses().stream().map(BsonBinary::getData).toList());
        witnesses.addLarge(other.largeWitnesses());
        witnesses.addArraysInLarge(other.arraysInLarge());
        eras.addAll(other.eras());
        if (other.hasMixedBuckets()) {
            noteMixedBucket();
        }
    }

    Saved save() {
        return new Saved(
                witnesses.fewest(), witnesses.large(), witnesses.arraysInLarge(), List.copyOf(eras), hasMixedBuckets);
    }
}
