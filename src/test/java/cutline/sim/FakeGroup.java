package cutline.sim;

import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.owner.Lineage;
import cutline.run.Key;
import cutline.run.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.RawBsonDocument;

/** A replica set: a list of writes on its own clock, and a majority point that can lag or stop. */
final class FakeGroup {
    static final int DOCUMENTS = 12;
    static final UUID COLLECTION = new UUID(1, 1);
    private static final int CLOCK_ERROR_SECONDS = 4;

    final Group group;
    private final World world;
    private final long clockError;
    private final List<Version> writes = new ArrayList<>();
    /** Each entry's hash is the number of the timeline that wrote it. */
    private final NavigableMap<ClusterTime, Long> oplog = new TreeMap<>();

    private final long timeline;
    private ClusterTime newest = ClusterTime.MIN;
    private ClusterTime committed = ClusterTime.MIN;
    private ClusterTime oplogStart = ClusterTime.MIN;
    private Duration laggingUntil = Duration.ZERO;
    private Duration downUntil = Duration.ZERO;

    FakeGroup(World world, Group group) {
        this.world = world;
        this.group = group;
        this.clockError = world.random.nextInt(CLOCK_ERROR_SECONDS);
        this.timeline = 0;
    }

    /** On a snapshot of {@code original}'s disks. */
    FakeGroup(World world, FakeGroup original) {
        this.world = world;
        this.group = original.group;
        this.clockError = original.clockError;
        this.timeline = world.random.nextLong();
        this.newest = original.newest;
        this.committed = original.newest;
        writes.addAll(original.writes);
        oplog.putAll(original.oplog);
    }

    static Key key(int document) {
        return Key.of(COLLECTION, SortKey.of(new BsonInt32(document)));
    }

    /** {@code json} is a value of {@link #stateAt}. */
    static byte[] bytesOf(String json) {
        return RawDocument.of(BsonDocument.parse(json)).copy();
    }

    static String jsonOf(byte[] document) {
        return new RawBsonDocument(document).toJson();
    }

    void writeSomething() {
        if (!isDown()) {
            ClusterTime time = tick(ClusterTime.MIN);
            boolean delete = world.random.nextInt(5) == 0;
            int document = world.random.nextInt(DOCUMENTS);
            writes.add(new Version(
                    key(document),
                    time,
                    0,
                    delete ? Version.Kind.DELETE : Version.Kind.REPLACE,
                    delete
                            ? new byte[0]
                            : RawDocument.of(Fields.of("_id", document, "at", time + " on " + timeline))
                                    .copy()));
        }
    }

    /** A no-op, later than {@code gossiped}. */
    ClusterTime tick(ClusterTime gossiped) {
        if (isDown()) {
            throw new MongoException(World.INJECTED);
        }
        committed();
        newest = newest.max(gossiped)
                .max(ClusterTime.of(world.now().getEpochSecond() + clockError, 0))
                .next();
        oplog.put(newest, timeline);
        return newest;
    }

    ClusterTime committed() {
        if (!isDown() && world.scheduler.now().compareTo(laggingUntil) >= 0) {
            committed = newest;
        }
        return committed;
    }

    List<Version> writesBetween(ClusterTime after, ClusterTime through) {
        return writes.stream()
                .filter(write -> write.time().isAfter(after) && !write.time().isAfter(through))
                .sorted()
                .toList();
    }

    /** What a snapshot read would return. */
    NavigableMap<Key, String> stateAt(ClusterTime time) {
        NavigableMap<Key, String> state = new TreeMap<>();
        for (Version write : writesBetween(ClusterTime.MIN, time)) {
            if (write.kind() == Version.Kind.DELETE) {
                state.remove(write.key());
            } else {
                state.put(write.key(), jsonOf(write.body()));
            }
        }
        return state;
    }

    LogPosition positionAt(ClusterTime time) {
        return new LogPosition(time, 1, oplog.get(time), time);
    }

    Lineage lineageOf(LogPosition entry) {
        if (entry.time().isBefore(oplogStart)) {
            return Lineage.DROPPED;
        }
        if (entry.time().isAfter(committed())) {
            return Lineage.NOT_YET;
        }
        return Objects.equals(oplog.get(entry.time()), entry.hash()) ? Lineage.HOLDS : Lineage.LACKS;
    }

    void dropOplog() {
        oplogStart = committed();
    }

    void lagFor(Duration length) {
        committed();
        laggingUntil = world.scheduler.now().plus(length);
    }

    void loseMajorityFor(Duration length) {
        committed();
        downUntil = world.scheduler.now().plus(length);
    }

    boolean isDown() {
        return world.scheduler.now().compareTo(downUntil) < 0;
    }
}
