package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import cutline.base.ClusterTime;
import cutline.kit.ConfigLoss;
import cutline.kit.Lab;
import cutline.kit.Ranges;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Times a rebuild of the config group from the moment of its loss, with a migration in the lost seconds, so that all the ranges
 * come from a shard. Run it with {@code scripts/test --only ConfigRebuildBenchmark -Dranges=300000}.
 */
class ConfigRebuildBenchmark {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int RANGES = Integer.getInteger("ranges", 300_000);
    private static final int DOCUMENTS = 1000;

    @Test
    void fromTheLossToTheFirstAnswer() {
        Disaster site = Disaster.in(LAB, ClusterSpec.sharded(2).members(1));
        site.admin("{shardCollection: 'shop.orders', key: {k: 1}}");
        site.admin("{split: 'shop.orders', middle: {k: 1}}");
        site.admin(
                "{moveChunk: 'shop.orders', find: {k: 1}, to: '%s', _waitForDelete: true}",
                site.shard(1).name());
        Ranges.alternate(site.cluster(), "shop.orders", RANGES);
        site.collection("shop.orders")
                .insertMany(IntStream.range(0, DOCUMENTS)
                        .mapToObj(k -> new Document("k", k))
                        .toList());
        site.sandbox().cli().json("backup");
        site.awaitSigningKeys();
        site.sandbox().awaitRestorable(ClusterTime.of(new Judge(site.cluster().client()).time()));

        ConfigLoss loss = new ConfigLoss(
                site.sandbox(),
                Checkout.mongoProgram(Disaster.VERSION, "mongod").toString());
        loss.stopLogging();
        site.move("shop.orders", 10, site.shard(1));
        loss.lose();

        Stopwatch watch = Stopwatch.createStarted();
        Cli.Running rebuild = loss.rebuild(LAB.newFolder(), "--yes");
        Await.until(
                "the plan",
                () -> rebuild.result().isDone() || rebuild.errSoFar().contains("lost for good"));
        System.out.println("the plan was made after " + watch);
        Document result = rebuild.await().succeeded().json();
        System.out.println("the folder was made after " + watch);
        loss.startFrom(result);
        System.out.println("the group had a primary after " + watch);
        site.cluster().routers().getFirst().restart();
        Await.until("every document", () -> site.collection("shop.orders").countDocuments() == DOCUMENTS);
        System.out.println("a restarted router had counted every document after " + watch);

        Await.until("a backup", () -> site.sandbox().cli().run("backup").status() == 0);
        System.out.println("a backup was done after " + watch);

        assertThat(site.collection("config.chunks").countDocuments()).isGreaterThanOrEqualTo(RANGES);
        site.move("shop.orders", 12, site.shard(1));
        site.requireConsistentMetadata();
    }
}
