package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.MongoCredential;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ConnectorIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aNewLoginReachesAGroupWhoseSeedsAreAllGone() {
        ReplicaSet group = LAB.cluster(ClusterSpec.replicaSet().withoutLogins()).config();
        group.primary().admin(Document.parse("{createUser: 'new', pwd: 'secret', roles: [], writeConcern: {w: 3}}"));
        Node seed = group.secondaries().getFirst();
        AtomicReference<MongoCredential> login = new AtomicReference<>();
        Connector connector = LAB.closing(new Connector(new ConnectionString(seed.uri()), login::get));
        Server primary = connector.primary(group.name() + "/" + seed.address());
        Await.until("the primary", () -> loginsOn(primary).equals("[]"));

        seed.kill();
        login.set(MongoCredential.createCredential("new", "admin", "secret".toCharArray()));

        assertThat(Await.value("the primary again", () -> Optional.of(loginsOn(primary))))
                .contains("new");
    }

    private static String loginsOn(Server server) {
        return server
                .run(Server.ADMIN, Server.command("connectionStatus"))
                .getDocument("authInfo")
                .getArray("authenticatedUsers")
                .stream()
                .toList()
                .toString();
    }
}
