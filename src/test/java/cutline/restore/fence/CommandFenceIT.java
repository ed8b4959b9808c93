package cutline.restore.fence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import cutline.base.Fenced;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.mongo.Sessions;
import cutline.past.Name;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandFenceIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Name TABLE = new Name("shop", "notes");

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void revokingWaitsForWhatHasBegunAndStopsOnlyAReplacedSender(String version) {
        LocalCluster servers =
                LAB.cluster(ClusterSpec.replicaSet().members(1).version(version).testCommands());
        Node primary = servers.config().primary();
        Endpoint group = new Endpoint(
                LAB.closing(Cluster.connect(new ConnectionString(servers.uri())))
                        .config(),
                () -> {});
        group.change(TABLE.db(), Fields.of("create", TABLE.collection()));
        AtomicBoolean replaced = new AtomicBoolean();
        CommandFence fence = new CommandFence(() -> {
            if (replaced.get()) {
                throw new Fenced("replaced", 0);
            }
        });

        pauseAfterTheToken(primary, "alwaysOn");
        CompletableFuture<Void> begun =
                CompletableFuture.runAsync(() -> insert(fence, group, 1), Thread::startVirtualThread);
        Await.until(
                "the token's entry",
                () -> !Sessions.operations(
                                group,
                                BsonDocument.parse(
                                        "{'command.applyOps': {$exists: true}, 'locks.Global': {$exists: true}}"))
                        .isEmpty());
        CompletableFuture<Void> revoked =
                CompletableFuture.runAsync(() -> CommandFence.revoke(group), Thread::startVirtualThread);
        assertThat(revoked.copy()).failsWithin(Duration.ofSeconds(2));
        pauseAfterTheToken(primary, "off");
        revoked.join();
        begun.join();

        insert(fence, group, 2);
        replaced.set(true);
        CommandFence.revoke(group);

        assertThatThrownBy(() -> insert(fence, group, 3)).isInstanceOf(Fenced.class);
        assertThat(group.find(TABLE.db(), TABLE.collection(), new BsonDocument()))
                .containsExactly(Fields.of("_id", 1), Fields.of("_id", 2));
        assertThat(primary.client().getDatabase("admin").listCollectionNames())
                .noneMatch(name -> name.startsWith("cutline.token"));
    }

    private static void insert(CommandFence fence, Endpoint group, int id) {
        fence.write(group, List.of(FencedEdit.insert(TABLE, Fields.of("_id", id))));
    }

    private static void pauseAfterTheToken(Node server, String mode) {
        server.admin(new Document("configureFailPoint", "applyOpsPauseBetweenOperations").append("mode", mode));
    }
}
