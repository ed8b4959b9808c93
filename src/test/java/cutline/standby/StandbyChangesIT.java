package cutline.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.archive.Archive;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.kit.Lab;
import cutline.kit.Standalone;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.run.RunRef;
import cutline.standby.protocol.StandbyPhase;
import cutline.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A standby of a source that moves its store, gains a shard, or has its bucket put back. */
@Timeout(900)
@Tag("soak")
class StandbyChangesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String SHORT_RETENTION = "short-retention";

    private Sandbox source;
    private Sandbox target;
    private StandingBy standby;
    private MongoCollection<Document> orders;

    @BeforeEach
    void start(TestInfo test) {
        source = LAB.sandbox(ClusterSpec.sharded(1).members(1).withoutLogins());
        target = LAB.sandbox(ClusterSpec.sharded(1)
                .members(1)
                .prefix("spare-")
                .withoutLogins()
                .testCommands());
        standby = new StandingBy(target);
        source.cluster().admin(Document.parse("{shardCollection: 'shop.orders', key: {_id: 1}}"));
        orders = source.cluster().client().getDatabase("shop").getCollection("orders");
        orders.insertMany(
                IntStream.range(0, 100).mapToObj(i -> new Document("_id", i)).toList());
        if (test.getTags().contains(SHORT_RETENTION)) {
            source.init("--retain", "20m"); // Compaction then deletes a link within seconds.
        } else {
            source.init();
        }
        source.cli().json("backup");
        standby.follow(source.store());
        writeAndAwait();
    }

    @Test
    void itFollowsAnUndoAMoveOfTheStoreAndANewShard() {
        String since = ClusterTime.of(judge().time()).toString();
        String until = ClusterTime.of(writeAndAwait()).toString();
        source.cli().json("undo", "shop.orders", "--since", since, "--until", until, "--yes");

        String moved = "s3://" + LocalStore.BUCKET + "/moved";
        String[] resume = {
            "standby", "resume", "--from", moved, "--endpoint", source.store().endpoint()
        };
        source.cli().json("copy", "--to", moved, "--to-endpoint", source.store().endpoint());
        writeAndAwait();
        assertThat(target.cli().run(resume).err()).contains("does not reach");
        source.cli().json("init", "--store", moved, "--endpoint", source.store().endpoint());
        Await.until(
                "the new store is ahead of the old",
                () -> target.cli().run(resume).status() == 0);
        writeAndAwait();

        String added = source.cluster().addShard().name();
        source.startAgents(AgentSpec::beside);
        source.cluster()
                .admin(Document.parse("{moveRange: 'shop.orders', min: {_id: 50}, toShard: '%s'}".formatted(added)));
        assertThat(awaitPause()).contains("no shard left for the source's " + added);
        target.cluster().addShard();
        target.startAgents(AgentSpec::beside);
        target.cli().json("standby", "resume");

        promote();
        assertThat(standby.events()).doesNotContain("loaded anew");
    }

    @Test
    void itIsNotReadyWhileAPromotionWouldWaitForASpareShard() {
        ReplicaSet spare = target.cluster().addShard();
        target.startAgents(AgentSpec::beside);
        standby.awaitHolder(spare);

        target.agent(spare.primary()).kill();

        assertThat(standby.await(
                                "the loss of its agent",
                                status -> !status.spareTroubles().isEmpty())
                        .whyNotReady())
                .contains(spare.name() + ": no agent has taken the work");
        Await.until(
                "its removal",
                () -> target.cluster()
                        .admin(new Document("removeShard", spare.name()))
                        .getString("state")
                        .equals("completed"));
        promote();
    }

    @Test
    void aShardThatReturnsIsLoadedUnasked() {
        target.cluster().addShard();
        target.startAgents(AgentSpec::beside);
        ReplicaSet shard = source.cluster().addShard();
        source.startAgents(AgentSpec::beside);
        writeAndAwait();
        Await.until(
                "its removal",
                () -> source.cluster()
                        .admin(new Document("removeShard", shard.name()))
                        .getString("state")
                        .equals("completed"));
        try (ObjectStore store =
                cutline.store.server.LocalStore.connect(source.store().endpoint(), LocalStore.PREFIX)) {
            Await.until(
                    "the end of its log",
                    () -> new Archive(store)
                            .view().groups().stream()
                                    .anyMatch(group -> group.log().openEpoch().isEmpty()));
        }

        source.cluster().admin(new Document("addShard", shard.seedList()).append("name", shard.name()));
        source.cluster()
                .admin(Document.parse(
                        "{moveRange: 'shop.orders', min: {_id: 50}, toShard: '%s'}".formatted(shard.name())));

        promote();
        assertThat(standby.events()).doesNotContain("paused");
    }

    @Test
    void itNoticesADamagedCopyAndABucketThatWasPutBack() throws IOException {
        Standalone.change(target.cluster().shard(0).primary(), alone -> {
            MongoDatabase shop = alone.getDatabase("shop");
            shop.getCollection(shop.listCollectionNames().first()).updateMany(new Document(), Updates.set("rot", true));
        });
        Await.until(
                "a sample differs",
                Duration.ofMinutes(5),
                () -> standby.events().contains("differs from the store"));
        writeAndAwait();

        Path bucket = source.store().bucketFolder();
        Path earlier = LAB.newFolder().resolve("bucket");
        source.store().process().kill();
        copy(bucket, earlier);
        source.store().start();
        writeAndAwait();
        writeAndAwait();
        source.agents().forEach(Child::kill);
        source.store().process().kill();
        Folders.delete(bucket);
        Files.move(earlier, bucket);
        source.store().start();

        assertThat(awaitPause()).contains("as when a bucket is put back");
        source.agents().forEach(Child::start);
        source.awaitRestorable(ClusterTime.of(judge().time()));
        assertThat(target.cli().run("promote", "--latest", "--yes").status()).isEqualTo(3);
        target.cli().json("standby", "resume");
        promote();
    }

    @Test
    @Tag(SHORT_RETENTION)
    void afterALongPauseItNoticesDisksAndABucketThatWerePutBackTogether() throws IOException {

        Map<Path, Path> saved = new HashMap<>();
        stopSource();
        for (Path folder : Stream.concat(
                        source.cluster().members().stream().map(Node::dataFolder),
                        Stream.of(source.store().bucketFolder()))
                .toList()) {
            saved.put(folder, LAB.newFolder().resolve("saved"));
            copy(folder, saved.get(folder));
        }
        startSource();
        orders.insertOne(new Document("_id", -1));
        standby.awaitReady(judge().time());
        target.cli().json("standby", "pause");

        stopSource();
        for (Map.Entry<Path, Path> folder : saved.entrySet()) {
            Folders.delete(folder.getKey());
            Files.move(folder.getValue(), folder.getKey());
        }
        startSource();
        long seen = target.cluster()
                .shard(0)
                .primary()
                .client()
                .getDatabase("admin")
                .getCollection("cutline.mirror")
                .find()
                .first()
                .getEmbedded(List.of("witness", "link"), Long.class);
        String group = standby.await("a status", _ -> true)
                .state()
                .counted()
                .getFirst()
                .source()
                .id();
        try (ObjectStore store =
                cutline.store.server.LocalStore.connect(source.store().endpoint(), LocalStore.PREFIX)) {
            Chain<LogState, RunRef> log = new Archive(store).log(group);
            Await.until("compaction deletes the link that the standby saw", Duration.ofMinutes(10), () -> {
                orders.updateOne(Filters.eq(1), Updates.inc("n", 1));
                return log.tail().index() > seen
                        && log.readableLink(seen).filter(link -> !link.seal()).isEmpty();
            });
        }

        assertThat(target.cli().run("promote", "--latest", "--yes").err()).contains("as when a bucket is put back");
        target.cli().json("standby", "resume");
        assertThat(awaitPause()).contains("as when a bucket is put back");
        target.cli().json("standby", "resume");
        promote();
    }

    @Test
    @Tag(SHORT_RETENTION)
    void aShardWhoseDiskGoesBackDuringAPromotionFailsIt() throws IOException {
        Node member = target.cluster().shard(0).primary();
        Path saved = LAB.newFolder().resolve("saved");
        member.kill();
        copy(member.dataFolder(), saved);
        member.start();
        BsonTimestamp time = writeAndAwait();
        Child leader = target.agent(target.cluster().config().primary());

        target.agent(member).pause();
        Cli.Running promotion = standby.startPromotion(time);
        standby.await("a promotion", status -> status.state().phase() == StandbyPhase.MOVING);
        leader.pause();
        target.agent(member).resume();
        standby.awaitDone(target.cluster().shard(0), StandbyPhase.MOVING);
        target.agent(member).kill();
        member.kill();
        Folders.delete(member.dataFolder());
        Files.move(saved, member.dataFolder());
        member.start();
        target.agent(member).start();
        leader.resume();

        assertThat(promotion.await().status()).isEqualTo(1);
        assertThat(promotion.await().err()).contains("no longer holds");
    }

    @Test
    @Tag(SHORT_RETENTION)
    void aSuccessorGoesOnInTheMiddleOfALoad() {
        target.cli().json("standby", "abandon", "--yes");
        orders.insertMany(IntStream.range(100, 300_000)
                .mapToObj(i -> new Document("_id", i))
                .toList());
        source.awaitRestorable(ClusterTime.of(judge().time()));
        Node member = target.cluster().shard(0).primary();
        member.admin(Document.parse("""
                {configureFailPoint: 'failCommand', mode: 'alwaysOn',
                 data: {failCommands: ['insert'], blockConnection: true, blockTimeMS: 2000}}"""));
        standby.follow(source.store());
        MongoCollection<Document> position =
                member.client().getDatabase("admin").getCollection("cutline.mirror");
        Await.until("a saved key", () -> position.countDocuments(Filters.type("loads.lastKey", "binData")) > 0);
        target.agent(member).kill();
        MongoDatabase shop = member.client().getDatabase("shop");
        String copy = shop.listCollectionNames().first();
        assertThat(shop.getCollection(copy).countDocuments()).isBetween(1L, 299_999L);
        String table = tableOf(shop, copy);

        member.admin(Document.parse("{configureFailPoint: 'failCommand', mode: 'off'}"));
        target.agent(member).start();
        standby.awaitReady(judge().time());

        assertThat(tableOf(shop, copy)).isEqualTo(table);
        Snapshot expected = judge().now();
        target.cli().json("promote", "--time", "latest", "--yes");
        standby.assertHolds(expected);
    }

    private static String tableOf(MongoDatabase db, String collection) {
        return db.runCommand(new Document("collStats", collection))
                .getEmbedded(List.of("wiredTiger", "uri"), String.class);
    }

    private void stopSource() {
        source.processes().forEach(Child::kill);
    }

    private void startSource() {
        source.processes().forEach(Child::start);
        source.cluster().nodes().forEach(Node::start);
        source.cluster().groups().forEach(ReplicaSet::awaitHealthy);
        Await.until("the router answers", () -> orders.countDocuments() > 0);
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    private String awaitPause() {
        return standby.await("a pause", status -> status.state().phase() == StandbyPhase.PAUSED)
                .state()
                .reason();
    }

    private void promote() {
        writeAndAwait();
        Snapshot expected = judge().now();
        target.cli().json("promote", "--latest", "--yes");
        standby.assertHolds(expected);
    }

    private BsonTimestamp writeAndAwait() {
        orders.updateMany(new Document(), Updates.inc("n", 1));
        BsonTimestamp time = judge().time();
        standby.awaitReady(time);
        return time;
    }

    private Judge judge() {
        return new Judge(source.cluster().client());
    }
}
