package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoCollection;
import cutline.base.ClusterTime;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import org.bson.BsonDocument;
import org.bson.Document;

/** Damages one database of a sandbox and rewinds it, as an operator would. Commands are Extended JSON templates. */
record Rewinding(Sandbox sandbox, String db) {
    static Sandbox backedUp(Sandbox sandbox) {
        sandbox.init();
        sandbox.cli().json("backup");
        return sandbox;
    }

    /** The database's primary is the first shard. */
    static Rewinding in(Sandbox sandbox, String db) {
        Rewinding made = new Rewinding(sandbox, db);
        if (!sandbox.cluster().routers().isEmpty()) {
            made.admin("{enableSharding: '" + db + "', primaryShard: '" + made.shard(0) + "'}");
        }
        return made;
    }

    /** For a group's only member. A rewind to an earlier time then reads the store, and not its snapshot. */
    static void electAgain(Node member) {
        member.admin(Document.parse("{replSetStepDown: 1, force: true}"));
        Await.until(member + " to be primary again", member::isPrimary);
    }

    Restoring restoring() {
        return new Restoring(sandbox);
    }

    Snapshot remember() {
        return restoring().remember();
    }

    String shard(int index) {
        return sandbox.cluster().shard(index).name();
    }

    /** Fails on a write error too. */
    BsonDocument run(String command) {
        BsonDocument reply = Menagerie.run(restoring().client(), db, command);
        assertThat(reply).doesNotContainKey("writeErrors");
        return reply;
    }

    void admin(String command) {
        Menagerie.run(restoring().client(), "admin", command);
    }

    MongoCollection<BsonDocument> collection(String name) {
        return Menagerie.collection(restoring().client(), db, name);
    }

    void insert(String name, int count, IntFunction<String> document) {
        Menagerie.insert(restoring().client(), db, name, count, document);
    }

    void update(String name, String filter, String change) {
        run("{update: '%s', updates: [{q: %s, u: %s, multi: true}]}".formatted(name, filter, change));
    }

    void delete(String name, String filter) {
        collection(name).deleteMany(BsonDocument.parse(filter));
    }

    /** Applies an oplog entry on the first shard, as a tool that replays an oplog does. */
    void replay(BsonDocument entry) {
        // After DDL a shard refuses applyOps until it has learned the collection's ranges. A routed read waits for
        // that.
        collection(entry.getString("ns").getValue().substring(db.length() + 1)).countDocuments();
        sandbox.cluster().shard(0).primary().admin(new Document("applyOps", List.of(entry)));
    }

    /** By the field {@code k}. */
    void shardByK(String name) {
        admin("{shardCollection: '%s.%s', key: {k: 1}}".formatted(db, name));
    }

    void move(String name, int from, int to, int shard, boolean deleteOrphans) {
        admin("{moveRange: '%s.%s', min: {k: %d}, max: {k: %d}, toShard: '%s', waitForDelete: %b}"
                .formatted(db, name, from, to, shard(shard), deleteOrphans));
    }

    void rename(String from, String to) {
        admin("{renameCollection: '%s.%s', to: '%s.%s'}".formatted(db, from, db, to));
    }

    UUID uuid(String name) {
        return run("{listCollections: 1, filter: {name: '%s'}}".formatted(name))
                .getDocument("cursor")
                .getArray("firstBatch")
                .get(0)
                .asDocument()
                .getDocument("info")
                .getBinary("uuid")
                .asUuid();
    }

    static String[] restore(Snapshot to, String... options) {
        String[] restore = {"restore", "--time", ClusterTime.of(to.time()).toString()};
        return ObjectArrays.concat(restore, options, String.class);
    }

    Cli.Running start(Snapshot to, String... options) {
        return sandbox.cli()
                .start(ObjectArrays.concat(
                        restore(to, "--method", "rewind", "--yes", "--json"), options, String.class));
    }

    /** Returns the remarks, once the judge agrees. */
    String rewindTo(Snapshot to, String... options) {
        Document result = start(to, options).await().succeeded().json();
        restoring().assertHolds(to);
        return result.getString("reason");
    }

    void undo(String remarks) {
        String time = remarks.replaceFirst(".*restore to (\\d+,\\d+).*", "$1");
        sandbox.cli().json("restore", "--time", time, "--method", "rewind", "--yes");
    }
}
