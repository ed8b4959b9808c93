package cutline.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.kit.Standalone;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.standby.protocol.StandbyPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A standby of a source that moves its store, gains a shard, or has its bucket put back. */
@Timeout(900)
@Tag("soak")
class StandbyChangesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private Sandbox source;
    private Sandbox target;
    private StandingBy standby;
    private MongoCollection<Document> orders;

    @BeforeEach
    void start() {
        source = LAB.sandbox(ClusterSpec.sharded(1).members(1).withoutLogins());
        target = LAB.sandbox(ClusterSpec.sharded(1).members(1).prefix("spare-").withoutLogins());
        standby = new StandingBy(target);
        source.cluster().admin(Document.parse("{shardCollection: 'shop.orders', key: {_id: 1}}"));
        orders = source.cluster().client().getDatabase("shop").getCollection("orders");
        orders.insertMany(
                IntStream.range(0, 100).mapToObj(i -> new Document("_id", i)).toList());
        source.init();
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
        try (Stream<Path> files = Files.walk(bucket)) {
            for (Path file : files.toList()) {
                Files.copy(file, earlier.resolve(bucket.relativize(file)));
            }
        }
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
