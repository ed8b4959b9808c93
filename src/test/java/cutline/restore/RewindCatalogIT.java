package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import java.util.UUID;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Collections, indexes, views and shards that came, went or changed since. */
final class RewindCatalogIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void undoesDdlInPlaceWhereThatIsExact() {
        Rewinding shop = Rewinding.in(
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1))), "shop");
        List<String> inPlace = List.of("renamed", "reindexed", "quiet_cap");
        List<String> staged =
                List.of("left", "right", "validated", "redefined", "busy_cap", "refined", "sharded_later");
        List.of("renamed", "reindexed", "refined").forEach(shop::shardByK);
        shop.move("reindexed", 5, 100, 1, true);
        shop.run("{create: 'quiet_cap', capped: true, size: 100000, max: 5}");
        shop.run("{create: 'busy_cap', capped: true, size: 100000, max: 5}");
        for (String name : Iterables.concat(inPlace, staged)) {
            shop.insert(name, 10, i -> "{_id: %d, k: %d, a: %d, was: '%s'}".formatted(i, i, i, name));
        }
        shop.run("{createIndexes: 'reindexed', indexes: [{key: {k: 1, a: 1}, name: 'one', unique: true},"
                + " {key: {a: 1}, name: 'shown'}, {key: {t: 1}, name: 'ttl', expireAfterSeconds: 100}]}");
        shop.run("{createIndexes: 'redefined', indexes: [{key: {a: 1}, name: 'same'}]}");
        List<UUID> uuids = inPlace.stream().map(shop::uuid).toList();
        Snapshot good = shop.remember();

        shop.rename("renamed", "elsewhere");
        shop.delete("elsewhere", "{k: 3}");
        shop.insert("renamed", 1, _ -> "{usurper: 1}");
        shop.rename("left", "middle");
        shop.rename("right", "left");
        shop.rename("middle", "right");
        shop.run("{dropIndexes: 'reindexed', index: 'one'}");
        shop.insert("reindexed", 2, i -> "{_id: 'twin%d', k: 7, a: 7}".formatted(i));
        shop.run("{createIndexes: 'reindexed', indexes: [{key: {was: 1}, name: 'new'}]}");
        shop.run("{collMod: 'reindexed', index: {name: 'shown', hidden: true}}");
        shop.run("{collMod: 'reindexed', index: {name: 'ttl', expireAfterSeconds: 1}}");
        shop.run("{collMod: 'validated', validator: {a: {$gt: 0}}}");
        shop.run("{dropIndexes: 'redefined', index: 'same'}");
        shop.run("{createIndexes: 'redefined', indexes: [{key: {k: 1}, name: 'same'}]}");
        shop.insert("busy_cap", 2, i -> "{_id: %d}".formatted(-1 - i));
        shop.run("{createIndexes: 'refined', indexes: [{key: {k: 1, a: 1}, name: 'finer'}]}");
        shop.admin("{refineCollectionShardKey: 'shop.refined', key: {k: 1, a: 1}}");
        shop.admin("{shardCollection: 'shop.sharded_later', key: {_id: 1}}");

        assertThat(shop.rewindTo(good)).contains("Rewound 3 documents in place, and loaded 7 collections anew.");
        assertThat(inPlace.stream().map(shop::uuid)).isEqualTo(uuids);
    }

    /** The server refuses the second time series for the view that reads its name, and leaves its buckets. The third loses its view. */
    @Test
    void sortsOutBucketsAndTheirNames() {
        Rewinding plant = Rewinding.in(
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(1).members(1))), "plant");
        List.of("converted", "refused").forEach(name -> plant.insert(name, 10, i -> "{_id: %d}".formatted(i)));
        Snapshot good = plant.remember();
        String timeSeries = "{create: '%s', timeseries: {timeField: 'at'}}";

        plant.rename("converted", "converted_old");
        plant.run(timeSeries.formatted("converted"));
        plant.rewindTo(good);

        plant.rename("refused", "aside");
        plant.run("{create: 'sorted', viewOn: 'refused', pipeline: [], collation: {locale: 'fr'}}");
        assertThatThrownBy(() -> plant.run(timeSeries.formatted("refused"))).hasMessageContaining("collation");
        plant.rename("aside", "refused");
        plant.rewindTo(good);

        plant.run(timeSeries.formatted("viewless"));
        plant.insert("viewless", 10, i -> "{at: {$date: %d}}".formatted(i));
        Snapshot withView = plant.remember();
        plant.sandbox()
                .cluster()
                .shard(0)
                .primary()
                .admin(Document.parse("{applyOps: [{op: 'd', ns: 'plant.system.views', o: {_id: 'plant.viewless'}}]}"));
        plant.rewindTo(withView, "--only", "plant");
    }

    @Test
    void spansShardsThatJoinedAndLeft() {
        Sandbox sandbox = Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1)));
        Rewinding shop = Rewinding.in(sandbox, "shop");
        shop.shardByK("spread");
        shop.move("spread", 50, 100, 1, true);
        List.of("spread", "home").forEach(name -> shop.insert(name, 100, i -> "{_id: %d, k: %d}".formatted(i, i)));
        UUID home = shop.uuid("home");
        Snapshot good = shop.remember();

        ReplicaSet joined = sandbox.cluster().addShard();
        shop.move("spread", 0, 50, 2, true);
        List.of("spread", "home").forEach(name -> shop.delete(name, "{k: {$mod: [9, 0]}}"));
        Await.until(
                "the log to pass the joining",
                () -> shop.start(good, "--dry-run").await().status() != 0);
        Cli.Result tooEarly = shop.start(good).await();
        assertThat(tooEarly.status()).isEqualTo(3);
        assertThat(tooEarly.err()).contains("shard " + joined.name() + " has no image and log yet");
        joined.members().forEach(member -> sandbox.startAgent(member, AgentSpec.beside(member)));
        Await.until(
                "the automatic backup",
                () -> sandbox.cli().json("list").getList("backups", Document.class).stream()
                                .map(backup -> backup.getString("state"))
                                .toList()
                                .equals(List.of("done", "done"))
                        && sandbox.cli().json("status").get("operation") == null);
        assertThat(shop.rewindTo(good)).contains("Rewound 12 documents in place, and loaded 1 collection anew.");

        Snapshot again = shop.remember();
        List.of("spread", "home").forEach(name -> shop.delete(name, "{k: {$mod: [9, 0]}}"));
        shop.move("spread", 50, 100, 2, true);
        shop.admin("{balancerStart: 1}");
        Await.until(
                "the shard to leave",
                () -> sandbox.cluster()
                        .admin(new Document("removeShard", shop.shard(1)))
                        .getString("state")
                        .equals("completed"));
        shop.rewindTo(again);
        assertThat(shop.uuid("home")).isEqualTo(home);
    }

    /** A migration after the first live change would have it loaded while writes are blocked. */
    @Test
    void whileTheBalancerIsOnItLoadsWhatItCouldNotFollow() {
        Rewinding shop = Rewinding.in(
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1))), "shop");
        shop.admin("{balancerStop: 1}");
        shop.run("{create: 'french', collation: {locale: 'fr'}}");
        shop.admin("{shardCollection: 'shop.french', key: {k: 1}, collation: {locale: 'simple'}}");
        shop.shardByK("plain");
        Snapshot good = shop.remember();
        UUID french = shop.uuid("french");
        UUID plain = shop.uuid("plain");

        shop.rewindTo(good);
        assertThat(shop.uuid("french")).isEqualTo(french);

        shop.admin("{balancerStart: 1}");
        shop.rewindTo(good);
        assertThat(shop.uuid("french")).isNotEqualTo(french);
        assertThat(shop.uuid("plain")).isEqualTo(plain);
    }

    @Test
    void rewindsAPlainReplicaSetAndAConfigShard() {
        for (ClusterSpec spec :
                List.of(ClusterSpec.replicaSet(), ClusterSpec.sharded(1).configShard())) {
            Rewinding shop = new Rewinding(Rewinding.backedUp(LAB.sandbox(spec.members(1))), "shop");
            if (!shop.sandbox().cluster().routers().isEmpty()) {
                shop.admin("{shardCollection: 'shop.orders', key: {_id: 'hashed'}}");
            }
            shop.insert("orders", 100, i -> "{_id: %d}".formatted(i));
            Snapshot good = shop.remember();
            shop.delete("orders", "{_id: {$lt: 40}}");
            shop.insert("later", 1, _ -> "{}");

            assertThat(shop.rewindTo(good)).contains("Rewound 40 documents in place.");
        }
    }
}
