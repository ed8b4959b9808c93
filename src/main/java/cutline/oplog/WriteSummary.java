package cutline.oplog;

import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * What clients wrote to one collection in one second, as far as one slice of one group's log has it. Each write carries
 * <em>labels</em>: its kind, and the paths that an update touched. A path that ends in a dot was only changed inside.
 *
 * <p>It is stored as two versions. The totals answer for a whole second. The details list each write, and are read only where
 * a span ends inside the second.
 */
public record WriteSummary(UUID collection, long second, Map<String, Tally> tallies) {
    public static final String INSERT = "$insert";
    public static final String UPDATE = "$update";
    public static final String DELETE = "$delete";

    /** An update that logged the whole document, and so does not say which fields it changed. */
    public static final String REPLACEMENT = "$replacement";

    /** An update with a path that has no label, or a transaction's insert that may put back what it has deleted. */
    public static final String UNLISTED = "$unlisted";

    static final UUID TOTALS = new UUID(0, 2);
    static final UUID DETAILS = new UUID(0, 3);
    static final String WRITES = "writes";

    /** Some writes: how many, and the times of the first and last. */
    public record Tally(long count, ClusterTime first, ClusterTime last) {
        public static final Tally NONE = new Tally(0, ClusterTime.MAX, ClusterTime.MIN);

        public static Tally of(ClusterTime time) {
            return new Tally(1, time, time);
        }

        public Tally plus(Tally other) {
            return new Tally(count + other.count, first.min(other.first), last.max(other.last));
        }
    }

    /** Where the totals of these seconds are, both included. */
    public static KeyRange range(long firstSecond, long lastSecond) {
        return new KeyRange(key(TOTALS, firstSecond, Key.CATALOG), key(TOTALS, lastSecond + 1, Key.CATALOG));
    }

    public static UUID collectionOf(Version totals) {
        ByteBuffer id = ByteBuffer.wrap(totals.key().id()).position(Integer.BYTES);
        return new UUID(id.getLong(), id.getLong());
    }

    /** The version of that key with the same time and ordinal as {@code totals} has its details, if it has several times. */
    public static Key keyOfDetails(Version totals) {
        return Key.of(DETAILS, totals.key().id());
    }

    public static WriteSummary of(Version totals) {
        long second = totals.time().seconds();
        Map<String, Tally> tallies = new LinkedHashMap<>();
        for (Field label : RawDocument.of(totals.body())) {
            ByteBuffer numbers = binary(label);
            tallies.put(label.name(), new Tally(unsigned(numbers), time(second, numbers), time(second, numbers)));
        }
        return new WriteSummary(collectionOf(totals), second, tallies);
    }

    /** All of its writes. */
    public Tally total() {
        return total(List.of(INSERT, UPDATE, DELETE));
    }

    public Tally total(List<String> labels) {
        Tally total = Tally.NONE;
        for (String label : labels) {
            total = total.plus(tallies.getOrDefault(label, Tally.NONE));
        }
        return total;
    }

    /** Only the writes whose times are {@code wanted}. */
    public WriteSummary limitedTo(Predicate<ClusterTime> wanted, Version details) {
        List<String> labels = List.copyOf(tallies.keySet());
        Map<String, Tally> kept = new LinkedHashMap<>();
        ByteBuffer writes = binary(RawDocument.of(details.body()).require(WRITES));
        for (int increment = 0; writes.hasRemaining(); ) {
            increment += writes.getInt();
            ClusterTime time = ClusterTime.of(second, Integer.toUnsignedLong(increment));
            for (int left = Byte.toUnsignedInt(writes.get()); left > 0; left--) {
                String label = labels.get(Byte.toUnsignedInt(writes.get()));
                if (wanted.test(time)) {
                    kept.merge(label, Tally.of(time), Tally::plus);
                }
            }
        }
        return new WriteSummary(collection, second, kept);
    }

    static Key key(UUID part, long second, UUID collection) {
        return Key.of(
                part,
                ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES)
                        .putInt((int) second)
                        .put(Key.first(collection).bytes())
                        .array());
    }

    private static ByteBuffer binary(Field field) {
        int start = field.valueStart() + Integer.BYTES + 1;
        return ByteBuffer.wrap(field.bytes(), start, field.end() - start);
    }

    private static long unsigned(ByteBuffer numbers) {
        return Integer.toUnsignedLong(numbers.getInt());
    }

    private static ClusterTime time(long second, ByteBuffer numbers) {
        return ClusterTime.of(second, unsigned(numbers));
    }
}
