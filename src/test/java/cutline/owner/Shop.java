package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.server.LocalStore;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.Document;

/** A small application on a sandbox, and the commands that its operator gives. */
record Shop(Sandbox sandbox) {
    static final String DATABASE = "shop";

    /** With some orders and a first backup. */
    static Shop open(Sandbox sandbox, String... initOptions) {
        Shop shop = new Shop(sandbox);
        sandbox.init(initOptions);
        shop.order("first");
        shop.backUp();
        return shop;
    }

    static void order(MongoClient client, String note) {
        List<Document> orders = IntStream.range(0, 20)
                .mapToObj(_ -> new Document("_id", UUID.randomUUID().toString()).append("note", note))
                .toList();
        orders(client).insertMany(orders);
    }

    static MongoCollection<Document> orders(MongoClient client) {
        return client.getDatabase(DATABASE).getCollection("orders").withWriteConcern(WriteConcern.MAJORITY);
    }

    Cli cli() {
        return sandbox.cli();
    }

    Archive archive() {
        return new Archive(LocalStore.connect(sandbox.store().endpoint(), cutline.lab.sandbox.LocalStore.PREFIX));
    }

    Node leader() {
        return sandbox.cluster().config().members().getFirst();
    }

    Judge judge() {
        return new Judge(sandbox.cluster().client());
    }

    /** It waits out a restart. */
    void order(String note) {
        Await.until("orders to be taken", () -> {
            order(sandbox.cluster().client(), note);
            return true;
        });
    }

    /** It waits for a backup that the agents have started themselves. Returns the outcome of its own. */
    Document backUp(String... options) {
        return Await.value(
                "a backup",
                () -> Optional.of(cli().run(
                                        ObjectArrays.concat(new String[] {"backup", "--json"}, options, String.class)))
                        .filter(result -> !result.toString().contains("is running; wait for it"))
                        .map(result -> result.succeeded().json()));
    }

    /** The cluster has lost the end of its stored log. It must stop, say so, and go on when it is told to. */
    void takeOverWhenAsked() {
        Await.until(
                "status to ask for a take-over", () -> cli().run("status").out().contains("init --take-over"));
        assertRefused(cli().run("backup"), "has writes that this cluster lacks");
        cli().run("init", "--take-over").succeeded();
    }

    /** The cluster as it is now, once that can be restored. */
    Snapshot remember() {
        Snapshot now = judge().now();
        sandbox.awaitRestorable(ClusterTime.of(now.time()));
        return now;
    }

    Cli.Result restore(Snapshot to, String... options) {
        String[] restore = {
            "restore", "--yes", "--time", ClusterTime.of(to.time()).toString()
        };
        return Await.value(
                "the lock",
                () -> Optional.of(cli().run(ObjectArrays.concat(restore, options, String.class)))
                        .filter(result -> !result.toString().contains("is running; wait for it")));
    }

    void assertRestores(Snapshot expected, String... options) {
        order("after");
        restore(expected, options).succeeded();
        assertThat(judge().compare(expected)).isEmpty();
    }

    /** A backup that is taken now must hold all that the cluster does. */
    void assertBacksUpExactly() {
        Snapshot atBackup = judge().at(Sandbox.time(backUp(), "time").bson());
        assertRestores(atBackup, "--method", "load");
    }

    List<Document> spans() {
        return cli().json("list").getList("restorable", Document.class);
    }

    static void assertRefused(Cli.Result result, String... words) {
        assertThat(result.status()).as(result.toString()).isEqualTo(3);
        assertThat(result.toString()).contains(words);
    }
}
