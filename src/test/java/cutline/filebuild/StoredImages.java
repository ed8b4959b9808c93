package cutline.filebuild;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.archive.Membership;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.chain.ChainWriter;
import cutline.filebuild.CollectionRequest.Source;
import cutline.fold.CatalogEntry;
import cutline.run.Key;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonTimestamp;

/** A backup of two shards that hold whatever a test gives them. Sharded collections are cut at {@code {side: 1}}. */
public final class StoredImages {
    public static final ClusterTime TIME = ClusterTime.of(1_790_000_000, 1);
    static final List<String> SHARDS = List.of("left", "right");
    static final BsonDocument SHARD_KEY = Fields.of("side", 1);
    static final List<CollectionRequest.Range> RANGES = List.of(
            new CollectionRequest.Range(Fields.of("side", new BsonMinKey()), Fields.of("side", 1)),
            new CollectionRequest.Range(Fields.of("side", 1), Fields.of("side", new BsonMaxKey())));

    private static final String DB = "shop";
    private static final String CONFIG = Group.CONFIG_SHARD;
    private static final BsonDocument ID = BsonDocument.parse("{v: 2, key: {_id: 1}, name: '_id_'}");

    private final Map<String, List<Version>> versions = new LinkedHashMap<>();
    private final List<BsonDocument> sharded = new ArrayList<>();
    private ClusterTime copiedFrom = TIME;
    private final List<BsonDocument> chunks = new ArrayList<>();

    /** With the index on {@code _id} first. */
    static List<BsonDocument> indexes(String... specs) {
        return Stream.concat(Stream.of(ID), Stream.of(specs).map(BsonDocument::parse))
                .toList();
    }

    static CollectionRequest request(String name, List<String> shards, List<BsonDocument> indexes) {
        return new CollectionRequest(
                DB + "." + name, new Source(DB, name, shards), List.of(), new BsonDocument(), indexes, null, null);
    }

    public StoredImages unsharded(String name, List<BsonDocument> documents) {
        add(SHARDS.getFirst(), DB, name, documents);
        return this;
    }

    /** Documents of 1 KB that do not compress, with their numbers as ids. */
    public static List<BsonDocument> noise(int count) {
        Random random = new Random(count);
        return IntStream.range(0, count)
                .mapToObj(id -> {
                    byte[] pad = new byte[1000];
                    random.nextBytes(pad);
                    return Fields.of("_id", id, "pad", new BsonBinary(pad));
                })
                .toList();
    }

    /** Those from place {@code from} up to {@code to} were deleted during a copy that had {@link #begunEarlier}. */
    public StoredImages unshardedThenDeleted(String name, List<BsonDocument> documents, int from, int to) {
        add(SHARDS.getFirst(), DB, name, documents);
        List<Version> held = versions.get(SHARDS.getFirst());
        int first = held.size() - documents.size();
        for (int place = first + from; place < first + to; place++) {
            Version image = held.get(place);
            held.set(place, new Version(image.key(), copiedFrom, 0, image.kind(), image.body()));
            held.add(new Version(image.key(), TIME, 0, Version.Kind.DELETE, new byte[0]));
        }
        return this;
    }

    /** In that order of insertion. */
    StoredImages capped(String name, List<BsonDocument> documents) {
        add(SHARDS.getFirst(), DB, name, documents);
        List<Version> held = versions.get(SHARDS.getFirst());
        AtomicInteger place = new AtomicInteger(copiedFrom.equals(TIME) ? documents.size() : 0);
        held.subList(held.size() - documents.size(), held.size())
                .replaceAll(
                        image -> new Version(image.key(), TIME, place.incrementAndGet(), image.kind(), image.body()));
        return this;
    }

    StoredImages sharded(String name, List<BsonDocument> left, List<BsonDocument> right) {
        UUID uuid = add(SHARDS.getFirst(), DB, name, left);
        add(SHARDS.getLast(), DB, name, right);
        sharded.add(Fields.of("_id", DB + "." + name, "uuid", uuid, "key", SHARD_KEY));
        for (int shard = 0; shard < SHARDS.size(); shard++) {
            CollectionRequest.Range range = RANGES.get(shard);
            chunks.add(Fields.of(
                    "_id",
                    name + shard,
                    "uuid",
                    uuid,
                    "lastmod",
                    new BsonTimestamp(1, shard),
                    "min",
                    range.min(),
                    "max",
                    range.max(),
                    "shard",
                    SHARDS.get(shard)));
        }
        return this;
    }

    public void writeTo(ObjectStore store) {
        add(
                CONFIG,
                CONFIG,
                "shards",
                SHARDS.stream().map(shard -> Fields.of("_id", shard)).toList());
        add(CONFIG, CONFIG, "databases", List.of(Fields.of("_id", DB, "primary", SHARDS.getFirst())));
        add(CONFIG, CONFIG, "collections", sharded);
        add(CONFIG, CONFIG, "chunks", chunks);
        add(SHARDS.getLast(), "admin", "system.version", List.of());
        Archive archive = new Archive(store);
        List<Base> bases = new ArrayList<>();
        versions.forEach((shard, held) -> bases.add(write(archive, shard, held)));
        archive.begin("first");
        archive.decide(new Outcome("first", TIME, null, TIME.instant(), true, 0, 0, 0, bases));
    }

    /** As another copy of the same data, which began earlier and numbers a capped collection otherwise. Call it first. */
    public StoredImages begunEarlier() {
        copiedFrom = TIME.previous();
        return this;
    }

    static Group groupOf(String shard) {
        return new Group(shard, shard, shard, shard.equals(CONFIG) ? Group.Role.CONFIG : Group.Role.SHARD);
    }

    static UUID uuidOf(String namespace) {
        return UUID.nameUUIDFromBytes(namespace.getBytes(StandardCharsets.UTF_8));
    }

    private Base write(Archive archive, String shard, List<Version> held) {
        Group group = groupOf(shard);
        archive.ledger().register(group);
        List<RunRef> runs = new ArrayList<>();
        RunWriter.cut(held.stream().sorted().iterator(), 1 << 20).forEachRemaining(run -> {
            runs.add(run.storedAs().apply(shard + "/run" + runs.size()));
            archive.store().putIfAbsent(runs.getLast().object(), run.bytes());
        });
        archive.store().putIfAbsent(shard + "/manifest", Manifest.encode(runs));
        List<Membership> members = group.leads()
                ? SHARDS.stream()
                        .map(name -> new Membership(name, copiedFrom, ClusterTime.MAX))
                        .toList()
                : List.of();
        ChainWriter<LogState, RunRef> log = archive.log(shard).takeOver(1, "log");
        log.commit(
                log.state().with(new Epoch(1, copiedFrom, TIME.next(), members, null), null, 0), List.of(), List.of());
        return new Base(
                shard, 1, copiedFrom, TIME, shard + "/manifest", RunRef.rawBytes(runs), RunRef.storedBytes(runs));
    }

    private UUID add(String shard, String db, String name, List<BsonDocument> documents) {
        UUID uuid = uuidOf(db + "." + name);
        CatalogEntry entry = new CatalogEntry(db, name, uuid, new BsonDocument(), List.of(ID));
        List<Version> held = versions.computeIfAbsent(shard, _ -> new ArrayList<>());
        held.add(new Version(entry.key(), TIME, 0, Version.Kind.IMAGE, entry.toBytes()));
        for (BsonDocument document : documents) {
            Key key = Key.of(uuid, SortKey.of(document.get("_id")));
            held.add(new Version(
                    key, TIME, 0, Version.Kind.IMAGE, RawDocument.of(document).copy()));
        }
        return uuid;
    }
}
