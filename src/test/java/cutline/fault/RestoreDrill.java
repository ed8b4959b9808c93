package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.mongo.Cluster;
import cutline.restore.protocol.State;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.bson.Document;

/** A {@link Drill} that is backed up, and then wrecked and restored again and again. Its clients never stop trying. */
final class RestoreDrill {
    static final String LOAD = "load";
    static final String REWIND = "rewind";
    static final String NOTES = "notes";
    static final String SURPLUS_VIEW = "surplusView";

    private static final Tollmere DATA = Tollmere.of(3, 12_000);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);

    final Drill drill;

    /** Straight to the config group, so that a restore can be followed while the router is down. */
    private final Cluster tables;

    private Snapshot good;
    private int changes;

    RestoreDrill(Lab lab) throws IOException {
        this.drill = Drill.start(lab, ClusterSpec.sharded(2).electionTimeout(ELECTION_TIMEOUT), DATA);
        this.tables = lab.closing(
                Cluster.connect(new ConnectionString(drill.cluster.config().uri())));
        database().getCollection(NOTES).insertOne(new Document());
        drill.cli().json("backup");
    }

    /** Notes the time to go back to, and then gives either route something to rewrite, load, rename and drop. */
    void wreck() {
        database().getCollection(SURPLUS_VIEW).drop();
        database().getCollection("surplus").drop();
        good = drill.judge.now();
        changeShipments();
        database().getCollection(Tollmere.SCANS).drop();
        database().getCollection(NOTES).insertOne(new Document("change", changes));
        database().getCollection("surplus").insertOne(new Document());
        database().createView(SURPLUS_VIEW, Tollmere.SHIPMENTS, List.of());
        drill.sandbox.awaitRestorable(ClusterTime.of(good.time()));
    }

    String start(String method) {
        String time = ClusterTime.of(good.time()).toString();
        return drill.cli()
                .json("restore", "--yes", "--no-wait", "--method", method, "--time", time)
                .getString("id");
    }

    Optional<State> state(String restore) {
        return State.rows(tables.control())
                .value(Rows.ONLY)
                .filter(state -> state.operation().equals(restore));
    }

    Result awaitEnd(String restore) {
        return Await.value(
                "the end of " + restore, () -> tables.control().operations().result(restore));
    }

    /** Clients write again as soon as they may, so the judge looks at the moment for which success is claimed. */
    void requireExact(String restore) {
        Result result = awaitEnd(restore);
        assertThat(result.done()).as(result.reason()).isTrue();
        ClusterTime claimed =
                Await.value("the verdict", () -> state(restore)).verdict().cleanAt();
        Snapshot restored = Await.value("the judge", () -> Optional.of(drill.judge.at(claimed.bson())));
        assertThat(good.differencesTo(restored)).isEmpty();
        awaitWritable();
    }

    /** Stops the clients, and makes changes that a late restore would undo. The result is what must stay. */
    Snapshot moveOn() {
        drill.close();
        changeShipments();
        database().getCollection(Tollmere.SCANS).insertOne(new Document("shipment", changes));
        database().getCollection(Tollmere.DEPOTS).createIndex(Indexes.ascending("field" + changes));
        database().getCollection("surplus").insertOne(new Document());
        return drill.judge.now();
    }

    void awaitWritable() {
        Await.until("a write to be accepted", () -> write());
    }

    boolean write() {
        return database()
                .getCollection(Tollmere.SCANS)
                .insertOne(new Document("shipment", 0))
                .wasAcknowledged();
    }

    MongoDatabase database() {
        return drill.client().getDatabase(Tollmere.DATABASE);
    }

    Node router() {
        return drill.cluster.routers().getFirst();
    }

    /** The shard that holds the views and unsharded collections. */
    ReplicaSet home() {
        return drill.cluster.group(drill.client()
                .getDatabase("config")
                .getCollection("databases")
                .find(Filters.eq(Tollmere.DATABASE))
                .first()
                .getString("primary"));
    }

    private void changeShipments() {
        database().getCollection(Tollmere.SHIPMENTS).updateMany(Filters.empty(), Updates.set("change", ++changes));
    }
}
