package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.mongodb.client.MongoCollection;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.kit.Ranges;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A collection with more ranges than {@code shardCollection} is given at once. They alternate between two shards, and each has
 * one document. {@code -Dranges=300000} is the full size, and {@code -Dmongodb=VERSION} another server.
 */
class ManyRangesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int RANGES = Integer.getInteger("ranges", 12_000);
    private static final String VERSION = System.getProperty("mongodb", ClusterSpec.DEFAULT_VERSION);

    @Test
    void everyRouteKeepsThem() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2)
                .members(1)
                .version(VERSION)
                .testCommands()
                .snapshotHistory(Duration.ofMinutes(30)));
        Rewinding shop = Rewinding.in(sandbox, "shop");
        layOut(sandbox, shop);
        shop.run("{create: 'notes'}");
        // One shard's at a time: a router is quadratic in an ordered insert that alternates.
        shop.insert("orders", RANGES / 2, i -> "{_id: %1$d, k: %1$d}".formatted(2 * i));
        shop.insert("orders", RANGES / 2, i -> "{_id: %1$d, k: %1$d}".formatted(2 * i + 1));
        timed("backup", () -> Rewinding.backedUp(sandbox));
        Snapshot good = shop.remember();
        List<String> ranges = ranges(shop);
        assertThat(ranges).hasSize(RANGES);
        timed("get", () -> sandbox.cli().json("get", "shop.orders", "--id", "7"));

        for (String method : List.of("rewind", "load", "files")) {
            shop.update("orders", "{k: {$lt: 100}}", "{$set: {spoiled: true}}");
            String[] restore = Rewinding.restore(good, "--method", method, "--yes");
            timed(method, () -> sandbox.cli().limitedTo(Duration.ofMinutes(20)).json(restore));

            shop.restoring().assertHolds(good);
            assertThat(ranges(shop).equals(ranges)).as("the same ranges").isTrue();
        }

        assertThat(shop.run("{checkMetadataConsistency: 1}")
                        .getDocument("cursor")
                        .getArray("firstBatch"))
                .isEmpty();
        shop.move("orders", 10, 11, 1, true);
        assertThat(shop.collection("orders").countDocuments()).isEqualTo(RANGES);

        endsWhileTheReplacedRangesCannotBeDeleted(sandbox, shop, good);
    }

    private static void endsWhileTheReplacedRangesCannotBeDeleted(Sandbox sandbox, Rewinding shop, Snapshot good) {
        shop.shardByK("notes"); // Only now, as sharding a staging copy would meet the failpoint too.
        BsonDocument ofReplaced = Fields.of("uuid", shop.uuid("notes"));
        shop.insert("notes", 3, i -> "{_id: %1$d, k: %1$d}".formatted(i));
        failDeletesOfRanges(sandbox, "alwaysOn");
        sandbox.cli().json(Rewinding.restore(good, "--only", "shop.notes", "--method", "load", "--yes"));

        shop.insert("notes", 1, i -> "{_id: %1$d, k: %1$d}".formatted(i));
        assertThat(shop.collection("notes").countDocuments()).isOne();
        assertThat(chunks(shop).countDocuments(ofReplaced)).isPositive();
        failDeletesOfRanges(sandbox, "off");
        Await.until("the server to delete them", () -> chunks(shop).countDocuments(ofReplaced) == 0);
    }

    private static void failDeletesOfRanges(Sandbox sandbox, String mode) {
        sandbox.cluster().config().primary().admin(Document.parse("""
                {configureFailPoint: 'failCommand', mode: '%s', data:
                  {failCommands: ['delete'], namespace: 'config.chunks', failInternalCommands: true, errorCode: 262}}
                """.formatted(mode)));
    }

    private static void layOut(Sandbox sandbox, Rewinding shop) {
        shop.shardByK("orders");
        shop.admin("{split: 'shop.orders', middle: {k: 1}}");
        shop.admin("{moveChunk: 'shop.orders', find: {k: 1}, to: '%s', _waitForDelete: true}".formatted(shop.shard(1)));
        Ranges.alternate(sandbox.cluster(), "shop.orders", RANGES);
    }

    private static List<String> ranges(Rewinding shop) {
        return chunks(shop)
                .find(Fields.of("uuid", shop.uuid("orders")))
                .sort(Fields.of("min", 1))
                .map(chunk -> chunk.get("min") + " " + chunk.get("max") + " " + chunk.get("shard"))
                .into(new ArrayList<>());
    }

    private static MongoCollection<BsonDocument> chunks(Rewinding shop) {
        return Menagerie.collection(shop.restoring().client(), "config", "chunks");
    }

    private static void timed(String step, Supplier<?> work) {
        Stopwatch watch = Stopwatch.createStarted();
        assertThat(work.get()).isNotNull();
        System.out.println("figure: " + step + " with " + RANGES + " ranges took " + watch);
    }
}
