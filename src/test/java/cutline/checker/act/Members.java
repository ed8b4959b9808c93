package cutline.checker.act;

import com.mongodb.MongoException;
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.History;
import cutline.checker.record.MemberCopy;
import cutline.checker.record.MemberGlance;
import cutline.checker.record.Names;
import cutline.checker.record.Validation;
import cutline.lab.sandbox.Await;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;

/** Reads each member of each shard directly, since mongos shows only the primaries. No DDL may run meanwhile. */
public final class Members implements AutoCloseable {
    private static final String OPTIONS = "/?directConnection=true&readPreference=secondaryPreferred"
            + "&serverSelectionTimeoutMS=3000&socketTimeoutMS=30000";

    private final Database database;
    private final Terminal terminal;
    private final History history;
    private final boolean testCommands;
    private final Map<String, MongoClient> clients = new ConcurrentHashMap<>();
    private final Loops glances = new Loops();

    /** {@code testCommands} says whether the servers have them, without which {@code dbHash} cannot look back. */
    public Members(Database database, Terminal terminal, History history, boolean testCommands) {
        this.testCommands = testCommands;
        this.database = database;
        this.terminal = terminal;
        this.history = history;
    }

    /** Records what each member holds, beside what its primary holds at the same time. It waits for those that are down. */
    public void compare() {
        for (List<String> group : Await.value("the shards' members", () -> Optional.of(database.members()))) {
            for (String member : group) {
                terminal.until(member + " to be read beside its primary", () -> tryCompare(member), done -> done);
            }
        }
    }

    /** From now on reads each member all the time, so that one which serves wrong data only briefly is seen too. */
    public void keepGlancing(Dice dice) {
        for (List<String> group : database.members()) {
            for (String member : group) {
                Dice own = dice.split();
                List<String> peers =
                        group.stream().filter(other -> !other.equals(member)).toList();
                if (!peers.isEmpty()) {
                    glances.repeat(
                            () -> own.seconds(0, 1), () -> glance(member, own.pick(peers), own.pick(Names.BUSY)));
                }
            }
        }
    }

    @Override
    public void close() {
        glances.close();
        clients.values().forEach(client -> Thread.startVirtualThread(client::close));
    }

    private void glance(String member, String peer, String namespace) {
        Instant asked = Instant.now();
        try {
            BsonDocument own = sum(member, namespace, new Document());
            BsonTimestamp time = own.getTimestamp("atClusterTime");
            BsonDocument peers = sum(peer, namespace, new Document("atClusterTime", time));
            history.add(new MemberGlance(
                    namespace,
                    time,
                    asked,
                    member,
                    own.get("firstBatch").toString(),
                    peer,
                    peers.get("firstBatch").toString()));
        } catch (MongoException _) {
            // A member may always refuse to answer.
        }
    }

    private BsonDocument sum(String member, String namespace, Document when) {
        MongoNamespace name = new MongoNamespace(namespace);
        Document request = Document.parse("""
            {aggregate: '%s', cursor: {}, maxTimeMS: 3000,
             pipeline: [{$group: {_id: null, documents: {$sum: 1}, writes: {$sum: {$toLong: '$write'}}}}]}""".formatted(name.getCollectionName()))
                .append("readConcern", when.append("level", "snapshot"));
        return client(member)
                .getDatabase(name.getDatabaseName())
                .runCommand(request, BsonDocument.class)
                .getDocument("cursor");
    }

    private void validate(String member) {
        for (String namespace : Names.STEADY_COLLECTIONS) {
            MongoNamespace name = new MongoNamespace(namespace);
            MongoDatabase owner = client(member).getDatabase(name.getDatabaseName());
            // An unsharded collection is on one shard only.
            if (owner.listCollections()
                            .filter(new Document("name", name.getCollectionName()))
                            .first()
                    != null) {
                Document reply =
                        owner.runCommand(new Document("validate", name.getCollectionName()).append("full", true));
                history.add(new Validation(
                        member, namespace, reply.getBoolean("valid") ? List.of() : List.of(reply.toJson())));
            }
        }
    }

    private boolean tryCompare(String member) {
        try {
            String primary = admin(member, "{hello: 1}").getString("primary");
            if (primary != null && !primary.equals(member)) {
                BsonTimestamp time = admin(primary, "{appendOplogNote: 1, data: {}, writeConcern: {w: 'majority'}}")
                        .get("operationTime", BsonTimestamp.class);
                history.add(new MemberCopy(time, read(primary, time), read(member, time)));
            }
            validate(member);
            return primary != null;
        } catch (MongoException e) {
            history.note("reading " + member + " failed: " + e.getMessage());
            return false;
        }
    }

    private MemberCopy.Held read(String member, BsonTimestamp time) {
        MongoClient client = client(member);
        Census census = new Census();
        // The snapshot reads come first, as they wait until the member has applied that time.
        Names.STEADY_COLLECTIONS.forEach(name -> census.addSnapshot(client, new MongoNamespace(name), time));
        Set<String> catalog = new TreeSet<>();
        for (String name : List.of(Names.STEADY, Names.CHURN)) {
            describe(client.getDatabase(name), catalog);
            if (testCommands) {
                hash(client.getDatabase(name), time, catalog);
            }
        }
        return new MemberCopy.Held(member, census.state(), catalog);
    }

    private static void describe(MongoDatabase owner, Set<String> catalog) {
        for (BsonDocument collection : owner.listCollections(BsonDocument.class).into(new ArrayList<>())) {
            String name = collection.getString("name").getValue();
            if (isWorking(name)) {
                continue;
            }
            catalog.add(owner.getName() + " " + collection.toJson());
            if (collection.getString("type").getValue().equals("collection")) {
                owner.getCollection(name)
                        .listIndexes()
                        .forEach(index -> catalog.add(owner.getName() + "." + name + " " + new TreeMap<>(index)));
            }
        }
    }

    private static void hash(MongoDatabase owner, BsonTimestamp time, Set<String> catalog) {
        Document request = new Document("dbHash", 1)
                .append("readConcern", new Document("level", "snapshot").append("atClusterTime", time));
        owner.runCommand(request).get("collections", Document.class).forEach((name, hash) -> {
            if (!isWorking(name)) {
                catalog.add(owner.getName() + "." + name + " with the hash " + hash);
            }
        });
    }

    /** Such a collection may go at any moment. */
    private static boolean isWorking(String name) {
        return name.startsWith("cutline.staging.") || name.startsWith("tmp");
    }

    private Document admin(String member, String command) {
        return client(member).getDatabase("admin").runCommand(Document.parse(command));
    }

    private MongoClient client(String member) {
        return clients.computeIfAbsent(member, _ -> MongoClients.create("mongodb://" + member + OPTIONS));
    }
}
