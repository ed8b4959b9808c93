package cutline.image;

import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.mongo.IdSampler;
import cutline.run.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.RawBsonDocument;

/** Samples a collection's {@code _id}s, to cut it into ranges and to see whether reading those would be fast. */
final class IdOrder {
    private static final int SAMPLES_PER_RANGE = 8;
    private static final int STOPS_PER_RANGE = 2;
    private static final int MOST_SAMPLES = 16_384;
    /** Each sample reads a few whole documents. */
    private static final int LEAST_DOCUMENTS_PER_SAMPLE = 25;

    /** An index with a collation holds no ids, so a query for them reads whole documents, within one short time limit. */
    private static final long MOST_FETCHED_BYTES = 32 << 20;

    private static final int PROBES = 8;
    private static final int KEYS_PER_PROBE = 256;
    /**
     * Neighbours in the index whose documents are further apart than this are on different pages. A member whose cache is full
     * drops a page as soon as a reader leaves it, so coming back to one costs as much as the first visit.
     */
    private static final long NEAR_BYTES = 16 << 10;
    /** A jump costs about as much as reading this many bytes in order. */
    private static final long JUMP_COST_BYTES = 32 << 10;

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
        this.sample = source.clustered()
                ? spreadOverClustered(
                        Math.clamp(size.documents() / LEAST_DOCUMENTS_PER_SAMPLE, 1, wantedRanges * SAMPLES_PER_RANGE))
                : spreadOverStorage(inOneQuery(wantedRanges * STOPS_PER_RANGE));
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
            long[] recordIds = scanner.peek(source, query, inOneQuery(KEYS_PER_PROBE)).stream()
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

    private int inOneQuery(int ids) {
        return source.collated() ? Math.clamp(MOST_FETCHED_BYTES / Math.max(1, size.documentBytes()), 1, ids) : ids;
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

    /** The ids at evenly spaced record ids, in index order. */
    private List<byte[]> spreadOverStorage(int count) {
        List<byte[]> ids = RecordRange.of(scanner, source).stream()
                .flatMap(all -> IntStream.rangeClosed(1, count)
                        .mapToObj(i -> new RecordRange(all.first() + (all.width() - 1) * i / count, all.last())))
                .flatMap(rest -> scanner.peek(source, RecordRange.idsOnly(new RecordWalk(rest).query()), 1).stream())
                .map(Ids::only)
                .filter(RemainingIdRange::canSave)
                .sorted(Comparator.comparing((byte[] id) -> SortKey.ofId(id), Arrays::compareUnsigned))
                .toList();
        return source.collated() ? inCollationOrder(ids) : ids;
    }

    /** Only the server knows that order. It leaves out the ids that were deleted meanwhile. */
    private List<byte[]> inCollationOrder(List<byte[]> ids) {
        BsonDocument query = IdWalk.byId()
                .append("filter", Fields.of("_id", Ids.among(ids)))
                .append("sort", Fields.of("_id", 1))
                .append("projection", Fields.of("_id", 1));
        return scanner.peek(source, query, ids.size() + 1).stream()
                .filter(RemainingIdRange::canSave)
                .toList();
    }

    /** A clustered collection is stored in index order, but its record ids are too sparse to be spaced evenly. */
    private List<byte[]> spreadOverClustered(int count) {
        return new IdSampler(query -> scanner.peek(source, query, 1))
                .bounds(count + 1)
                .filter(RemainingIdRange::canSave)
                .toList();
    }
}
