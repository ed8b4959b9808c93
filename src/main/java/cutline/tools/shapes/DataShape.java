package cutline.tools.shapes;

import com.google.common.base.Ascii;
import java.util.function.ObjIntConsumer;

/** Each says how much it writes for a size, what it writes before a full backup, and what after it. */
@SuppressWarnings("ImmutableEnumChecker") // The writers keep no state.
public enum DataShape {
    /** Its cost is the fixed part of every other's. */
    EMPTY(Unit.BYTES, Integer.MAX_VALUE, StillData::plain),
    PLAIN(Unit.BYTES, 500, StillData::plain),
    UUIDS(Unit.BYTES, 400, StillData::hashedUuids),
    LARGE(Unit.BYTES, 5_000_000, StillData::large),
    GRIDFS(Unit.BYTES, 5_000_000, StillData::gridFs),
    WIDE(Unit.BYTES, 20_000, StillData::wide),
    PATHS(Unit.BYTES, 1_000, StillData::pathsForIds),
    CAPPED(Unit.BYTES, 1_000, StillData::capped),
    CLUSTERED(Unit.BYTES, 1_000, StillData::clustered),
    SLIVERS(Unit.BYTES, 200, StillData::slivers),
    NESTED(Unit.BYTES, 2_000, StillData::nested),
    DEPARTMENTS(Unit.BYTES, 2_000_000, ManyTables::departments),
    TTL(Unit.BYTES, 400, StillData::halfExpired),

    FIFTEEN(Unit.BYTES, 2_000, IndexedData::fifteenIndexes),
    MIXED(Unit.BYTES, 2_000, IndexedData::oneMixedArray),
    GROWN(Unit.BYTES, 400_000, IndexedData::longArrays),
    OUTLIER(Unit.BYTES, 1_000, IndexedData::oneLargeArray),
    WILDCARD(Unit.BYTES, 3_000, IndexedData::wildcard),
    ATTRIBUTES(Unit.BYTES, 2_000, IndexedData::ownFields),
    PROSE(Unit.BYTES, 4_000, IndexedData::prose),
    TOKENS(Unit.BYTES, 4_000, IndexedData::trackingNumbers),
    LANGUAGES(Unit.BYTES, 4_000, IndexedData::otherLanguages),
    POINTS(Unit.BYTES, 1_000, IndexedData::points),
    LINES(Unit.BYTES, 4_000, IndexedData::lines),
    COLLATED(Unit.BYTES, 2_000, IndexedData::collated),
    PARTIAL(Unit.BYTES, 1_000, IndexedData::partial),
    DECIMALS(Unit.BYTES, 2_000, IndexedData::decimals),

    QUEUE(Unit.BYTES, 1_000, ChangingData::oneOrder, ChangingData::passJobs),
    EXPIRING(Unit.BYTES, 1_000, StillData::plain, ChangingData::deleteOldest),
    REWRITTEN(Unit.BYTES, 4_000, StillData::plain, ChangingData::rewriteByOut),

    /** The plain twin of the other shapes of updates. */
    UPDATES(Unit.UPDATES, 1_000, ChangingData::smallCounters, ChangingData::incrementEach),
    PUSHES(Unit.UPDATES, 2_000, ChangingData::emptyArrays, ChangingData::pushScans),
    COUNTER(Unit.UPDATES, 2_000, ChangingData::oneOrder, ChangingData::incrementOne),
    COUNTERS(Unit.UPDATES, 2_000, ChangingData::manyCounters, ChangingData::incrementAny),
    SERIES(Unit.UPDATES, 2_000, ChangingData::firstReadings, ChangingData::laterReadings),

    TENANTS(Unit.TABLES, 500_000, ManyTables::tenants),
    DATABASES(Unit.TABLES, 1_000_000, ManyTables::databases),
    ZONES(Unit.TABLES, 250_000, ManyTables::zones),
    SHARDED(Unit.TABLES, 1_000_000, ManyTables::sharded),
    RANGES(Unit.TABLES, 10_000, ManyTables::ranges);

    /** What a shape's cost grows with. */
    public enum Unit {
        BYTES,
        UPDATES,
        /** Collections or ranges. */
        TABLES
    }

    private final Unit unit;
    private final int sizeOfOne;
    private final ObjIntConsumer<Shop> before;
    private final ObjIntConsumer<Shop> after;

    DataShape(Unit unit, int sizeOfOne, ObjIntConsumer<Shop> before) {
        this(unit, sizeOfOne, before, (_, _) -> {});
    }

    /** @param sizeOfOne how much of the size one document, update or collection stands for. What a server is slow to write gets less */
    DataShape(Unit unit, int sizeOfOne, ObjIntConsumer<Shop> before, ObjIntConsumer<Shop> after) {
        this.unit = unit;
        this.sizeOfOne = sizeOfOne;
        this.before = before;
        this.after = after;
    }

    public Unit unit() {
        return unit;
    }

    public int count(long size) {
        return Math.toIntExact(Math.ceilDiv(size, sizeOfOne));
    }

    /** What a shape wrote in all, if it left little of that. A restore must read it. */
    public long bytesOfTheDead(long size) {
        return this == QUEUE || this == EXPIRING ? size : 0;
    }

    public int shards() {
        return this == SHARDED || this == RANGES || this == ZONES ? 2 : 1;
    }

    public void writeBeforeBackup(Shop shop, long size) {
        before.accept(shop, count(size));
    }

    public void writeAfterBackup(Shop shop, long size) {
        after.accept(shop, count(size));
    }

    @Override
    public String toString() {
        return Ascii.toLowerCase(name());
    }
}
