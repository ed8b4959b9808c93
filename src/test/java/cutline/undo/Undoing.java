package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import cutline.base.ClusterTime;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Sandbox;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.RawBsonDocument;

/** Damages one collection of a sandbox and undoes that, as an operator would. Documents are given as Extended JSON. */
record Undoing(Sandbox sandbox, String db, String name) {
    static final String DB = "shop";

    Undoing(Sandbox sandbox, String name) {
        this(sandbox, DB, name);
    }

    /** The database's primary is the first shard, and only the tests move ranges. */
    static Sandbox backedUp(Sandbox sandbox) {
        sandbox.init();
        sandbox.cli().json("backup");
        if (!sandbox.cluster().routers().isEmpty()) {
            sandbox.cluster().admin(new Document("balancerStop", 1));
            sandbox.cluster()
                    .admin(new Document("enableSharding", DB)
                            .append("primaryShard", sandbox.cluster().shard(0).name()));
        }
        return sandbox;
    }

    String namespace() {
        return db + "." + name;
    }

    MongoClient client() {
        return sandbox.cluster().client();
    }

    MongoCollection<RawBsonDocument> collection() {
        return client().getDatabase(db).getCollection(name, RawBsonDocument.class);
    }

    /** {@code command} has {@code %s} for the collection. It fails on a write error too. */
    Undoing run(String command) {
        BsonDocument reply = client().getDatabase(db)
                .runCommand(RawBsonDocument.parse(command.replace("%s", name)), BsonDocument.class);
        assertThat(reply).doesNotContainKey("writeErrors");
        return this;
    }

    /** By {@code k}: 1 is on the second shard, and all else on the first. */
    Undoing sharded() {
        sandbox.cluster().admin(Document.parse("{shardCollection: '%s', key: {k: 1}}".formatted(namespace())));
        move(1, 1);
        return this;
    }

    void move(int k, int shard) {
        move(k, shard, false);
    }

    /** An orphan would refuse a client's write that brings its _id back to that shard. */
    void moveLeavingNoOrphan(int k, int shard) {
        move(k, shard, true);
    }

    private void move(int k, int shard, boolean waitForDelete) {
        sandbox.cluster()
                .admin(Document.parse("{moveRange: '%s', min: {k: %d}, max: {k: %d}, toShard: '%s'}"
                                .formatted(
                                        namespace(),
                                        k,
                                        k + 1,
                                        sandbox.cluster().shard(shard).name()))
                        .append("waitForDelete", waitForDelete));
    }

    void insert(int count, IntFunction<String> document) {
        collection()
                .insertMany(IntStream.range(0, count)
                        .mapToObj(document)
                        .map(RawBsonDocument::parse)
                        .toList());
    }

    void insert(String... documents) {
        insert(documents.length, i -> documents[i]);
    }

    void update(String filter, String change) {
        run("{update: '%s', updates: [{q: " + filter + ", u: " + change + ", multi: true}]}");
    }

    void delete(String filter) {
        collection().deleteMany(BsonDocument.parse(filter));
    }

    /** By id, with every type and the order of fields. */
    List<String> contents() {
        return collection()
                .find()
                .sort(BsonDocument.parse("{_id: 1, k: 1}"))
                .map(BsonDocument::toJson)
                .into(new ArrayList<>());
    }

    void assertHolds(String... documents) {
        assertThat(contents())
                .containsExactlyElementsOf(List.of(documents).stream()
                        .map(json -> RawBsonDocument.parse(json).toJson())
                        .toList());
    }

    /** After every write so far, and before every later one. */
    ClusterTime now() {
        return ClusterTime.of(new Judge(client()).time());
    }

    String[] command(ClusterTime since, ClusterTime until, String... options) {
        sandbox.awaitRestorable(until);
        String[] undo = {"undo", namespace(), "--since", since.toString(), "--until", until.toString()};
        return ObjectArrays.concat(undo, options, String.class);
    }

    Cli.Running start(ClusterTime since, ClusterTime until, String... options) {
        return sandbox.cli()
                .start(ObjectArrays.concat(
                        command(since, until, options), new String[] {"--yes", "--json"}, String.class));
    }

    Document undo(ClusterTime since, ClusterTime until, String... options) {
        return start(since, until, options).await().succeeded().json();
    }

    Document reverse(Document undo) {
        return sandbox.cli().json("undo", namespace(), "--reverse", undo.getString("id"), "--yes");
    }

    List<Document> listed(Document undo, String list) {
        return sandbox.cli().json("conflicts", undo.getString("id")).getList(list, Document.class);
    }
}
