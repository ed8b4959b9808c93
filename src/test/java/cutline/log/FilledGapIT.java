package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoNamespace;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Collation;
import com.mongodb.client.model.CollationStrength;
import com.mongodb.client.model.CreateCollectionOptions;
import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import cutline.store.server.LocalStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log has gone on without the only member whose oplog is long enough, and then that member returns. */
class FilledGapIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Document FILLER =
            new Document("appendOplogNote", 1).append("data", new Document("filler", "x".repeat(200_000)));

    @Test
    void theTimesInTheGapAreRestoredExactlyAndSoAreThoseAfterIt() {
        OpenGap gap = openGap();
        Sandbox sandbox = gap.sandbox();
        sandbox.cli().json("backup", "--wait-for-lock", "2min");
        Snapshot inGap = gap.within();
        Judge judge = new Judge(sandbox.cluster().client());
        gap.shop().getCollection("orders").updateOne(new Document(), Document.parse("{$set: {state: 'later'}}"));
        Snapshot later = judge.now();
        assertThat(restore(sandbox, inGap).err()).contains("it is in a gap in the log");

        gap.away().start();

        for (Snapshot expected : List.of(inGap, later)) {
            sandbox.awaitRestorable(ClusterTime.of(expected.time()));
            restore(sandbox, expected).succeeded();
            assertThat(judge.compare(expected)).isEmpty();
        }
        sandbox.cli().run("verify").succeeded();
        assertThat(sandbox.agents()).noneMatch(agent -> agent.log().contains("unexpected error"));
    }

    @Test
    void anErasureCostsNoneOfThem() {
        OpenGap gap = openGap();
        Cli cli = gap.sandbox().cli();
        gap.shop().getCollection("orders").deleteOne(new Document("_id", 1));
        Await.until(
                "forget",
                () -> cli.run("forget", "shop.orders", "--id", "1", "--yes").status() == 0);

        gap.away().start();

        Await.until("the filling to end", () -> cli.run("events").out().contains("is filled no further"));
        gap.sandbox().awaitRestorable(ClusterTime.of(gap.within().time()));
        restore(gap.sandbox(), gap.within()).succeeded();
        assertThat(gap.shop().getCollection("returns").find()).containsExactly(new Document("_id", 2));
        assertThat(gap.shop().getCollection("orders").find()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butOneThatMayHoldTheErasedUnderAnotherNameOrSpellingStaysOpen(boolean collated) {
        CreateCollectionOptions options = new CreateCollectionOptions()
                .collation(Collation.builder()
                        .locale("en")
                        .collationStrength(CollationStrength.SECONDARY)
                        .build());
        String held = collated ? "people" : "import";
        OpenGap gap = openGap(
                shop -> {
                    shop.createCollection(held, collated ? options : new CreateCollectionOptions());
                    shop.getCollection(held).insertOne(new Document("_id", collated ? "ADA" : "ada"));
                },
                shop -> {
                    shop.getCollection(held).deleteMany(new Document());
                    if (!collated) {
                        shop.getCollection(held).renameCollection(new MongoNamespace("shop.people"));
                        shop.getCollection("people").drop();
                        shop.createCollection("people");
                    }
                });
        Cli cli = gap.sandbox().cli();
        gap.sandbox().cli().json("backup", "--wait-for-lock", "2min");
        cli.run("forget", "shop.people", "--id", "ada", "--yes").succeeded();

        gap.away().start();

        Await.until("the filling to end", () -> cli.run("events").out().contains("is filled no further"));
        Cli.Result found = cli.run(
                "find",
                "shop." + held,
                "--where",
                "{}",
                "--time",
                ClusterTime.of(gap.within().time()).toString());
        assertThat(found.out()).doesNotContainIgnoringCase("ada");
        assertThat(found.err()).contains("it is in a gap in the log");
    }

    private record OpenGap(Sandbox sandbox, Node away, Snapshot within) {
        MongoDatabase shop() {
            return sandbox.cluster().client().getDatabase("shop").withWriteConcern(WriteConcern.MAJORITY);
        }
    }

    private static OpenGap openGap() {
        return openGap(
                shop -> shop.getCollection("returns").insertOne(new Document("_id", 2)),
                shop -> shop.getCollection("returns").drop());
    }

    /** Both writers run in the gap, one before and one after the time that is remembered. */
    private static OpenGap openGap(Consumer<MongoDatabase> before, Consumer<MongoDatabase> after) {
        Sandbox sandbox =
                LAB.sandbox(ClusterSpec.replicaSet().withoutLogins().oplogMb(2).mongodArguments("--syncdelay=1"));
        ReplicaSet set = sandbox.cluster().groups().getFirst();
        Node large = set.secondaries().getFirst();
        List<Node> small =
                set.members().stream().filter(member -> !member.equals(large)).toList();
        large.admin(new Document("replSetResizeOplog", 1).append("size", 1000.0));
        MongoDatabase shop = sandbox.cluster().client().getDatabase("shop").withWriteConcern(WriteConcern.W3);
        Judge judge = new Judge(sandbox.cluster().client());
        shop.getCollection("orders").insertOne(new Document("_id", 1));
        sandbox.init();
        sandbox.cli().json("backup");

        sandbox.agents().forEach(Child::stop);
        shop.getCollection("orders").updateOne(new Document(), Document.parse("{$set: {state: 'in the gap'}}"));
        before.accept(shop);
        Snapshot inGap = judge.now();
        after.accept(shop);
        Await.until("the small oplogs to wrap", () -> {
            set.primary().admin(new Document(FILLER).append("writeConcern", new Document("w", 3)));
            return small.stream().allMatch(member -> oldestEntryOf(member).compareTo(inGap.time()) > 0);
        });
        large.stop();
        runLogUntilItsGap(sandbox, small.getFirst());
        small.forEach(member -> sandbox.agent(member).start());
        return new OpenGap(sandbox, large, inGap);
    }

    /** With a clock on which each pause takes minutes. */
    private static void runLogUntilItsGap(Sandbox sandbox, Node beside) {
        Member member = Member.at(LAB.closing(new Connector(new ConnectionString(beside.uri()))), beside.address());
        Member.Place place = member.locate().orElseThrow();
        Control control = place.cluster().control();
        Archive archive = new Archive(
                LAB.closing(LocalStore.connect(sandbox.store().endpoint(), cutline.lab.sandbox.LocalStore.PREFIX)));
        Clock real = new SystemClock();
        Clock hasty = new Clock() {
            private Duration skipped = Duration.ZERO;

            @Override
            public Instant now() {
                return real.now();
            }

            @Override
            public Duration uptime() {
                return real.uptime().plus(skipped);
            }

            @Override
            public void sleep(Duration duration) {
                if (archive.log(place.group().id()).tail().state().openEpoch().isEmpty()) {
                    throw new CancellationException();
                }
                skipped = skipped.plusMinutes(11);
            }
        };
        AgentContext context =
                new AgentContext(member, place, _ -> archive, () -> control.controlSnapshot(place.group()), hasty);
        HeldLease lease = new HeldLease(
                control,
                hasty,
                Await.value(
                        "the lease", () -> control.leases().claim(Lease.LOG, place.group(), member.host(), "test")));

        assertThatThrownBy(() -> new LogJob(context, archive, () -> true, () -> {}).run(lease))
                .isInstanceOf(CancellationException.class);
        lease.release(UnaryOperator.identity());
    }

    private static BsonTimestamp oldestEntryOf(Node member) {
        return member.client()
                .getDatabase("local")
                .getCollection("oplog.rs")
                .find()
                .first()
                .get("ts", BsonTimestamp.class);
    }

    private static Cli.Result restore(Sandbox sandbox, Snapshot to) {
        return sandbox.cli()
                .run(
                        "restore",
                        "--yes",
                        "--wait-for-lock",
                        "2min",
                        "--time",
                        ClusterTime.of(to.time()).toString());
    }
}
