package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ReadPreference;
import com.mongodb.client.MongoClient;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.oplog.Namespaces;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bson.Document;

/** Asks each member itself. After a restore by files they share no bytes, so a read through a router proves only one. */
record EveryMember(LocalCluster cluster) {
    /** Nothing may be writing. */
    void assertEqualAndValid() {
        for (ReplicaSet group : cluster.groups()) {
            awaitServing(group);
            group.primary()
                    .admin(new Document("appendOplogNote", 1)
                            .append("data", new Document())
                            .append(
                                    "writeConcern",
                                    new Document("w", group.members().size())));
            Map<String, Object> hashes = hashes(group.primary());
            for (Node member : group.members()) {
                assertThat(hashes(member)).as("dbHash on %s", member).isEqualTo(hashes);
                databases(member).forEach(db -> assertValid(member, db));
            }
        }
        if (!cluster.routers().isEmpty()) {
            assertThat(Menagerie.run(cluster.client(), "admin", "{checkMetadataConsistency: 1}")
                            .getDocument("cursor")
                            .getArray("firstBatch"))
                    .isEmpty();
        }
    }

    /** A late member is a secondary for a moment at each start, before its agent takes it out of service. */
    static void awaitServing(ReplicaSet group) {
        Await.until(
                "every member of " + group.name() + " to serve",
                () -> group.members().stream()
                        .allMatch(node -> (node.isPrimary() || node.isSecondary())
                                && !Files.exists(FilesDrill.side(node).resolve("withdrawn"))));
        group.primary();
    }

    /** No tripwire, side folder or row of an ended restore. */
    void awaitNothingLeft() {
        for (Node member : cluster.members()) {
            Await.until(
                    member + " to be tidy",
                    () -> !Files.exists(member.dataFolder().resolve("cutline.side"))
                            && collections(member, "admin").stream().noneMatch(name -> name.contains("tripwire")));
        }
        Await.until(
                "the restore's rows to go",
                () -> cluster.config()
                                .primary()
                                .client()
                                .getDatabase("admin")
                                .getCollection("cutline.state")
                                .countDocuments(Document.parse("{_id: {$regex: '^restore/files/'}}"))
                        == 0);
    }

    /** Which processes the members are, to tell whether they have restarted. */
    List<Long> processIds(ReplicaSet group) {
        return group.members().stream()
                .map(member -> member.admin(new Document("serverStatus", 1)).getLong("pid"))
                .toList();
    }

    /** The count is read first, as validating would mend it. */
    private static void assertValid(Node member, String db) {
        for (String collection : collections(member, db)) {
            Object recorded =
                    run(member, db, new Document("collStats", collection)).get("count");
            Document result = run(member, db, new Document("validate", collection).append("full", true));
            assertThat(result.getBoolean("valid"))
                    .as("%s on %s", result.toJson(), member)
                    .isTrue();
            if (!collection.startsWith(Namespaces.BUCKETS_PREFIX)) {
                assertThat(recorded)
                        .as("the count of %s.%s on %s", db, collection, member)
                        .isEqualTo(result.get("nrecords"));
            }
        }
    }

    private static Map<String, Object> hashes(Node member) {
        Map<String, Object> hashes = new TreeMap<>();
        databases(member)
                .forEach(db -> hashes.put(
                        db, run(member, db, new Document("dbHash", 1)).get("collections")));
        return hashes;
    }

    private static List<String> databases(Node member) {
        return run(member, "admin", Document.parse("{listDatabases: 1, nameOnly: true}"))
                .getList("databases", Document.class)
                .stream()
                .map(database -> database.getString("name"))
                .filter(Namespaces::isUserDatabase)
                .toList();
    }

    private static List<String> collections(Node member, String db) {
        MongoClient client = member.client();
        return client.getDatabase(db)
                .listCollections()
                .filter(new Document("type", "collection"))
                .map(listed -> listed.getString("name"))
                .into(new ArrayList<>());
    }

    private static Document run(Node member, String db, Document command) {
        return member.client().getDatabase(db).runCommand(command, ReadPreference.primaryPreferred());
    }
}
