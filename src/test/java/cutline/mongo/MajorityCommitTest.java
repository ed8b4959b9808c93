package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import com.mongodb.MongoWriteConcernException;
import com.mongodb.ServerAddress;
import com.mongodb.bulk.WriteConcernError;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.connection.ClusterConnectionMode;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ClusterType;
import com.mongodb.connection.ServerConnectionState;
import com.mongodb.connection.ServerDescription;
import com.mongodb.connection.ServerType;
import cutline.bson.Fields;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** What becomes of a commit for which the driver has stopped waiting. */
class MajorityCommitTest {
    private static final ServerAddress ADDRESS = new ServerAddress("127.0.0.1", 1);

    @Test
    void oneThroughARouterOutlastsALag() {
        MongoWriteConcernException timeout = new MongoWriteConcernException(
                new WriteConcernError(64, "WriteConcernFailed", "timed out", Fields.of("wtimeout", true)),
                null,
                ADDRESS,
                List.of());
        AtomicBoolean lags = new AtomicBoolean(true);
        ClientSession session = Reflection.newProxy(ClientSession.class, (_, method, _) -> {
            if (method.getName().equals("commitTransaction") && lags.getAndSet(false)) {
                throw timeout;
            }
            return null;
        });

        Throwable failure = catchThrowable(() -> MajorityCommit.commit(router(), session));

        assertThat(lags).isFalse();
        assertThat(failure).isNull();
    }

    private static Endpoint router() {
        ServerDescription mongos = ServerDescription.builder()
                .address(ADDRESS)
                .type(ServerType.SHARD_ROUTER)
                .state(ServerConnectionState.CONNECTED)
                .ok(true)
                .build();
        MongoClient client = Reflection.newProxy(
                MongoClient.class,
                (_, _, _) ->
                        new ClusterDescription(ClusterConnectionMode.SINGLE, ClusterType.SHARDED, List.of(mongos)));
        return new Endpoint(new Server(new RenewedClient(() -> null, (_, _) -> client), new Gossip()), () -> {});
    }
}
