package cutline.lab.load;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import org.bson.BsonBinary;
import org.bson.BsonBinarySubType;
import org.bson.BsonObjectId;
import org.bson.BsonValue;
import org.bson.types.ObjectId;

/**
 * A data set. The same values always give the same documents.
 *
 * @param extraIndexes on shipments, beyond the two that they always have
 * @param smallCollections unsharded, in a database of their own
 */
public record Tollmere(
        long seed,
        int shipments,
        int shipmentBytes,
        Ids ids,
        Sharding sharding,
        int extraIndexes,
        int smallCollections) {
    public static final String DATABASE = "tollmere";
    public static final String SMALL_DATABASE = "tollmere_customers";
    public static final String SHIPMENTS = "shipments";
    public static final String SCANS = "scans";
    public static final String ACCOUNTS = "accounts";
    public static final String TRANSFERS = "transfers";
    public static final String DEPOTS = "depots";
    public static final int SHIPMENT_BYTES = 1_000;
    public static final int ACCOUNT_COUNT = 1_000;
    /** Transfers keep the sum of all balances at this times {@link #ACCOUNT_COUNT}. */
    public static final long OPENING_BALANCE = 100_000;

    static final int DEPOT_COUNT = 40;
    static final int FOUNDED_SECONDS = 1_700_000_000;
    static final int UUID_BYTES = 16;
    private static final int OBJECT_ID_BYTES = 12;

    /** Whether shipments' ids ascend as they are inserted. */
    public enum Ids {
        ORDERED,
        RANDOM
    }

    /** How shipments are spread over the shards, by {@code _id}. */
    public enum Sharding {
        RANGED,
        HASHED,
        UNSHARDED
    }

    public static Tollmere of(long seed, int shipments) {
        return new Tollmere(seed, shipments, SHIPMENT_BYTES, Ids.ORDERED, Sharding.RANGED, 0, 0);
    }

    public Tollmere with(Ids newIds) {
        return new Tollmere(seed, shipments, shipmentBytes, newIds, sharding, extraIndexes, smallCollections);
    }

    public Tollmere with(Sharding newSharding) {
        return new Tollmere(seed, shipments, shipmentBytes, ids, newSharding, extraIndexes, smallCollections);
    }

    public Tollmere withShipmentBytes(int bytes) {
        return new Tollmere(seed, shipments, bytes, ids, sharding, extraIndexes, smallCollections);
    }

    public Tollmere withExtraIndexes(int count) {
        return new Tollmere(seed, shipments, shipmentBytes, ids, sharding, count, smallCollections);
    }

    public Tollmere withSmallCollections(int count) {
        return new Tollmere(seed, shipments, shipmentBytes, ids, sharding, extraIndexes, count);
    }

    public BsonValue shipmentId(long number) {
        if (ids == Ids.RANDOM) {
            byte[] hash = Hashing.murmur3_128()
                    .newHasher()
                    .putLong(seed)
                    .putLong(number)
                    .hash()
                    .asBytes();
            return new BsonBinary(BsonBinarySubType.UUID_STANDARD, hash);
        }
        return new BsonObjectId(new ObjectId(ByteBuffer.allocate(OBJECT_ID_BYTES)
                .putInt(FOUNDED_SECONDS)
                .putLong(number)
                .array()));
    }
}
