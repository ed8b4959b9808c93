package cutline.image;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * How many writes took how long, in the server's buckets.
 *
 * @param counts by the least microseconds of a bucket
 */
record WriteLatencies(NavigableMap<Long, Long> counts) {
    static final WriteLatencies NONE = new WriteLatencies(new TreeMap<>());

    /** The server's buckets begin at each power of two, and from here on also halfway between. It lists only those that it has used. */
    private static final long HALVED_FROM_MICROS = 2048;

    /** Since the server started, from {@code serverStatus}. */
    static WriteLatencies of(BsonDocument status) {
        NavigableMap<Long, Long> counts = new TreeMap<>();
        for (BsonValue each :
                status.getDocument("opLatencies").getDocument("writes").getArray("histogram")) {
            BsonDocument bucket = each.asDocument();
            counts.put(
                    bucket.getNumber("micros").longValue(),
                    bucket.getNumber("count").longValue());
        }
        return new WriteLatencies(counts);
    }

    WriteLatencies plus(WriteLatencies other) {
        return adding(other, 1);
    }

    WriteLatencies since(WriteLatencies earlier) {
        return adding(earlier, -1);
    }

    long total() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    /** The microseconds that this share of the writes exceeds. Those of a bucket are taken to be spread evenly. */
    double exceededBy(double share) {
        double left = share * (double) total();
        for (Map.Entry<Long, Long> bucket : counts.descendingMap().entrySet()) {
            if ((double) bucket.getValue() > left) {
                return (double) bucket.getKey()
                        + (double) widthOf(bucket.getKey()) * (1 - left / (double) bucket.getValue());
            }
            left -= (double) bucket.getValue();
        }
        return 0;
    }

    private WriteLatencies adding(WriteLatencies other, int sign) {
        NavigableMap<Long, Long> sum = new TreeMap<>(counts);
        other.counts.forEach((micros, count) -> sum.merge(micros, sign * count, Long::sum));
        return new WriteLatencies(sum);
    }

    private static long widthOf(long start) {
        return start < HALVED_FROM_MICROS ? Math.max(2, start) : Long.highestOneBit(start) / 2;
    }
}
