package cutline.kit;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** MongoDB's steps for maintenance on a member out of its replica set, so that no oplog has the change. */
public final class Standalone {
    private Standalone() {}

    /** Stops the member, changes its files, and starts it again. */
    public static void change(Node member, Consumer<MongoClient> change) {
        member.stop();
        int port = Ports.take();
        List<String> command = List.of(
                Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, "mongod").toString(),
                "--port=" + port,
                "--bind_ip=" + Ports.HOST,
                "--nounixsocket",
                "--wiredTigerCacheSizeGB=0.25",
                // Otherwise it makes a sessions collection of its own, and aborts when a primary first writes to
                // theirs.
                "--setParameter=disableLogicalSessionCacheRefresh=true",
                "--dbpath=" + member.dataFolder());
        Child alone = new Child(
                member.name() + "-alone", command, Map.of(), member.process().logFile());
        alone.start();
        try (MongoClient client = MongoClients.create("mongodb://" + Ports.HOST + ":" + port)) {
            alone.awaitListening(port);
            change.accept(client);
        } finally {
            alone.stop();
        }
        member.start();
    }
}
