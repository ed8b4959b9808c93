package cutline.checker.fault;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.Updates;
import cutline.base.Parallel;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import cutline.lab.sandbox.ReplicaSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.bson.Document;

/**
 * Makes a staging cluster from one member's disk of each group, by MongoDB's steps for changing host names. The clone
 * keeps the replica sets' ids, Cutline's settings, and the address of the original's router.
 */
final class ClusterCloner {
    private ClusterCloner() {}

    /** {@code clone} has the original's group names, one member in each, and no agent yet. */
    static void copy(LocalCluster original, LocalCluster clone) {
        Map<Node, String> programs = Maps.toMap(
                clone.members(),
                member -> member.process().handle().info().command().orElseThrow());
        clone.nodes().forEach(Node::kill);
        List<Node> donors = original.groups().stream()
                .map(group -> group.secondaries().getFirst())
                .toList();
        Parallel.forEach(donors.size(), donors, Node::stop);
        Streams.forEachPair(donors.stream(), clone.members().stream(), (donor, member) -> {
            VolumeSnapshots.copy(donor.dataFolder(), member.dataFolder());
            donor.process().start();
        });
        Parallel.forEach(donors.size(), clone.groups(), group -> {
            Node member = group.members().getFirst();
            rename(group, clone, Objects.requireNonNull(programs.get(member)));
            member.start();
            group.primary();
        });
        clone.routers().forEach(Node::start);
    }

    private static void rename(ReplicaSet group, LocalCluster clone, String mongod) {
        Node member = group.members().getFirst();
        int port = Ports.take();
        List<String> command = List.of(
                mongod,
                "--port=" + port,
                "--bind_ip=" + Ports.HOST,
                "--nounixsocket",
                "--wiredTigerCacheSizeGB=0.25",
                "--setParameter=disableLogicalSessionCacheRefresh=true",
                "--dbpath=" + member.dataFolder());
        Child standalone =
                new Child("standalone", command, Map.of(), member.process().logFile());
        standalone.start();
        standalone.awaitListening(port);
        try (MongoClient client = MongoClients.create("mongodb://" + Ports.HOST + ":" + port)) {
            List<Document> alone = List.of(new Document("_id", 0).append("host", member.address()));
            set(client, "local.system.replset", group.name(), "members", alone);
            set(
                    client,
                    "admin.system.version",
                    "shardIdentity",
                    "configsvrConnectionString",
                    clone.config().seedList());
            clone.shards().forEach(shard -> set(client, "config.shards", shard.name(), "host", shard.seedList()));
        } finally {
            standalone.stop();
        }
    }

    private static void set(MongoClient client, String namespace, String id, String field, Object value) {
        MongoNamespace name = new MongoNamespace(namespace);
        client.getDatabase(name.getDatabaseName())
                .getCollection(name.getCollectionName())
                .updateOne(new Document("_id", id), Updates.set(field, value));
    }
}
