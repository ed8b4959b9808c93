package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.CaseFormat;
import com.mongodb.ConnectionString;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoExecutionTimeoutException;
import cutline.base.SystemClock;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What Cutline assumes of the server and the driver, put to the real ones. */
class ServerHabitsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    /** A server cannot fake the first four and has no name for the next two, and the driver hides the last one's. */
    private static final Set<String> UNCHECKED = Set.of(
            "UUID_MISMATCH",
            "STALE_CONFIG",
            "DUPLICATE_KEY",
            "DOCUMENT_INVALID",
            "ROLE_EXISTS",
            "USER_EXISTS",
            "TIME_LIMIT");

    private static final Map<String, String> SERVER_NAMES = Map.of(
            "NOW_A_VIEW", "CommandNotSupportedOnView",
            "TOO_LARGE_FOR_CACHE", "TransactionTooLargeForCache",
            "MIXED_SCHEMA", "CannotInsertTimeseriesBucketsWithMixedSchema");

    private static LocalCluster servers;
    private static Node member;
    private static Server primary;

    @BeforeAll
    static void start() {
        servers = LAB.cluster(ClusterSpec.replicaSet().members(1).testCommands());
        member = servers.members().getFirst();
        primary = LAB.closing(Cluster.connect(new ConnectionString(servers.uri())))
                .config();
    }

    @Test
    void everyErrorCodeMeansWhatItsNameSays() throws IllegalAccessException {
        for (Field code : ErrorCodes.class.getFields()) {
            String name = code.getName();
            if (!UNCHECKED.contains(name)) {
                member.admin(Document.parse(
                        "{configureFailPoint: 'failCommand', mode: {times: 1}, data: {failCommands: ['ping'], appName: 'cutline', errorCode: %d}}"
                                .formatted(code.getInt(null))));
                MongoCommandException error = catchThrowableOfType(
                        MongoCommandException.class, () -> primary.run(Server.ADMIN, Server.command("ping")));
                assertThat(error.getErrorCodeName())
                        .isEqualTo(SERVER_NAMES.getOrDefault(
                                name, CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name)));
            }
        }
    }

    @Test
    void aNoOpWaitsForALockThatTheServerWouldNotWaitFor() {
        member.admin(Document.parse("{fsync: 1, lock: true}"));
        CompletableFuture<?> waiters;
        try {
            assertThatThrownBy(() ->
                            primary.run(Server.ADMIN, NoOp.command().append("writeConcern", Fields.of("w", 1))))
                    .hasMessageContaining("LockFailed");
            waiters = CompletableFuture.allOf(
                    CompletableFuture.runAsync(() -> NoOp.write(primary), Thread::startVirtualThread),
                    CompletableFuture.runAsync(
                            new Endpoint(primary, () -> {})::awaitMajority, Thread::startVirtualThread));
            new SystemClock().sleep(Duration.ofMillis(500));
        } finally {
            member.admin(new Document("fsyncUnlock", 1));
        }
        assertThat(waiters).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void aClustersDefaultReadConcernHidesNoWrite() {
        member.admin(Document.parse("{setDefaultRWConcern: 1, defaultReadConcern: {level: 'majority'}}"));
        servers.client().getDatabase("db").createCollection("recent");
        member.admin(Document.parse("{configureFailPoint: 'disableSnapshotting', mode: 'alwaysOn'}"));
        try {
            primary.run("db", BsonDocument.parse("{insert: 'recent', documents: [{}], writeConcern: {w: 1}}"));

            assertThat(new Endpoint(primary, () -> {}).find("db", "recent", new BsonDocument()))
                    .hasSize(1);
        } finally {
            member.admin(Document.parse("{configureFailPoint: 'disableSnapshotting', mode: 'off'}"));
        }
    }

    /** Without logins, or for root, the server applies no such limit. */
    @Test
    void aClustersDefaultTimeLimitEndsNoScan() {
        LocalCluster secured = LAB.cluster(ClusterSpec.replicaSet().members(1).keyFile());
        secured.admin(Document.parse("{createUser: 'agent', pwd: 'secret', roles: ['backup', 'clusterMonitor']}"));
        secured.client().getDatabase("db").getCollection("c").insertOne(new Document());
        String address = secured.members().getFirst().address();
        Server asAgent = LAB.closing(new Connector(new ConnectionString("mongodb://agent:secret@" + address)))
                .asGiven();
        secured.admin(Document.parse("{setClusterParameter: {defaultMaxTimeMS: {readOperations: 200}}}"));
        BsonDocument slow = BsonDocument.parse("{find: 'c', filter: {$where: 'sleep(600) || true'}}");

        assertThatThrownBy(() -> asAgent.run("db", slow)).isInstanceOf(MongoExecutionTimeoutException.class);
        try (RawCursor cursor = asAgent.open("db", slow)) {
            assertThat(cursor.batch()).hasSize(1);
        }
    }

    @Test
    void anApplicationsLimitsInTheUriAreIgnored() {
        servers.client().getDatabase("db").getCollection("c").insertMany(List.of(new Document(), new Document()));
        ConnectionString uri = new ConnectionString(member.uri() + "/?maxPoolSize=1&TimeoutMS=9000&w=0");
        List<byte[]> read = new ArrayList<>();
        try (Cluster cluster = Cluster.connect(uri);
                RawCursor cursor = cluster.config().open("db", BsonDocument.parse("{find: 'c', batchSize: 1}"))) {
            cursor.forEach(read::add);
        }
        assertThat(read).hasSize(2);
    }
}
