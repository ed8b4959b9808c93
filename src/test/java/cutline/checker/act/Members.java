package cutline.checker.act;

import com.mongodb.MongoException;
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import cutline.checker.record.History;
import cutline.checker.record.MemberCopy;
import cutline.checker.record.Names;
import cutline.lab.sandbox.Await;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
    private final Map<String, MongoClient> clients = new HashMap<>();

    public Members(Database database, Terminal terminal, History history) {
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

    @Override
    public void close() {
        clients.values().forEach(client -> Thread.startVirtualThread(client::close));
    }

    private boolean tryCompare(String member) {
        try {
            String primary = admin(member, "{hello: 1}").getString("primary");
            if (primary != null && !primary.equals(member)) {
                BsonTimestamp time = admin(primary, "{appendOplogNote: 1, data: {}, writeConcern: {w: 'majority'}}")
                        .get("operationTime", BsonTimestamp.class);
                history.add(new MemberCopy(time, read(primary, time), read(member, time)));
            }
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
        }
        return new MemberCopy.Held(member, census.state(), catalog);
    }

    private static void describe(MongoDatabase owner, Set<String> catalog) {
        for (BsonDocument collection : owner.listCollections(BsonDocument.class).into(new ArrayList<>())) {
            String name = collection.getString("name").getValue();
            // These are working collections, which may go at any moment.
            if (name.startsWith("cutline.staging.") || name.startsWith("tmp")) {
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

    private Document admin(String member, String command) {
        return client(member).getDatabase("admin").runCommand(Document.parse(command));
    }

    private MongoClient client(String member) {
        return clients.computeIfAbsent(member, _ -> MongoClients.create("mongodb://" + member + OPTIONS));
    }
}
