package cutline.lab.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import java.nio.file.Path;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterIT {
    @TempDir
    Path folder;

    @Test
    void shardsJoinAndNothingOutlivesTheCluster() {
        List<Node> nodes;
        try (LocalCluster cluster = LocalCluster.start(ClusterSpec.sharded(2).prefix("x-"), folder)) {
            assertThat(shardNames(cluster)).containsExactly("x-shard0", "x-shard1");
            nodes = cluster.nodes();
            nodes.getFirst().pause();
        }
        assertThat(nodes).hasSize(10).noneMatch(node -> node.process().isAlive());
    }

    @Test
    void aConfigShardWithAuthenticationTakesAnotherShard() {
        ClusterSpec spec = ClusterSpec.sharded(0).members(1).configShard().keyFile();
        try (LocalCluster cluster = LocalCluster.start(spec, folder)) {
            cluster.addShard();
            assertThat(shardNames(cluster)).containsExactly("config", "shard0");
        }
    }

    @Test
    void aWipedMemberSyncsAgain() {
        try (LocalCluster cluster = LocalCluster.start(ClusterSpec.replicaSet(), folder)) {
            MongoCollection<Document> parcels =
                    cluster.client().getDatabase("a").getCollection("parcels");
            parcels.withWriteConcern(WriteConcern.W3).insertOne(new Document("_id", 1));
            ReplicaSet group = cluster.config();
            Node wiped = group.secondaries().getFirst();
            wiped.wipe();
            wiped.start();
            group.stepUp(wiped);
            assertThat(group.primary()).isSameAs(wiped);
            assertThat(wiped.client().getDatabase("a").getCollection("parcels").countDocuments())
                    .isOne();
        }
    }

    private static List<String> shardNames(LocalCluster cluster) {
        return cluster.admin(new Document("listShards", 1)).getList("shards", Document.class).stream()
                .map(shard -> shard.getString("_id"))
                .toList();
    }
}
