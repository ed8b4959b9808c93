package cutline.image;

import com.mongodb.MongoCommandException;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.mongo.ErrorCodes;
import cutline.mongo.RawCursor;
import cutline.run.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.RawBsonDocument;

/** Samples a collection's {@code _id}s, to cut it into ranges and to see whether reading those would be fast. */
final class IdOrder {
    private static final int SAMPLES_PER_RANGE = 8;
    private static final int STOPS_PER_RANGE = 2;
    private static final int MOST_SAMPLES = 16_384;
    /** The server reads the whole collection for a sample of more than a twentieth. */
    private static final int LEAST_DOCUMENTS_PER_SAMPLE = 25;

    private static final int PROBES = 8;
    private static final int KEYS_PER_PROBE = 256;
    /**
     * Neighbours in the index whose documents are further apart than this are on different pages. A member whose cache is full
     * drops a page as soon as a reader leaves it, so coming back to one costs as much as the first visit.
     */
    private static final long NEAR_BYTES = 16 << 10;
    /** A jump costs about as much as reading this many bytes in order. */
    private static final long JUMP_COST_BYTES = 32 << 10;

    private static final List<Integer> RENAMED_OR_DROPPED =
            List.of(ErrorCodes.NAMESPACE_NOT_FOUND, ErrorCodes.QUERY_PLAN_KILLED, ErrorCodes.UUID_MISMATCH);

    private final Scanner scanner;
    private final CollectionToCopy source;
    private final Size size;
    private final int wantedRanges;
    private final List<byte[]> sample;

    IdOrder(Scanner scanner, CollectionToCopy source, Size size, long rangeBytes) {
        this.scanner = scanner;
        this.source = source;
        this.size = size;
        this.wantedRanges = Math.clamp(Math.ceilDiv(size.bytes(), rangeBytes), 1, MOST_SAMPLES / SAMPLES_PER_RANGE);
        this.sample = source.clustered() || source.collated()
                ? sample(Math.clamp(size.documents() / LEAST_DOCUMENTS_PER_SAMPLE, 1, wantedRanges * SAMPLES_PER_RANGE))
                : spreadOverStorage(wantedRanges * STOPS_PER_RANGE);
    }

    /** Whether jumping about in storage would cost an index scan less than its documents do. */
    boolean followsStorage() {
        long keys = 0;
        long jumps = 0;
        for (byte[] start : evenly(PROBES + 1)) {
            if (RawDocument.of(start).first().type() == BsonType.MAX_KEY) {
                continue; // The server refuses a scan that starts there.
            }
            BsonDocument query = RecordRange.idsOnly(IdWalk.byId()).append("min", new RawBsonDocument(start));
            long[] recordIds = scanner.peek(source, query, KEYS_PER_PROBE).stream()
                    .mapToLong(RecordRange::recordIdOf)
                    .toArray();
            keys += recordIds.length;
            jumps += jumps(recordIds, size.documentBytes());
        }
        return jumps * JUMP_COST_BYTES < keys * size.documentBytes();
    }

    /** Ranges that cover every {@code _id}, whatever the sample was. */
    List<RemainingIdRange> ranges() {
        List<RemainingIdRange> ranges = new ArrayList<>();
        byte[] from = null;
        for (byte[] to : evenly(wantedRanges)) {
            ranges.add(new RemainingIdRange(source.uuid(), ranges.size(), from, to, false));
            from = to;
        }
        ranges.add(new RemainingIdRange(source.uuid(), ranges.size(), from, null, false));
        return ranges;
    }

    /** How often reading these records in turn goes to another page. */
    static long jumps(long[] recordIds, long documentBytes) {
        return IntStream.range(1, recordIds.length)
                .filter(i -> (Math.abs(recordIds[i] - recordIds[i - 1]) - 1) * documentBytes > NEAR_BYTES)
                .count();
    }

    IdQuantiles quantiles() {
        return new IdQuantiles(
                source.uuid(),
                sample.stream()
                        .map(id -> Key.of(source.uuid(), SortKey.ofId(id)))
                        .sorted()
                        .toList());
    }

    /** The points that cut the sample into at most {@code parts}. */
    private List<byte[]> evenly(int parts) {
        int step = Math.max(1, sample.size() / parts);
        List<byte[]> points = new ArrayList<>();
        for (int i = step - 1; i < sample.size() && points.size() < parts - 1; i += step) {
            points.add(sample.get(i));
        }
        return points;
    }

    /**
     * The ids at evenly spaced record ids, in index order. {@code $sample} walks down the storage tree at random, and
     * appends leave that so lopsided that one range could get half of the collection.
     */
    private List<byte[]> spreadOverStorage(int count) {
        return RecordRange.of(scanner, source).stream()
                .flatMap(all -> IntStream.rangeClosed(1, count)
                        .mapToObj(i -> new RecordRange(all.first() + (all.width() - 1) * i / count, all.last())))
                .flatMap(rest -> scanner.peek(source, RecordRange.idsOnly(new RecordWalk(rest).query()), 1).stream())
                .map(Ids::only)
                .filter(RemainingIdRange::canSave)
                .sorted(Comparator.comparing((byte[] id) -> SortKey.ofId(id), Arrays::compareUnsigned))
                .toList();
    }

    /** Bounds in index order. Only a name can be sampled, so a renamed collection gives none. */
    private List<byte[]> sample(int count) {
        BsonArray pipeline =
                BsonArray.parse("[{$sample: {size: " + count + "}}, {$project: {_id: 1}}, {$sort: {_id: 1}}]");
        BsonDocument aggregate = new BsonDocument("aggregate", new BsonString(source.name()))
                .append("collectionUUID", new BsonBinary(source.uuid()))
                .append("pipeline", pipeline)
                .append("cursor", new BsonDocument("batchSize", new BsonInt32(count + 1)));
        return scanner.retries().heldLease().waiting(() -> {
            List<byte[]> ids = new ArrayList<>();
            try (RawCursor cursor = scanner.snapshots().server().open(source.db(), aggregate)) {
                cursor.forEach(id -> {
                    if (RemainingIdRange.canSave(id)) {
                        ids.add(id);
                    }
                });
            } catch (MongoCommandException e) {
                if (!RENAMED_OR_DROPPED.contains(e.getCode())) {
                    throw e;
                }
            }
            return ids;
        });
    }
}
