package cutline.mongo;

import com.google.common.collect.BoundType;
import com.google.common.collect.Range;
import com.google.errorprone.annotations.CheckReturnValue;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/**
 * One member's live oplog. Every query of one is made here. The server drops the oldest entries at any moment, and a query for
 * them silently starts at the oldest one left. So a {@link #search} also says whether it could tell.
 */
public final class MemberOplog {
    static final String DATABASE = "local";
    public static final String COLLECTION = "oplog.rs";

    private static final BsonDocument FIRST_OF_A_SET = Fields.of("op", "n", "o", Fields.of("msg", "initiating set"));
    private static final BsonDocument MAJORITY = Fields.of("level", "majority");

    /** Sends a command, and visits what its cursor returns. */
    private final BiConsumer<BsonDocument, Consumer<byte[]>> cursors;

    private final BsonDocument options;

    MemberOplog(BiConsumer<BsonDocument, Consumer<byte[]>> cursors, BsonDocument options) {
        this.cursors = cursors;
        this.options = options;
    }

    public static MemberOplog of(Server member) {
        return new MemberOplog(
                (command, visitor) -> {
                    try (RawCursor cursor = member.open(DATABASE, command)) {
                        cursor.forEach(visitor);
                    }
                },
                Fields.of());
    }

    public static MemberOplog of(Endpoint member) {
        return new MemberOplog((command, visitor) -> member.scan(DATABASE, command, visitor), Fields.of());
    }

    /** It outlasts an error that passes, and so holds each query's entries in memory. */
    public static MemberOplog retrying(Endpoint member) {
        return new MemberOplog(
                (command, visitor) -> Endpoint.retrying(() -> {
                            List<byte[]> entries = new ArrayList<>();
                            member.scan(DATABASE, command, entries::add);
                            return entries;
                        })
                        .forEach(visitor),
                Fields.of());
    }

    /** Each query is one request, which ends within {@code limit}. */
    public static MemberOplog firstBatchOf(Server member, Duration limit) {
        return new MemberOplog(
                (command, visitor) -> member.firstBatch(DATABASE, command, limit)
                        .forEach(entry -> visitor.accept(RawDocument.of(entry).copy())),
                Fields.of());
    }

    /** A cursor that follows the committed entries. Its reader must check that the first is the one that it expects. */
    public static RawCursor tail(Server member, ClusterTime from) {
        return member.open(
                DATABASE,
                Fields.of(
                        "find",
                        COLLECTION,
                        "filter",
                        filter(Range.atLeast(from), Fields.of()),
                        "tailable",
                        true,
                        "batchSize",
                        1,
                        "readConcern",
                        MAJORITY));
    }

    /** The committed entries after {@code time}, as many as one reply holds. */
    public static List<byte[]> batchAfter(Server member, ClusterTime time) {
        BsonDocument find = Fields.of(
                "find",
                COLLECTION,
                "filter",
                filter(Range.greaterThan(time), Fields.of()),
                "batchSize",
                Integer.MAX_VALUE,
                "singleBatch",
                true,
                "readConcern",
                MAJORITY);
        try (RawCursor cursor = member.open(DATABASE, find)) {
            return cursor.batch();
        }
    }

    public static ClusterTime timeOf(byte[] entry) {
        return new ClusterTime(RawDocument.of(entry).require("ts").longValue());
    }

    /** With these names and values in each command, such as a {@code projection} or a {@code limit}. */
    public MemberOplog with(Object... fields) {
        BsonDocument more = options.clone();
        more.putAll(Fields.of(fields));
        return new MemberOplog(cursors, more);
    }

    /** Only the entries that a majority holds. */
    public MemberOplog committed() {
        return with("readConcern", MAJORITY);
    }

    /** The same, once they reach {@code time}. */
    public MemberOplog committedThrough(ClusterTime time) {
        return with("readConcern", MAJORITY.clone().append("afterClusterTime", time.bson()));
    }

    public Optional<byte[]> at(ClusterTime time) {
        return first(Range.singleton(time), 1);
    }

    public Optional<byte[]> firstFrom(ClusterTime time) {
        return first(Range.atLeast(time), 1);
    }

    public Optional<byte[]> oldest() {
        return first(Range.all(), 1);
    }

    public Optional<byte[]> newest() {
        return first(Range.all(), -1);
    }

    /**
     * It has every entry from this time on. An empty oplog starts at the end of time, and one that has its replica set's first
     * entry at the beginning: a shard that has just joined may be younger than the question.
     */
    public ClusterTime start() {
        return new MemberOplog(cursors, Fields.of("projection", Fields.of("ts", 1, "op", 1, "o.msg", 1)))
                .oldest()
                .map(first -> RawDocument.of(first).decode().entrySet().containsAll(FIRST_OF_A_SET.entrySet())
                        ? ClusterTime.MIN
                        : timeOf(first))
                .orElse(ClusterTime.MAX);
    }

    /**
     * Visits the entries of those times that match, oldest first, or what {@code stages} make of them. False if it cannot tell
     * that they were all, as the oplog has lost some of the times.
     */
    @CheckReturnValue
    public boolean search(
            Range<ClusterTime> times, BsonDocument match, List<BsonDocument> stages, Consumer<byte[]> visitor) {
        try {
            remaining(times, match, stages, visitor);
        } catch (MongoException e) {
            if (e.getCode() == ErrorCodes.CAPPED_POSITION_LOST) {
                return false;
            }
            throw e;
        }
        // Asked afterwards, as the oplog may lose its start during a search.
        return !start().isAfter(times.lowerEndpoint());
    }

    /** The same for a caller that only samples, or has a proof of its own that none is missing. */
    public void remaining(
            Range<ClusterTime> times, BsonDocument match, List<BsonDocument> stages, Consumer<byte[]> visitor) {
        BsonDocument filter = filter(times, match);
        BsonDocument command = stages.isEmpty()
                ? Fields.of("find", COLLECTION, "filter", filter)
                : Fields.of(
                        "aggregate",
                        COLLECTION,
                        "pipeline",
                        Stream.concat(Stream.of(Fields.of("$match", filter)), stages.stream())
                                .toList(),
                        "cursor",
                        Fields.of());
        command.putAll(options);
        cursors.accept(command, visitor);
    }

    public List<BsonDocument> remaining(Range<ClusterTime> times, BsonDocument match, BsonDocument... stages) {
        List<BsonDocument> found = new ArrayList<>();
        remaining(
                times,
                match,
                List.of(stages),
                entry -> found.add(RawDocument.of(entry).decode()));
        return found;
    }

    private Optional<byte[]> first(Range<ClusterTime> times, int direction) {
        List<byte[]> found = new ArrayList<>();
        with("sort", Fields.of("$natural", direction), "limit", 1).remaining(times, Fields.of(), List.of(), found::add);
        return found.stream().findFirst();
    }

    private static BsonDocument filter(Range<ClusterTime> times, BsonDocument match) {
        BsonDocument bounds = new BsonDocument();
        if (times.hasLowerBound()) {
            boolean isOpen = times.lowerBoundType() == BoundType.OPEN || isBetweenSeconds(times.lowerEndpoint());
            bounds.put(isOpen ? "$gt" : "$gte", seekable(times.lowerEndpoint()));
        }
        if (times.hasUpperBound()) {
            boolean isOpen = times.upperBoundType() == BoundType.OPEN && !isBetweenSeconds(times.upperEndpoint());
            bounds.put(isOpen ? "$lt" : "$lte", seekable(times.upperEndpoint()));
        }
        BsonDocument filter = bounds.isEmpty() ? new BsonDocument() : Fields.of("ts", bounds);
        filter.putAll(match);
        return filter;
    }

    /** No entry has such a time. The server cannot seek to it, and would read the whole oplog. */
    private static boolean isBetweenSeconds(ClusterTime time) {
        return time.increment() > Integer.MAX_VALUE;
    }

    private static BsonTimestamp seekable(ClusterTime time) {
        return (isBetweenSeconds(time) ? ClusterTime.of(time.seconds(), Integer.MAX_VALUE) : time).bson();
    }
}
