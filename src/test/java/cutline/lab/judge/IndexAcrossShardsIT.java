package cutline.lab.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import java.util.Map;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A migration on 8.3 gives its recipient a 2dsphere index whose version is an int, where the donor's is a long. */
class IndexAcrossShardsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String GLOBE = "index globe";
    private static final String CREATE =
            "{createIndexes: 'places', indexes: [{key: {g: '2dsphere'}, name: 'globe'%s}]}";

    @Test
    void aRetypedIndexAgreesAndOnlyOneThatAShardLacksIsPartial() {
        LocalCluster cluster = LAB.cluster(ClusterSpec.sharded(2).members(1).version("8.3.7"));
        Judge judge = new Judge(cluster.client());
        cluster.admin(Document.parse("{enableSharding: 'maps', primaryShard: 'shard0'}"));
        cluster.admin(Document.parse("{shardCollection: 'maps.places', key: {k: 1}}"));
        run(cluster.client(), CREATE.formatted(""));
        String created = expected(judge).get(GLOBE);

        cluster.admin(Document.parse("{moveRange: 'maps.places', min: {k: 5}, toShard: 'shard1'}"));
        assertThat(expected(judge).get(GLOBE)).isEqualTo(created).contains("2dsphereIndexVersion");

        MongoClient recipient = cluster.shard(1).primary().client();
        run(recipient, "{dropIndexes: 'places', index: 'globe'}");
        assertThat(expected(judge)).doesNotContainKey(GLOBE);

        run(recipient, CREATE.formatted(", '2dsphereIndexVersion': 2"));
        assertThat(expected(judge)).containsEntry(GLOBE, Snapshot.DISPUTED);
    }

    private static Map<String, String> expected(Judge judge) {
        return judge.now()
                .withoutPartialIndexes()
                .namespaces()
                .get("maps.places")
                .facts();
    }

    private static void run(MongoClient client, String command) {
        client.getDatabase("maps").runCommand(Document.parse(command));
    }
}
