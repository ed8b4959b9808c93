package cutline.inspect;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.archive.Membership;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.compaction.Compactor;
import cutline.fold.CatalogEntry;
import cutline.run.Key;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonString;
import org.bson.BsonTimestamp;

/**
 * Stores a week of {@code a.parcels} with no database: an image, then slices that the real compactor
 * merges. Each 1 KB document is updated about twice. The last half minute is left as two-second slices.
 */
public record SyntheticWeek(Archive archive, int documents, String shardKey, int shards) {
    public static final long START = 1_800_000_000;
    static final int SECONDS = 7 * 24 * 3_600 - 60;

    private static final int DOCUMENTS_IN_A_CHUNK = 1_000;
    private static final long RUN_BYTES = 16 << 20;
    private static final long PIECE_BYTES = 256 << 20;
    public static final ClusterTime FIRST = ClusterTime.of(START, 0);
    public static final CatalogEntry PARCELS = entry("a", "parcels");
    private static final Group CONFIG = new Group("config", "config", "config", Group.Role.CONFIG);

    /** Stores one group's log. {@code shard} is -1 for the config group. */
    public interface LogWriter {
        void write(Group group, int shard, List<Membership> members);
    }

    public void store() {
        store(this::log);
    }

    /** The same image, with a second of empty log. */
    public void storeWithoutWrites() {
        store((group, _, members) -> {
            ChainWriter<LogState, RunRef> log = archive.log(group.id()).takeOver(1, "log");
            Epoch epoch = new Epoch(1, FIRST, ClusterTime.of(START + 1, 0), group.leads() ? members : List.of(), null);
            log.commit(log.state().with(epoch, null, 0), List.of(), List.of());
        });
    }

    /** The same image, with another log. */
    public void store(LogWriter logs) {
        List<Group> shards = IntStream.range(0, this.shards)
                .mapToObj(n -> new Group("s" + n, "s" + n, "s" + n, Group.Role.SHARD))
                .toList();
        List<Group> groups = Stream.concat(Stream.of(CONFIG), shards.stream()).toList();
        groups.forEach(archive.ledger()::register);
        List<Base> bases = Parallel.map(
                groups.size(),
                groups,
                group -> base(group, group.leads() ? routing() : parcels(shards.indexOf(group))));
        archive.begin("first");
        archive.decide(new Outcome("first", FIRST, null, FIRST.instant(), true, 0, 0, 0, bases));
        List<Membership> members = shards.stream()
                .map(shard -> new Membership(shard.shard(), FIRST, ClusterTime.MAX))
                .toList();
        Parallel.forEach(groups.size(), groups, group -> logs.write(group, shards.indexOf(group), members));
    }

    private void log(Group group, int shard, List<Membership> members) {
        ChainWriter<LogState, RunRef> log = archive.log(group.id()).takeOver(1, "log");
        Compactor compactor = new Compactor(archive, group, 1, PIECE_BYTES);
        Random random = new Random(shard);
        for (int second = 0; second < SECONDS; ) {
            int left = SECONDS - second;
            int length = left > 7_200 ? 3_600 : left > 600 ? 300 : left > 30 ? 30 : 2;
            long writes = group.leads() ? 0 : Math.ceilDiv(2L * documents * length, (long) shards * SECONDS);
            List<Version> versions = new ArrayList<>();
            for (int n = 0; n < writes; n++) {
                versions.add(update(random, shard, ClusterTime.of(START + second + n * (long) length / writes, n + 1)));
            }
            second += length;
            List<RunRef> runs = versions.isEmpty()
                    ? List.of()
                    : List.of(log.put(RunWriter.write(versions.stream().sorted().toList())));
            Epoch epoch =
                    new Epoch(1, FIRST, ClusterTime.of(START + second, 0), group.leads() ? members : List.of(), null);
            log.commit(
                    log.state().with(epoch, null, RunRef.storedBytes(runs)),
                    runs,
                    runs.stream().map(RunRef::object).toList());
            while (length > 2 && compactor.mergeLog()) {
                // Until nothing is due.
            }
        }
    }

    private Version update(Random random, int shard, ClusterTime time) {
        int id;
        do {
            id = random.nextInt(documents);
        } while (shardOf(id) != shard);
        byte[] diff = bytes(new BsonDocument("u", new BsonDocument("scan", text(random, 40))));
        return new Version(Key.of(PARCELS.uuid(), SortKey.of(new BsonInt32(id))), time, 0, Kind.DIFF, diff);
    }

    private Base base(Group group, Iterator<Version> sorted) {
        ChainWriter<LogState, RunRef> image = new Chain<>(
                        archive.store(), Archive.imageFolder("first", group.id()), LogState.EMPTY, RunRef.class)
                .takeOver(1, "image");
        List<RunRef> runs = new ArrayList<>();
        RunWriter.cut(sorted, RUN_BYTES).forEachRemaining(run -> {
            runs.add(image.put(run));
            image.commit(LogState.EMPTY, List.of(), List.of(runs.getLast().object()));
        });
        String manifest = image.put(Manifest.encode(runs));
        image.commit(LogState.EMPTY, List.of(), List.of(manifest));
        return new Base(group.id(), 1, FIRST, FIRST, manifest, RunRef.rawBytes(runs), RunRef.storedBytes(runs));
    }

    private Iterator<Version> parcels(int shard) {
        Random random = new Random(shard);
        return Stream.concat(
                        Stream.of(image(PARCELS)),
                        IntStream.range(0, documents)
                                .filter(id -> shardOf(id) == shard)
                                .mapToObj(id -> image(
                                        PARCELS,
                                        new BsonDocument("_id", new BsonInt32(id))
                                                .append("depot", new BsonInt32(id))
                                                .append("scan", text(random, 40))
                                                .append("rest", text(random, 460)))))
                .iterator();
    }

    private Iterator<Version> routing() {
        CatalogEntry databases = entry("config", "databases");
        CatalogEntry collections = entry("config", "collections");
        CatalogEntry chunks = entry("config", "chunks");
        BsonBinary uuid = new BsonBinary(PARCELS.uuid());
        List<Version> versions = new ArrayList<>(List.of(
                image(databases),
                image(collections),
                image(chunks),
                image(databases, BsonDocument.parse("{_id: 'a', primary: 's0'}")),
                image(
                        collections,
                        BsonDocument.parse("{_id: 'a.parcels', key: {" + shardKey + ": 1}}")
                                .append("uuid", uuid))));
        for (int min = 0; min < documents; min += DOCUMENTS_IN_A_CHUNK) {
            int max = min + DOCUMENTS_IN_A_CHUNK;
            versions.add(image(
                    chunks,
                    new BsonDocument("_id", new BsonInt32(min))
                            .append("uuid", uuid)
                            .append("lastmod", new BsonTimestamp(1, 0))
                            .append("min", new BsonDocument(shardKey, min == 0 ? new BsonMinKey() : new BsonInt32(min)))
                            .append(
                                    "max",
                                    new BsonDocument(
                                            shardKey, max >= documents ? new BsonMaxKey() : new BsonInt32(max)))
                            .append("shard", new BsonString("s" + shardOf(min)))));
        }
        return versions.stream().sorted().iterator();
    }

    private int shardOf(int id) {
        return id / DOCUMENTS_IN_A_CHUNK % shards;
    }

    private static CatalogEntry entry(String db, String name) {
        return new CatalogEntry(db, name, new UUID(name.hashCode(), 1), new BsonDocument(), List.of());
    }

    private static Version image(CatalogEntry entry) {
        return new Version(entry.key(), FIRST, 0, Kind.IMAGE, entry.toBytes());
    }

    private static Version image(CatalogEntry in, BsonDocument document) {
        byte[] bytes = bytes(document);
        return new Version(Key.of(in.uuid(), SortKey.ofId(bytes)), FIRST, 0, Kind.IMAGE, bytes);
    }

    private static BsonString text(Random random, int randomBytes) {
        byte[] bytes = new byte[randomBytes];
        random.nextBytes(bytes);
        return new BsonString(HexFormat.of().formatHex(bytes));
    }

    private static byte[] bytes(BsonDocument document) {
        return RawDocument.of(document).copy();
    }
}
