package cutline.restore.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoCollection;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.mongo.Cluster;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.route.MongoTarget;
import cutline.restore.ttl.Successors;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The proof that no client wrote survives a primary whose oplog begins after the switch did. */
class OplogSinceIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void theOutputOfAPipelineSucceedsTheCollectionThatItReplaces() {
        LocalCluster servers = LAB.cluster(ClusterSpec.sharded(1).members(1));
        Hosts hosts = new Hosts(LAB.closing(Cluster.connect(new ConnectionString(servers.uri()))), List.of(), () -> {});
        Name name = new Name("db", "notes");
        MongoCollection<Document> notes = servers.client().getDatabase("db").getCollection("notes");
        notes.insertOne(new Document());
        UUID replaced = new MongoTarget(hosts).collections(_ -> true).get(name);

        notes.aggregate(List.of(new Document("$out", "notes"))).toCollection();

        Map<Name, UUID> live = new MongoTarget(hosts).collections(_ -> true);
        assertThat(new Successors(hosts, hosts.now()).of(replaced, live)).contains(live.get(name));
    }

    @Test
    void aPeerSuppliesWhatAFreshlySyncedPrimaryLacks() {
        LocalCluster servers = LAB.cluster(ClusterSpec.replicaSet().members(3));
        ReplicaSet group = servers.groups().getFirst();
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(servers.uri())));
        MongoTarget target = new MongoTarget(new Hosts(cluster, List.of(), () -> {}));
        List.of("quiet", "written").forEach(servers.client().getDatabase("db")::createCollection);
        Map<Name, UUID> collections = target.collections(_ -> true);
        Set<UUID> quiet = Set.of(collections.get(new Name("db", "quiet")));
        ClusterTime since = target.now();
        servers.client().getDatabase("db").getCollection("written").insertOne(new Document());
        target.awaitMajority();

        Node fresh = group.secondaries().getFirst();
        resync(group, fresh);
        group.stepUp(fresh);

        assertThat(target.writeSince(since, quiet)).isEmpty();
        assertThat(target.writeSince(since, Set.copyOf(collections.values())))
                .hasValueSatisfying(write -> assertThat(write).contains("db.written"));
        assertThat(target.clientWriteSince(since, quiet)).isEmpty();
        assertThat(target.clientWriteSince(since, Set.copyOf(collections.values())))
                .isPresent();

        group.secondaries().forEach(member -> resync(group, member));
        assertThatThrownBy(() -> target.writeSince(since, quiet))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("nothing shows that no client wrote");
        assertThat(target.clientWriteSince(since, quiet)).get().asString().contains("no oplog reaches back");
        assertThat(target.clientTransactionSince(since, quiet)).isPresent();
    }

    private static void resync(ReplicaSet group, Node member) {
        member.kill();
        member.wipe();
        member.start();
        group.awaitHealthy();
    }
}
