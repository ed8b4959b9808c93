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

/** What only the members' builds can find. */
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
}
