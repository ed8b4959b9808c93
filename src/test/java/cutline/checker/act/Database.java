package cutline.checker.act;

import com.google.common.base.Splitter;
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Collation;
import com.mongodb.client.model.CollationStrength;
import com.mongodb.client.model.CreateCollectionOptions;
import com.mongodb.client.model.IndexOptions;
import cutline.checker.Dice;
import cutline.checker.record.Key;
import cutline.checker.record.Names;
import cutline.checker.record.Seen;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;

/** The checker's collections, and their first contents. */
public record Database(MongoClient client, int megabytes) {
    static final String DEPOT = "depot";
    static final int DEPOT_COUNT = 100;
    static final String BADGE = "badge";

    private static final Map<String, Integer> KEYS = Map.of(
            Names.PARCELS,
            6_000,
            Names.SCANS,
            600,
            Names.DEPOTS,
            60,
            Names.ACCOUNTS,
            120,
            Names.ROUTES,
            200,
            Names.LABELS,
            240);
    private static final Map<String, String> RANGE_KEYS =
            Map.of(Names.PARCELS, "_id", Names.ROUTES, DEPOT, Names.LABELS, Seen.NUMBER);
    private static final Map<String, String> INDEXES = Map.of(Names.PARCELS, """
            {key: {write: 1}, name: 'write'}, {key: {trail: 1}, name: 'multikey'},
            {key: {depot: 1, write: -1}, name: 'compound'},
            {key: {paid: 1}, name: 'partial', partialFilterExpression: {paid: {$gt: 500}}}""", Names.SCANS, """
            {key: {expires: 1}, name: 'ttl', expireAfterSeconds: 3600}, {key: {depot: 'hashed'}, name: 'hashed'},
            {key: {'stops.at': 1, edits: -1}, name: 'nested', hidden: true}""");
    private static final Collation IGNORING_CASE = Collation.builder()
            .locale("en")
            .collationStrength(CollationStrength.SECONDARY)
            .build();
    private static final Set<String> INTERNAL = Set.of("admin", "config", "local");
    private static final int FILLER_BYTES = 400;
    private static final int PHOTO_BYTES = 20_000;
    private static final int MEGABYTE = 1_000_000;
    private static final int MEGABYTES_BESIDE_PHOTOS = 3;

    /** Refuses a cluster that holds data, which a restore would destroy. */
    public void seed(Dice dice) {
        for (String name : client.listDatabaseNames()) {
            if (!INTERNAL.contains(name)) {
                throw new IllegalArgumentException("The cluster must be empty, but it has the database " + name + ".");
            }
        }
        shard(Names.PARCELS, 1);
        List.of(Names.SCANS, Names.ACCOUNTS, Names.PHOTOS, Names.LATE).forEach(namespace -> shard(namespace, "hashed"));
        admin(new Document("shardCollection", Names.ROUTES).append("key", new Document(DEPOT, 1)));
        client.getDatabase(Names.STEADY)
                .createCollection(
                        new MongoNamespace(Names.LABELS).getCollectionName(),
                        new CreateCollectionOptions().collation(IGNORING_CASE));
        admin(new Document("shardCollection", Names.LABELS)
                .append("key", new Document(Seen.NUMBER, 1))
                .append("collation", new Document("locale", "simple")));
        // As sh.disableBalancing does. A rewind need not try in place what the balancer may move.
        collection("config.collections")
                .updateOne(new Document("_id", Names.LABELS), Document.parse("{$set: {noBalance: true}}"));
        List<String> shards = shards();
        for (int i = shards.size() - 1; i >= 0; i--) {
            for (String namespace : RANGE_KEYS.keySet()) {
                moveRange(namespace, i, shards.size(), shards.get(i));
            }
        }
        for (String namespace : Names.BUSY) {
            collection(namespace)
                    .insertMany(IntStream.range(0, keys(namespace))
                            .mapToObj(id -> document(new Key(namespace, id), 0, dice))
                            .toList());
        }
        INDEXES.forEach((namespace, indexes) -> command(namespace, "createIndexes", "indexes: [" + indexes + "]"));
        collection(Names.DEPOTS)
                .createIndex(
                        new Document(BADGE, 1), new IndexOptions().unique(true).sparse(true));
    }

    /** It does nothing the second time. */
    void addEveryKindOfIndex() {
        String indexes = """
                indexes: [{key: {about: 'text'}, name: 'text'}, {key: {place: '2dsphere', depot: 1}, name: 'globe'},
                  {key: {place: '2d'}, name: 'flat'}, {key: {'$**': 1}, name: 'wildcard'},
                  {key: {about: 1}, name: 'collated', collation: {locale: 'fr', strength: 1}}]""";
        Await.until(
                "the indexes to be built",
                Terminal.PATIENCE,
                () -> command(Names.SCANS, "createIndexes", indexes).containsKey("ok"));
    }

    /** No document has the field, so only the catalog shows it. */
    void changeExpiry(Dice dice) {
        String index = "index: {name: 'ttl', expireAfterSeconds: " + (1 + dice.below(MEGABYTE)) + "}";
        Await.until(
                "a TTL to change", () -> command(Names.SCANS, "collMod", index).containsKey("ok"));
    }

    private Document command(String namespace, String verb, String fields) {
        MongoNamespace name = new MongoNamespace(namespace);
        return client.getDatabase(name.getDatabaseName())
                .runCommand(Document.parse("{%s: '%s', %s}".formatted(verb, name.getCollectionName(), fields)));
    }

    /** A shard's share of the data. */
    public long bytesEach() {
        return (long) megabytes * MEGABYTE / shards().size();
    }

    int keys(String namespace) {
        int photos = (megabytes - MEGABYTES_BESIDE_PHOTOS) * MEGABYTE / PHOTO_BYTES;
        return KEYS.getOrDefault(namespace, Math.max(Writer.HOT_KEYS, photos));
    }

    static Document document(Key key, int write, Dice dice) {
        byte[] filler = new byte[(key.namespace().equals(Names.PHOTOS) ? PHOTO_BYTES : FILLER_BYTES) / 2];
        dice.random().nextBytes(filler);
        return new Document("_id", Ids.of(key))
                .append(Seen.NUMBER, key.id())
                .append(DEPOT, dice.below(DEPOT_COUNT))
                .append(Seen.WRITE, write)
                .append("about", "Parcels of write " + write + " running late")
                .append("place", List.of(key.id() % 1_000 / 7.0, write % 500 / 7.0))
                .append("filler", HexFormat.of().formatHex(filler));
    }

    /** MongoDB 7.0 has no snapshot reads of capped collections. */
    boolean showsCappedCollections() {
        return !client.getDatabase("admin")
                .runCommand(new Document("buildInfo", 1))
                .getString("version")
                .startsWith("7.");
    }

    MongoCollection<Document> collection(String namespace) {
        MongoNamespace name = new MongoNamespace(namespace);
        return client.getDatabase(name.getDatabaseName()).getCollection(name.getCollectionName());
    }

    void drop(String namespace) {
        Await.until(namespace + " to be dropped", Terminal.PATIENCE, () -> {
            collection(namespace).drop();
            return true;
        });
    }

    void admin(Document command) {
        client.getDatabase("admin").runCommand(command);
    }

    void shard(String namespace, Object kind) {
        admin(new Document("shardCollection", namespace).append("key", new Document("_id", kind)));
    }

    /** Moves the range that begins {@code part} in {@code parts} of the way through the shard key's values. */
    void moveRange(String namespace, int part, int parts, String shard) {
        int values = namespace.equals(Names.ROUTES) ? DEPOT_COUNT : keys(namespace);
        admin(new Document("moveRange", namespace)
                .append("min", new Document(RANGE_KEYS.get(namespace), part * values / parts))
                .append("toShard", shard));
    }

    List<String> shards() {
        return listShards("_id").sorted().toList();
    }

    /** Each shard's members, as {@code HOST:PORT}. */
    List<List<String>> members() {
        return listShards("host")
                .map(hosts -> Splitter.on(',').splitToList(hosts.substring(hosts.indexOf('/') + 1)))
                .toList();
    }

    private Stream<String> listShards(String field) {
        return client
                .getDatabase("admin")
                .runCommand(new Document("listShards", 1))
                .getList("shards", Document.class)
                .stream()
                .map(shard -> shard.getString(field));
    }

    /** The path of the one that the cluster runs. */
    String mongodProgram() {
        String version = Await.value(
                "the version",
                () -> Optional.of(client().getDatabase("admin")
                        .runCommand(new Document("buildInfo", 1))
                        .getString("version")));
        return Checkout.mongoProgram(version, "mongod").toString();
    }
}
