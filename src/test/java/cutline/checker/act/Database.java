package cutline.checker.act;

import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import cutline.checker.Dice;
import cutline.checker.record.Names;
import cutline.checker.record.Seen;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.bson.Document;

/** The checker's collections, and their first contents. */
public record Database(MongoClient client) {
    private static final Map<String, Integer> KEYS =
            Map.of(Names.PARCELS, 6_000, Names.SCANS, 600, Names.DEPOTS, 60, Names.ACCOUNTS, 120);
    private static final Set<String> INTERNAL = Set.of("admin", "config", "local");
    private static final int FILLER_BYTES = 200;

    /** Refuses a cluster that holds data, which a restore would destroy. */
    public void seed(Dice dice) {
        for (String name : client.listDatabaseNames()) {
            if (!INTERNAL.contains(name)) {
                throw new IllegalArgumentException("The cluster must be empty, but it has the database " + name + ".");
            }
        }
        shard(Names.PARCELS, 1);
        List.of(Names.SCANS, Names.ACCOUNTS, Names.LATE).forEach(namespace -> shard(namespace, "hashed"));
        List<String> shards = shards();
        for (int i = shards.size() - 1; i >= 0; i--) {
            moveParcels(i * keys(Names.PARCELS) / shards.size(), shards.get(i));
        }
        for (String namespace : Names.BUSY) {
            collection(namespace)
                    .insertMany(IntStream.range(0, keys(namespace))
                            .mapToObj(id -> document(id, 0, dice))
                            .toList());
        }
        collection(Names.PARCELS).createIndex(new Document(Seen.WRITE, 1));
    }

    static int keys(String namespace) {
        return Objects.requireNonNull(KEYS.get(namespace));
    }

    static Document document(int id, int write, Dice dice) {
        byte[] filler = new byte[FILLER_BYTES];
        dice.random().nextBytes(filler);
        return new Document("_id", id)
                .append(Seen.WRITE, write)
                .append("filler", HexFormat.of().formatHex(filler));
    }

    MongoCollection<Document> collection(String namespace) {
        MongoNamespace name = new MongoNamespace(namespace);
        return client.getDatabase(name.getDatabaseName()).getCollection(name.getCollectionName());
    }

    void admin(Document command) {
        client.getDatabase("admin").runCommand(command);
    }

    void shard(String namespace, Object kind) {
        admin(new Document("shardCollection", namespace).append("key", new Document("_id", kind)));
    }

    void moveParcels(int from, String shard) {
        admin(new Document("moveRange", Names.PARCELS)
                .append("min", new Document("_id", from))
                .append("toShard", shard));
    }

    List<String> shards() {
        return client
                .getDatabase("admin")
                .runCommand(new Document("listShards", 1))
                .getList("shards", Document.class)
                .stream()
                .map(shard -> shard.getString("_id"))
                .sorted()
                .toList();
    }
}
