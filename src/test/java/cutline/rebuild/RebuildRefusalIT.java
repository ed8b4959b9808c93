package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.IndexOptions;
import cutline.base.ClusterTime;
import cutline.cli.ExitStatus;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What only the members' builds, or the config group's changelog, can show. */
class RebuildRefusalIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aUniqueIndexThatReliesOnALostDeleteIsRefusedByName() {
        Disaster site = Disaster.in(LAB, ClusterSpec.sharded(2).members(1).withoutLogins());
        site.spread("shop.legs");
        MongoCollection<Document> legs = site.collection("shop.legs");
        Document twin = new Document("_id", "twin").append("k", Disaster.KEYS_A_SHARD);
        legs.insertOne(twin);
        site.sandbox().cli().json("backup");
        site.sandbox().awaitRestorable(ClusterTime.of(new Judge(site.cluster().client()).time()));

        site.stopLogging();
        legs.deleteOne(twin);
        legs.createIndex(Document.parse("{k: 1, u: 1}"), new IndexOptions().unique(true));
        site.lose();
        site.startEmpty(site.lost().members().getFirst());

        Cli.Result refused = site.rebuild("--yes");
        assertThat(refused.status()).isEqualTo(ExitStatus.REFUSED);
        assertThat(refused.json().getString("reason")).contains("a unique index relies on", "shop.legs", "k_1_u_1");
    }

    @Test
    void aRenameOutOfADatabaseThatWasThenDroppedIsRefusedBeforeTheLogIsChanged() {
        Disaster site = Disaster.in(LAB, ClusterSpec.sharded(2).members(1).withoutLogins());
        site.admin("{enableSharding: 'fresh', primaryShard: '%s'}", site.lost().name());
        site.collection("fresh.other").insertOne(new Document());
        site.collection("depot.people").insertOne(new Document());
        site.sandbox().cli().json("backup");
        site.sandbox().awaitRestorable(ClusterTime.of(new Judge(site.cluster().client()).time()));

        site.stopLogging();
        site.admin("{renameCollection: 'depot.people', to: 'fresh.people'}");
        site.cluster().client().getDatabase("depot").drop();
        site.lose();
        site.startEmpty(site.lost().members().getFirst());

        // A second try would find nothing to refuse if the first had logged the drop.
        for (int tries = 0; tries < 2; tries++) {
            Cli.Result refused = site.rebuild("--yes");
            assertThat(refused.status()).isEqualTo(ExitStatus.REFUSED);
            assertThat(refused.json().getString("reason")).contains("depot.people was renamed to fresh.people");
        }
    }
}
