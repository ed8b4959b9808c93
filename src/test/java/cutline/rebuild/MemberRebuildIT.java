package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ReadPreference;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.cli.ExitStatus;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.nio.file.Files;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.bson.conversions.Bson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One member loses its disk, and is filled from the store while its shard takes writes, transactions and migrations. */
class MemberRebuildIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final boolean HAS_CONFIG_SHARD = !Disaster.VERSION.startsWith("7.");
    private static final String OTHER = HAS_CONFIG_SHARD ? "config" : "shard0";

    @Test
    void itJoinsWithNoInitialSyncAndHoldsWhatItsPrimaryHolds() {
        Disaster site =
                Disaster.in(LAB, HAS_CONFIG_SHARD ? ClusterSpec.sharded(1).configShard() : ClusterSpec.sharded(2));
        ReplicaSet shard = site.lost();
        List.of("shop.legs", "shop.moving").forEach(site::spread);
        move(site, "shop.legs", 1, OTHER);
        move(site, "shop.legs", 700, shard.name());
        MongoDatabase depot = site.cluster().client().getDatabase("depot");
        depot.runCommand(Document.parse("{create: 'seen', changeStreamPreAndPostImages: {enabled: true}}"));
        depot.runCommand(Document.parse("{create: 'capped', capped: true, size: 100000, max: 20}"));
        depot.runCommand(Document.parse("{create: 'series', timeseries: {timeField: 'at'}}"));
        site.collection("depot.seen").insertOne(new Document("_id", 1));
        site.cluster().config().primary().admin(new Document("refreshLogicalSessionCacheNow", 1));
        site.sandbox().cli().json("backup");
        // No log has this, and a member without it would miss measurements.
        depot.runCommand(Document.parse("{collMod: 'series', timeseriesBucketsMayHaveMixedSchemaData: true}"));

        Node member = shard.secondaries().getFirst();
        Cli.Result healthy = site.cli().run("rebuild", "--member", member.address(), "--yes");
        assertThat(healthy.status()).isEqualTo(ExitStatus.REFUSED);
        assertThat(healthy.err()).contains("rs.remove()");

        AtomicBoolean writing = new AtomicBoolean(true);
        CompletableFuture<Void> clients =
                CompletableFuture.runAsync(() -> write(site, writing), Thread::startVirtualThread);
        site.sandbox().agent(member).kill();
        member.wipe();
        int logged = member.process().log().length();
        shard.remove(member);
        site.startEmpty(member);
        String id = site.cli()
                .json("rebuild", "--member", member.address(), "--yes", "--no-wait")
                .getString("id");
        Await.until("a build", () -> Files.exists(member.dataFolder().resolve("cutline.seed/files")));
        site.startAgent(member);
        site.cli().json("wait", id);
        writing.set(false);
        clients.join();

        assertThat(member.process().log().lastIndexOf("Starting initial sync attempt"))
                .isLessThan(logged);
        shard.awaitReplication();
        BsonTimestamp first = member.client()
                .getDatabase("local")
                .getCollection("oplog.rs", BsonDocument.class)
                .find()
                .first()
                .getTimestamp("ts");
        for (String db : List.of("admin", "config", "shop", "depot")) {
            Await.until(
                    db + " to be equal",
                    () -> contents(member, db, first).equals(contents(shard.primary(), db, first)));
        }
        assertThat(member.client()
                        .getDatabase("shop")
                        .runCommand(Document.parse("{validate: 'legs'}"), ReadPreference.nearest()))
                .containsEntry("valid", true);

        shard.stepUp(member);
        site.requireConsistentMetadata();
        site.sandbox().cli().run("verify").succeeded();
    }

    private static void write(Disaster site, AtomicBoolean writing) {
        for (int n = 0; writing.get(); n++) {
            site.collection("depot.seen").findOneAndUpdate(Filters.eq(1), Updates.inc("n", 1));
            site.collection("depot.capped").insertOne(new Document("n", n));
            site.collection("depot.series").insertOne(new Document("at", Instant.now()));
            try (ClientSession session = site.cluster().client().startSession()) {
                session.withTransaction(() ->
                        site.collection("shop.legs").updateMany(session, Filters.in("k", 1, 700), Updates.inc("n", 1)));
            }
            if (n % 50 == 0) {
                move(site, "shop.moving", 1, n % 100 == 0 ? OTHER : site.lost().name());
            }
        }
    }

    private static void move(Disaster site, String namespace, int k, String shard) {
        site.admin("{moveChunk: '%s', find: {k: %d}, to: '%s', _waitForDelete: true}", namespace, k, shard);
    }

    /** Every table's definition and documents, byte for byte. A member keeps no pre-image from before its oplog's {@code first} entry. */
    private static Map<String, Set<RawBsonDocument>> contents(Node member, String name, BsonTimestamp first) {
        MongoDatabase db = member.client().getDatabase(name).withReadPreference(ReadPreference.nearest());
        Map<String, Set<RawBsonDocument>> tables = new TreeMap<>();
        for (BsonDocument listed : db.listCollections(BsonDocument.class).filter(Filters.eq("type", "collection"))) {
            String table = listed.getString("name").getValue();
            Bson kept = table.equals("system.preimages") ? Filters.gte("_id.ts", first) : Filters.empty();
            tables.put(
                    listed.toJson(),
                    db.getCollection(table, RawBsonDocument.class).find(kept).into(new HashSet<>()));
        }
        return tables;
    }
}
