package cutline.lab.load;

import com.google.common.base.Ascii;
import cutline.lab.load.Tollmere.Ids;
import cutline.lab.load.Tollmere.Sharding;

/** What the data looks like. */
public enum Shape {
    /** 1 KB documents with ascending ids and two secondary indexes, sharded by range. */
    REFERENCE,
    HASHED,
    RANDOM_IDS,
    /** Everything in one unsharded collection, so one shard does all the work. */
    ONE_HUGE,
    /** A collection of 20 documents for every megabyte of the size. */
    MANY_SMALL,
    MANY_INDEXES,
    BIG_DOCUMENTS,
    EMPTY;

    private static final int FEW_SHIPMENTS = 100;
    private static final int BYTES_PER_SMALL_COLLECTION = 1_000_000;
    private static final int EXTRA_INDEXES = 18;
    private static final int BIG_DOCUMENT_BYTES = 1_000_000;
    private static final int SHIPMENTS_PER_WRITE = 4;

    public Tollmere data(long seed, long bytes) {
        Tollmere plain = Tollmere.of(seed, count(bytes, Tollmere.SHIPMENT_BYTES));
        return switch (this) {
            case REFERENCE -> plain;
            case HASHED -> plain.with(Sharding.HASHED);
            case RANDOM_IDS -> plain.with(Ids.RANDOM);
            case ONE_HUGE -> plain.with(Sharding.UNSHARDED);
            case MANY_SMALL ->
                Tollmere.of(seed, FEW_SHIPMENTS).withSmallCollections(count(bytes, BYTES_PER_SMALL_COLLECTION));
            case MANY_INDEXES -> plain.withExtraIndexes(EXTRA_INDEXES);
            case BIG_DOCUMENTS ->
                Tollmere.of(seed, count(bytes, BIG_DOCUMENT_BYTES)).withShipmentBytes(BIG_DOCUMENT_BYTES);
            case EMPTY -> Tollmere.of(seed, FEW_SHIPMENTS);
        };
    }

    /** 500,000 for 2 GB of 1 KB documents. */
    public static int usualWrites(Tollmere data) {
        return Math.ceilDiv(data.shipments(), SHIPMENTS_PER_WRITE);
    }

    @Override
    public String toString() {
        return Ascii.toLowerCase(name()).replace('_', '-');
    }

    private static int count(long bytes, int each) {
        return Math.toIntExact(Math.ceilDiv(bytes, each));
    }
}
