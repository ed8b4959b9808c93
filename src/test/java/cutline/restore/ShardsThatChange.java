package cutline.restore;

import cutline.kit.Lab;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import org.bson.Document;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster of its own for each test, which adds or removes shards. */
abstract class ShardsThatChange {
    @RegisterExtension
    static final Lab LAB = new Lab();

    static void startAgent(Rewinding shop, int shard) {
        Node member = shop.sandbox().cluster().shard(shard).primary();
        shop.sandbox().startAgent(member, AgentSpec.beside(member));
    }

    static void moveToANewShard(Rewinding shop) {
        shop.admin("{movePrimary: 'shop', to: '%s'}"
                .formatted(shop.sandbox().cluster().addShard().name()));
    }

    static void removeSecondShard(Rewinding shop) {
        Await.until(
                "the removal",
                () -> shop.sandbox()
                        .cluster()
                        .admin(new Document("removeShard", shop.shard(1)))
                        .getString("state")
                        .equals("completed"));
    }

    static void rejoinSecondShard(Rewinding shop) {
        removeSecondShard(shop);
        shop.admin(
                "{addShard: '%s'}".formatted(shop.sandbox().cluster().shard(1).seedList()));
    }

    /** A restore leaves a database where it is, and the judge compares that too. */
    static void moveBack(Rewinding shop) {
        shop.admin("{movePrimary: 'shop', to: '%s'}".formatted(shop.shard(0)));
    }

    static Rewinding withOrders(int shards) {
        Rewinding shop = Rewinding.in(
                Rewinding.backedUp(
                        LAB.sandbox(ClusterSpec.sharded(shards).members(1).testCommands())),
                "shop");
        shop.admin("{balancerStop: 1}");
        shop.shardByK("orders");
        shop.insert("orders", 10, i -> "{_id: %d, k: %d}".formatted(i, i));
        shop.insert("notes", 1, _ -> "{}");
        return shop;
    }
}
