package cutline.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import cutline.base.ClusterTime;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.oplog.Namespaces;
import cutline.standby.protocol.ShardReport;
import cutline.standby.protocol.StandbyPhase;
import cutline.standby.protocol.StandbyState;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Predicate;
import org.bson.BsonTimestamp;
import org.bson.Document;

/** Runs a standby as an operator would. */
public record StandingBy(Sandbox sandbox) {
    public MongoClient client() {
        return sandbox.cluster().client();
    }

    public Cli.Result attempt(LocalStore source) {
        return sandbox.cli().run("standby", "--from", source.url(), "--endpoint", source.endpoint(), "--yes", "--json");
    }

    public void follow(LocalStore source) {
        attempt(source).succeeded();
    }

    /** It reads the control tables itself, as each command would start a JVM. */
    public StandbyStatus await(String what, Predicate<StandbyStatus> condition) {
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            Standbys standbys = new Standbys(cluster);
            try {
                return Await.value(what, () -> Optional.of(standbys.status()).filter(condition));
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError(what + " did not come about: " + standbys.status(), e);
            }
        }
    }

    public StandbyStatus awaitReady(BsonTimestamp time) {
        return await(
                "a ready standby",
                status -> status.isReady() && !status.time().orElseThrow().isBefore(ClusterTime.of(time)));
    }

    /** Until {@code shard} has done its work in {@code phase}. */
    public void awaitDone(ReplicaSet shard, StandbyPhase phase) {
        StandbyState state =
                await(phase.label(), status -> status.state().phase() == phase).state();
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            Await.until(shard.name() + " is done", () -> {
                ShardReport report = ShardReport.among(
                                cluster.control().leases().of(state.operation()))
                        .get(shard.name());
                return report.turn() == state.turn() && report.done();
            });
        }
    }

    public void awaitHolder(ReplicaSet shard) {
        String operation = await("a standby", _ -> true).state().operation();
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            Await.until(
                    "a holder on " + shard.name(),
                    () -> ShardReport.among(cluster.control().leases().of(operation))
                            .containsKey(shard.name()));
        }
    }

    public Cli.Running startPromotion(BsonTimestamp time, String... options) {
        String[] promote = {
            "promote", "--yes", "--json", "--time", ClusterTime.of(time).toString()
        };
        return sandbox.cli().start(ObjectArrays.concat(promote, options, String.class));
    }

    public void promote(Snapshot to, String... options) {
        Cli.Result result = startPromotion(to.time(), options).await().succeeded();
        System.out.println("promoted in " + result.elapsed().toMillis() + " ms");
        assertThat(Sandbox.time(result.json(), "time")).isEqualTo(ClusterTime.of(to.time()));
    }

    /** The judge sees hidden names too, on a database's primary. */
    public void assertHolds(Snapshot expected) {
        assertThat(new Judge(client()).compare(expected)).isEmpty();
        assertThat(client().getDatabase("config")
                        .getCollection("user_writes_critical_sections")
                        .countDocuments())
                .isZero();
        if (!sandbox.cluster().routers().isEmpty()) {
            Document cursor = sandbox.cluster()
                    .admin(new Document("checkMetadataConsistency", 1))
                    .get("cursor", Document.class);
            assertThat(cursor.getList("firstBatch", Document.class)).isEmpty();
        }
    }

    /** So that it can be a standby again. */
    public void empty() {
        client().listDatabaseNames().into(new ArrayList<>()).stream()
                .filter(Namespaces::isUserDatabase)
                .forEach(db -> client().getDatabase(db).drop());
    }

    public String events() {
        return client().getDatabase("admin")
                .getCollection("cutline.events")
                .find()
                .into(new ArrayList<>())
                .toString();
    }
}
