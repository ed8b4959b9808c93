package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.ObjectArrays;
import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.control.Control;
import cutline.control.Holder;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.store.StoreAddress;
import cutline.store.server.FaultyStoreProxy;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;
import org.bson.Document;
import org.jspecify.annotations.Nullable;

/** A seeded cluster under writes, at Cutline's default settings, whose store can be made to misbehave. */
final class Drill implements AutoCloseable {
    static final String CONFIG = "config";
    static final String SHARD = "shard0";
    static final String OTHER_SHARD = "shard1";
    static final Tollmere DATA = Tollmere.of(3, 24_000);

    /** With {@link #DATA}, a shard's copy takes about twelve seconds. */
    static final String SLOW_RATE = "1MB";

    private static final int WRITES_PER_SECOND = 100;

    final Sandbox sandbox;
    final LocalCluster cluster;
    final FaultyStoreProxy store;
    final Judge judge;
    private final Tollmere data;

    /** Lease rows are read directly, because {@code status} takes too long to start for timing a takeover. */
    private final Cluster tables;

    private Traffic traffic;
    private int restores;

    private Drill(
            Lab lab, ClusterSpec spec, Tollmere data, @Nullable StoreAddress other, Function<Node, AgentSpec> agents)
            throws IOException {
        this.sandbox = lab.sandboxWithoutAgents(spec.testCommands().snapshotHistory(Duration.ofMinutes(15)));
        sandbox.startAgents(agents);
        this.cluster = sandbox.cluster();
        this.store = lab.closing(new FaultyStoreProxy(sandbox.store().endpoint()));
        this.tables = lab.closing(Cluster.connect(new ConnectionString(cluster.uri())));
        this.judge = new Judge(client());
        this.data = data;
        Seeder.seed(client(), data);
        StoreAddress address =
                other != null ? other : StoreAddress.parse(sandbox.store().url(), store.endpoint());
        String endpoint = Strings.nullToEmpty(address.endpoint());
        cli().run("init", "--store", address.toString(), "--endpoint", endpoint, "--schedule", "off")
                .succeeded();
        resumeWrites();
    }

    static Drill start(Lab lab) throws IOException {
        return start(lab, ClusterSpec.sharded(2), DATA);
    }

    static Drill start(Lab lab, ClusterSpec spec, Tollmere data) throws IOException {
        return lab.closing(new Drill(lab, spec, data, null, AgentSpec::beside));
    }

    /** {@link #store} then leads to a second store, which is empty. */
    static Drill startOn(Lab lab, StoreAddress other, Function<Node, AgentSpec> agents) throws IOException {
        return lab.closing(new Drill(lab, ClusterSpec.sharded(2), DATA, other, agents));
    }

    static void sleepUntil(Instant end) {
        new SystemClock().sleep(Duration.between(Instant.now(), end));
    }

    /** Puts a measurement in the test's output. */
    static void report(String what, Object value) {
        System.out.println("figure: " + what + ": " + value);
    }

    Cli cli() {
        return sandbox.cli();
    }

    MongoClient client() {
        return cluster.client();
    }

    String startBackup(String... options) {
        return cli().json(ObjectArrays.concat(new String[] {"backup", "--no-wait"}, options, String.class))
                .getString("id");
    }

    String startSlowBackup() {
        return startBackup("--full", "--max-rate", SLOW_RATE);
    }

    Document await(String operation) {
        return cli().run("wait", operation, "--json").json();
    }

    boolean hasEnded(String operation) {
        return read(control -> control.operations().result(operation)).isPresent();
    }

    Optional<Lease> lease(String job, String group) {
        return read(control -> control.leases().of(job)).stream()
                .map(Row::value)
                .filter(lease -> lease.group().name().equals(group))
                .findAny();
    }

    /** It waits out an election: on a busy machine, a holder that a test strikes may be beside the config primary. */
    private <T> T read(Function<Control, T> query) {
        return Await.value("the control tables", () -> Optional.of(query.apply(tables.control())));
    }

    Holder holder(String job, String group) {
        return holderAfter(job, group, 0);
    }

    Holder holderAfter(String job, String group, long token) {
        return Await.value(
                "a holder of " + job + " in " + group + " after token " + token,
                () -> lease(job, group).map(Lease::active).filter(holder -> holder.token() > token));
    }

    /** Waits for the takeover that a fault at {@code since} should cause, and reports how long it took. */
    Holder successor(String job, String group, Holder lost, Instant since) {
        Holder next = holderAfter(job, group, lost.token());
        report("takeover ms", Duration.between(since, Instant.now()).toMillis());
        return next;
    }

    void awaitHalfCopied(String backup, String group) {
        Await.until(
                "half of the copy of " + group,
                () -> lease(backup, group)
                        .map(Lease::progress)
                        .filter(progress ->
                                progress.bytesTotal() > 0 && 3 * progress.bytesDone() >= progress.bytesTotal())
                        .isPresent());
    }

    Node member(Holder holder) {
        return cluster.member(holder.host());
    }

    Child agent(Holder holder) {
        return sandbox.agent(member(holder));
    }

    void kill(Node member) {
        sandbox.agent(member).kill();
        member.kill();
    }

    void revive(Node member) {
        member.start();
        sandbox.agent(member).start();
    }

    static void stopReplication(Node member) {
        member.admin(new Document("configureFailPoint", "stopReplProducer").append("mode", "alwaysOn"));
    }

    static void startReplication(Node member) {
        member.admin(new Document("configureFailPoint", "stopReplProducer").append("mode", "off"));
    }

    /** Waits for the backup, and shows that it restores to exactly its time. */
    Document requireExact(String backup) {
        Document outcome = await(backup);
        assertThat(outcome.getString("state")).as(outcome.toJson()).isEqualTo("done");
        requireRestores(judge.at(Sandbox.time(outcome, "time").bson()), "--backup", backup);
        return outcome;
    }

    /** Shows that the log leads to {@code expected} exactly. */
    void requireExact(Snapshot expected) {
        sandbox.awaitRestorable(ClusterTime.of(expected.time()));
        requireRestores(expected, "--time", ClusterTime.of(expected.time()).toString());
    }

    @Override
    public void close() {
        traffic.close();
    }

    private void requireRestores(Snapshot expected, String option, String value) {
        traffic.close();
        client().getDatabase(Tollmere.DATABASE).getCollection(Tollmere.SCANS).insertOne(new Document("shipment", 0));
        assertThat(judge.compare(expected)).as("differences before the restore").isNotEmpty();
        cli().json("restore", "--yes", "--method", "load", option, value);
        assertThat(judge.compare(expected)).isEmpty();
        resumeWrites();
    }

    void resumeWrites() {
        traffic = Traffic.start(client(), data, TrafficSpec.atRate(restores++, WRITES_PER_SECOND));
    }
}
