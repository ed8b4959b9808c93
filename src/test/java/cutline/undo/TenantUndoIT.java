package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ObjectArrays;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One tenant deletes its documents everywhere. With {@code -Dcollections=250} it is the benchmark too. */
final class TenantUndoIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int COLLECTIONS = Integer.getInteger("collections", 12);
    private static final Document TENANT = new Document("tenant", 1);

    @Test
    void oneCommandBringsATenantBackAndRemovesNothing() {
        Sandbox sandbox = LAB.sandbox(
                ClusterSpec.sharded(2).members(1).version(System.getProperty("mongodb", ClusterSpec.DEFAULT_VERSION)));
        MongoClient client = sandbox.cluster().client();
        MongoDatabase app = client.getDatabase("app");
        client.getDatabase("admin").runCommand(Document.parse("{shardCollection: 'app.c0', key: {_id: 'hashed'}}"));
        List<MongoCollection<Document>> all = IntStream.range(0, COLLECTIONS)
                .mapToObj(n -> app.getCollection("c" + n))
                .toList();
        all.forEach(each -> each.insertMany(IntStream.range(0, 20)
                .mapToObj(id -> new Document("_id", id).append("tenant", id % 2))
                .toList()));
        app.runCommand(Document.parse("{create: 'idle', capped: true, size: 4096}"));
        app.runCommand(Document.parse("{create: 'readings', timeseries: {timeField: 't'}}"));
        app.runCommand(Document.parse("{create: 'loads', timeseries: {timeField: 't', metaField: 'tenant'}}"));
        client.getDatabase("admin").runCommand(Document.parse("{shardCollection: 'app.loads', key: {tenant: 1}}"));
        MongoCollection<Document> loads = app.getCollection("loads");
        loads.insertMany(
                IntStream.range(0, 30).mapToObj(n -> measurement(n % 3, n)).toList());
        app.createCollection("scratch");
        sandbox.init();
        Cli cli = sandbox.cli();
        String since = cli.json("backup").getString("time");

        all.get(2).updateOne(new Document("_id", 1), Document.parse("{$set: {paid: true}}"));
        app.getCollection("readings").insertOne(new Document("t", Instant.now()));
        app.getCollection("young").insertOne(new Document(TENANT));
        try (ClientSession session = client.startSession()) {
            session.withTransaction(() ->
                    List.of(all.get(0).deleteMany(session, TENANT), all.get(1).deleteMany(session, TENANT)));
        }
        all.forEach(each -> each.deleteMany(TENANT));
        app.getCollection("young").deleteMany(TENANT);
        loads.deleteMany(Filters.and(TENANT, Filters.lt("t", Instant.ofEpochSecond(10))));
        loads.deleteMany(Filters.gte("tenant", 1));
        loads.insertOne(measurement(1, 31));
        all.get(2).insertOne(new Document(TENANT).append("_id", "good invoice"));
        all.get(2).deleteOne(new Document("_id", 0));
        all.get(3).insertOne(new Document(TENANT).append("_id", 1).append("anew", true));
        Snapshot damaged = new Judge(client).now();
        sandbox.awaitRestorable(ClusterTime.of(damaged.time()));
        String[] undo = {"undo", "app.*", "--since", since, "--where", TENANT.toJson(), "--deletes"};

        assertThat(cli.run(ObjectArrays.concat(undo, "--yes")).err()).contains("add --except app.readings,");
        String[] rest = ObjectArrays.concat(undo, "--except=*.*e*");
        Stopwatch watch = Stopwatch.createStarted();
        Document plan = cli.json(ObjectArrays.concat(rest, "--dry-run"));
        System.out.println("figure: the plan for " + COLLECTIONS + " collections took " + watch);
        watch.reset().start();
        Document done = cli.json(ObjectArrays.concat(rest, "--yes"));
        System.out.println("figure: their undo took " + watch);

        assertThat(List.of(plan, done))
                .allSatisfy(counts -> assertThat(counts)
                        .containsAllEntriesOf(Map.of(
                                "reinserted",
                                10 * COLLECTIONS + 1,
                                "removed",
                                0,
                                "conflicts",
                                1,
                                "splitTransactions",
                                0)));
        assertThat(all).allSatisfy(each -> assertThat(each.countDocuments()).isEqualTo(20));
        assertThat(all.get(2).countDocuments(Document.parse("{$or: [{paid: true}, {_id: 'good invoice'}, {_id: 0}]}")))
                .isEqualTo(2);
        assertThat(app.getCollection("young").countDocuments()).isOne();
        assertThat(IntStream.range(0, 3).mapToLong(tenant -> loads.countDocuments(Filters.eq("tenant", tenant))))
                .containsExactly(10L, 11L, 0L);
        assertThat(cli.json("conflicts", done.getString("id")).getList("conflicts", Document.class))
                .extracting(conflict -> conflict.get("collection"))
                .containsExactly("app.c3");
        assertThat(cli.json(ObjectArrays.concat(rest, "--yes"))).containsEntry("undone", 0);

        cli.json("undo", "*", "--reverse", done.getString("id"), "--yes");
        assertThat(new Judge(client).compare(damaged)).isEmpty();

        app.getCollection("scratch").drop();
        app.getCollection("young").drop();
        sandbox.awaitRestorable(ClusterTime.of(new Judge(client).time()));
        String[] again = ObjectArrays.concat(
                rest, new String[] {"--until=" + ClusterTime.of(damaged.time()), "--dry-run"}, String.class);
        assertThat(cli.run(again).err()).contains("add --except app.young,");
        assertThat(cli.json(ObjectArrays.concat(again, "--except=app.young")))
                .containsEntry("reinserted", 10 * COLLECTIONS);
    }

    private static Document measurement(int tenant, int second) {
        return new Document("t", Instant.ofEpochSecond(second)).append("tenant", tenant);
    }
}
