package cutline.past;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.mongodb.MongoCommandException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.bson.RandomUpdates;
import cutline.bson.RandomValues;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.bson.BsonArray;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The decoded and folded oplog of one replica set equals the server's snapshots, byte for byte. */
@ParameterizedClass
@ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
class LoggedChangesIT {
    private static final JsonWriterSettings EXACT =
            JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();
    private static final int LARGEST_SHOWN = 4_000;
    private static LocalCluster server;

    @Parameter
    String version;

    private final RandomValues values = new RandomValues(new Random(2));
    private final SoftAssertions softly = new SoftAssertions();
    private MongoClient client;
    private MongoDatabase db;
    private Recording recording;

    @BeforeParameterizedClassInvocation
    static void start(String version, @TempDir Path folder) {
        server = LocalCluster.start(
                ClusterSpec.replicaSet().members(1).cacheMb(1024).version(version), folder);
    }

    @AfterParameterizedClassInvocation
    static void stop() {
        server.close();
    }

    @BeforeEach
    void record() {
        client = server.client();
        db = client.getDatabase("a");
        db.drop();
        recording = new Recording(client);
    }

    @AfterEach
    void report() {
        softly.assertAll();
    }

    @Test
    void everyFormOfUpdate() {
        RandomUpdates updates = new RandomUpdates(values);
        int modified = 0;
        for (int round = 0; round < 150; round++) {
            BsonArray statements = new BsonArray();
            for (int n = 0; n < 100; n++) {
                BsonValue id = new BsonInt32(n);
                BsonValue update = round % 15 == 0 ? updates.document(id) : updates.update(id);
                statements.add(BsonDocument.parse("{upsert: true}")
                        .append("q", new BsonDocument("_id", id))
                        .append("u", update));
            }
            BsonDocument command =
                    BsonDocument.parse("{update: 'parcels', ordered: false}").append("updates", statements);
            modified += db.runCommand(command).getInteger("nModified");
            compareAt(recording.catchUp().getLast());
        }
        assertThat(modified).isGreaterThan(5_000);
    }

    @Test
    void batchesAndTransactions() {
        MongoCollection<Document> parcels = db.getCollection("parcels");
        parcels.insertMany(
                IntStream.range(0, 1_200).mapToObj(n -> new Document("_id", n)).toList());
        parcels.deleteMany(Filters.gte("_id", 1_100));
        parcels.findOneAndUpdate(Filters.eq(1), Updates.set("seen", true));
        parcels.replaceOne(Filters.eq(2), new Document("_id", 2.0).append("diff", 1));
        try (ClientSession session = client.startSession()) {
            session.withTransaction(() -> {
                db.createCollection(session, "made");
                db.getCollection("made").createIndex(session, new Document("n", 1));
                db.getCollection("made").insertOne(session, new Document("_id", 1));
                parcels.deleteOne(session, Filters.eq(3));
                parcels.insertOne(session, new Document("_id", 3L));
                return parcels.updateOne(session, Filters.eq(3), Updates.inc("n", 1));
            });
            session.startTransaction();
            parcels.deleteMany(session, new Document());
            session.abortTransaction();
        }
        List<ClusterTime> times = recording.catchUp();
        times.reversed().stream().limit(30).forEach(this::compareAt);
    }

    @Test
    void aTransactionLargerThanTheDecodersHeapShare() {
        MongoCollection<Document> scans = db.getCollection("scans");
        int largest = 16 * 1024 * 1024 - 25;
        try (ClientSession session = client.startSession()) {
            session.withTransaction(() -> {
                for (int n = 0; n < 5; n++) {
                    scans.insertOne(
                            session, new Document("_id", n).append("data", new byte[n == 0 ? largest : 9_000_000]));
                }
                return scans.updateOne(session, Filters.eq(4), Updates.set("last", true));
            });
        }
        ClusterTime committed = recording.catchUp().getLast();
        compareAt(committed.previous());
        compareAt(committed);
    }

    @Test
    void timeSeriesBuckets() {
        run("{create: 'heat', timeseries: {timeField: 't', metaField: 'truck'}, expireAfterSeconds: 1700000000}");
        for (int n = 0; n < 400; n++) {
            Document measurement = new Document(
                            "t", new BsonDateTime(1_700_000_000_000L + n * 1_000L - (n % 50 == 49 ? 9_000 : 0)))
                    .append("truck", n % 2)
                    .append(
                            values.oneOf(List.of("celsius", "celsius", "door")),
                            values.random().nextInt(40) / 4.0);
            db.getCollection("heat").insertOne(measurement);
        }
        db.getCollection("heat").deleteMany(Filters.eq("truck", 1));
        run("{createIndexes: 'heat', indexes: [{key: {celsius: 1}, name: 'c'}]}");
        run("{collMod: 'heat', timeseries: {granularity: 'minutes'}}");
        run("{collMod: 'heat', expireAfterSeconds: 'off'}");
        run("{collMod: 'heat', timeseries: {bucketMaxSpanSeconds: 90000, bucketRoundingSeconds: 90000}}");
        run("{collMod: 'heat', expireAfterSeconds: 1710000000}");
        run("{collMod: 'heat', index: {name: 'c', hidden: true}}");
        run(
                "{aggregate: 'heat', pipeline: [{$limit: 3}, {$out: {db: 'a', coll: 'copy', timeseries: {timeField: 't'}}}], cursor: {}}");
        run("{drop: 'heat'}");
    }

    @Test
    void everyKindOfDdl() {
        """
        {create: 'p', collation: {locale: 'fr', strength: 2}, storageEngine: {wiredTiger: {configString: 'block_compressor=zstd'}}}
        {createIndexes: 'p', indexes: [{key: {a: 1, b: -1}, name: 'ab', hidden: true, sparse: true}]}
        {insert: 'p', documents: [{_id: 'É', a: 1, u: 1}, {_id: 'b', a: 2, u: 2}]}
        {update: 'p', updates: [{q: {_id: 'é'}, u: {$set: {z: 1}}}]}
        {delete: 'p', deletes: [{q: {_id: 'B'}, limit: 1}]}
        {createIndexes: 'p', indexes: [{key: {u: 1}, name: 'u'}, {key: {t: 1}, name: 't', expireAfterSeconds: 9, sparse: true}]}
        {createIndexes: 'p', indexes: [{key: {g: '2dsphere'}, name: 'g'}, {key: {'$**': 1}, name: 'w', wildcardProjection: {a: 1}}]}
        {createIndexes: 'p', indexes: [{key: {x: 'text'}, name: 'x', collation: {locale: 'simple'}}, {key: {_id: 'hashed'}, name: 'h'}]}
        {collMod: 'p', index: {keyPattern: {a: 1, b: -1}, hidden: false}}
        {collMod: 'p', index: {name: 't', hidden: true, expireAfterSeconds: 20.0}}
        {collMod: 'p', index: {name: 't', expireAfterSeconds: 20}}
        {collMod: 'p', index: {name: 'u', expireAfterSeconds: 7}}
        {collMod: 'p', index: {name: 'u', prepareUnique: true}}
        {collMod: 'p', index: {name: 'u', unique: true}}
        {collMod: 'p', index: {name: 'u', forceNonUnique: true}}
        {collMod: 'p', validationLevel: 'moderate'}
        {collMod: 'p', validator: {a: {$gt: 5}}}
        {collMod: 'p', validator: {}, validationAction: 'warn'}
        {collMod: 'p', changeStreamPreAndPostImages: {enabled: true}}
        {collMod: 'p', changeStreamPreAndPostImages: {enabled: false}}
        {collMod: 'p'}
        {dropIndexes: 'p', index: 'g'}
        {create: 'v', viewOn: 'p', pipeline: [{$match: {a: 1}}]}
        {collMod: 'v', viewOn: 'p', pipeline: []}
        {create: 'q', validator: {a: 1}, changeStreamPreAndPostImages: {enabled: true}}
        {renameCollection: 'a.p', to: 'a.q', dropTarget: true}
        {aggregate: 'q', pipeline: [{$out: 'out'}], cursor: {}}
        {aggregate: 'q', pipeline: [{$out: 'out'}], cursor: {}}
        {renameCollection: 'a.out', to: 'b.out'}
        {renameCollection: 'b.out', to: 'a.back'}
        {dropIndexes: 'q', index: '*'}
        {create: 'k', clusteredIndex: {key: {_id: 1}, unique: true, name: 'by id'}, expireAfterSeconds: 99}
        {insert: 'k', documents: [{_id: 1}, {_id: 'a'}, {_id: {a: 1.5}}]}
        {collMod: 'k', expireAfterSeconds: 5}
        {convertToCapped: 'back', size: 5000}
        {collMod: 'back', cappedSize: 7001, cappedMax: 10}
        {collMod: 'back', cappedMax: 0}
        {collMod: 'back', cappedSize: 9000000000}
        {createRole: 'clerk', privileges: [], roles: ['read']}
        {createUser: 'clerk', pwd: 'a test password', roles: ['clerk']}
        {dropRole: 'clerk'}
        {drop: 'v'}
        {dropDatabase: 1}
        """.lines().forEach(this::run);
    }

    @Test
    void aCappedCollectionKeepsItsOrder() {
        run("{create: 'ring', capped: true, size: 100000, max: 20}");
        MongoCollection<RawBsonDocument> ring = db.getCollection("ring", RawBsonDocument.class);
        ring.insertMany(IntStream.range(0, 50)
                .mapToObj(n -> RawBsonDocument.parse("{_id: " + n * 37 % 50 + "}"))
                .toList());
        recording.catchUp();
        checkOrder("ring");
        db.getCollection("plain", RawBsonDocument.class).insertMany(ring.find().into(new ArrayList<>()));
        run("{convertToCapped: 'plain', size: 100000}");
        checkOrder("plain");
        run("{renameCollection: 'a.ring', to: 'b.ring'}");
        run("{renameCollection: 'b.ring', to: 'a.ring'}");
        checkOrder("ring");
    }

    @Test
    void aChangeOfFeatureCompatibilityVersion() {
        run("{create: 'heat', timeseries: {timeField: 't'}}");
        run("{insert: 'heat', documents: [{t: {$date: '2024-01-01T00:00:00Z'}}]}");
        run("{insert: 'p', documents: [{_id: 1}]}");
        String current = version.substring(0, 3);
        for (String target : List.of(current.equals("8.3") ? "8.0" : (current.charAt(0) - '1') + ".0", current)) {
            run("{setFeatureCompatibilityVersion: '" + target + "', confirm: true}");
        }
    }

    private void checkOrder(String name) {
        GroupAt group = recording.at(recording.times().getLast());
        CatalogEntry entry = group.catalog().stream()
                .filter(each -> each.name().equals(name))
                .findAny()
                .orElseThrow();
        softly.assertThat(group.documents(KeyRange.of(entry.uuid())).toList().stream()
                        .sorted(Comparator.comparing(Folded::position))
                        .map(document -> RawDocument.of(document.bytes()).decode())
                        .toList())
                .as(name)
                .hasSize(20)
                .isEqualTo(db.getCollection(name, BsonDocument.class).find().into(new ArrayList<>()));
    }

    /** Runs a command, and compares at each time that it logged a change. */
    private void run(String command) {
        boolean onAdmin = command.startsWith("{renameCollection") || command.startsWith("{setFeature");
        (onAdmin ? client.getDatabase("admin") : db).runCommand(BsonDocument.parse(command));
        for (ClusterTime time : recording.catchUp()) {
            try {
                compareAt(time);
            } catch (MongoCommandException e) { // 8.3 lists no catalog from before system.views came or went.
                assertThat(e.getErrorCodeName()).isEqualTo("SnapshotUnavailable");
            }
        }
        compareAt(recording.times().getLast());
    }

    private void compareAt(ClusterTime time) {
        GroupAt group = recording.at(time);
        List<String> folded = group.documents(KeyRange.ALL)
                .filter(document -> group.collection(document.key().collection())
                        .filter(CatalogEntry::isCapped)
                        .isEmpty())
                .map(document -> show(document.key(), document.bytes()))
                .toList();
        List<String> read = Recording.image(client, time).stream()
                .map(image -> show(image.key(), image.body()))
                .toList();
        if (!folded.equals(read)) {
            softly.fail(
                    "at %s the fold alone has%n%s%nand the server alone has%n%s",
                    time, without(folded, read), without(read, folded));
        }
    }

    private static List<String> without(List<String> all, List<String> others) {
        return all.stream().filter(item -> !others.contains(item)).limit(3).toList();
    }

    private static String show(Key key, byte[] stored) {
        byte[] bytes = key.collection().equals(Key.CATALOG) ? withSortedSpecs(stored) : stored;
        String text = bytes.length > LARGEST_SHOWN ? key.toString() : new RawBsonDocument(bytes).toJson(EXACT);
        return Hashing.farmHashFingerprint64().hashBytes(bytes) + " " + text;
    }

    /** For indexes that it makes itself, the server logs a spec's fields in another order than it stores them. */
    private static byte[] withSortedSpecs(byte[] bytes) {
        CatalogEntry entry = CatalogEntry.fromBytes(bytes);
        for (BsonDocument spec : entry.indexes()) {
            Map<String, BsonValue> fields = new TreeMap<>(spec);
            spec.clear();
            spec.putAll(fields);
        }
        return entry.toBytes();
    }
}
