package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.ClientSession;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restored documents that are past their TTL. Each test has a database of its own, with 10 sessions of which 6 are due. */
class ExpiryIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Restoring cluster;
    private static Node server;
    private static Cli cli;

    @BeforeAll
    static void start() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet()
                .members(1)
                .testCommands()
                .mongodArguments("--setParameter", "ttlMonitorSleepSecs=1"));
        sandbox.init();
        cli = sandbox.cli();
        cli.json("backup");
        cluster = new Restoring(sandbox);
        server = sandbox.cluster().config().primary();
    }

    @Test
    void aCopyKeepsItsDocumentsUntilTheOperatorSaysOtherwise() {
        Snapshot good = rememberAndLetExpire("copy");

        cluster.restore(good, "--only", "copy.sessions", "--as", "copy.before");
        awaitTtlPass();

        assertThat(count("copy", "before")).isEqualTo(10);
        assertThat(cli.run("status").out()).contains("TTL expiry is paused on copy.before");
        assertThat(cli.run("doctor").out()).contains("TTL expiry is paused on copy.before");
        assertThat(cli.json("resume-ttl", "--only", "copy").getList("resumed", String.class))
                .containsExactly("copy.before");
        Await.until("the due documents to expire", () -> count("copy", "before") == 4);
        assertThat(cli.run("status").out()).doesNotContain("copy.before, since");
    }

    @Test
    void nothingExpiresBeforeTheOutcomeIsRecorded() {
        Snapshot good = rememberAndLetExpire("wait");
        Cli.Running restore;
        try (Trap rename = Trap.on(cluster.client(), "renameCollection")) {
            restore = cluster.start(good, "--only", "wait");
            rename.awaitHits(1);
            // The last search of the oplog comes after every change, and before the outcome.
            try (Trap proof = Trap.on(server.client(), "find", "namespace: 'local.oplog.rs', appName: 'cutline'")) {
                Await.until("the switch", () -> count("wait", "sessions") != 4);
                proof.awaitHits(1);
                awaitTtlPass();
                awaitTtlPass();
                assertThat(count("wait", "sessions")).isEqualTo(10);
            }
        }
        restore.await().succeeded();

        Await.until("the due documents to expire", () -> count("wait", "sessions") == 4);
    }

    @Test
    void thePlanCountsWhatIsDue() {
        Snapshot good = rememberAndLetExpire("plan");

        String plan = cli.run("restore", "--dry-run", "--only", "plan", "--time", time(good))
                .succeeded()
                .out();

        assertThat(plan).contains("plan.sessions (6 documents already due)", "plan.guests (3 documents already due)");
    }

    @Test
    void aDocumentThatWouldExpireAgainIsRefused() {
        Snapshot good = rememberAndLetExpire("single");
        run("single", "{delete: 'sessions', deletes: [{q: {_id: 9}, limit: 1}]}");

        Cli.Result due = cli.run("restore", "--yes", "--time", time(good), "--only", "single.sessions", "--id", "0");
        cli.run("restore", "--yes", "--time", time(good), "--only", "single.sessions", "--id", "9")
                .succeeded();

        assertThat(due.status()).isEqualTo(3);
        assertThat(due.err()).contains("past its TTL");
        assertThat(count("single", "sessions")).isEqualTo(4);
    }

    @Test
    void aRestoreToATimeWithinAPauseDoesNotLoseTheTtl() {
        Snapshot good = rememberAndLetExpire("again");
        cluster.restore(good, "--only", "again.sessions", "--keep-ttl-paused");
        Snapshot paused = cluster.remember();
        cli.run("resume-ttl", "--only", "again").succeeded();
        Await.until("the due documents to expire", () -> count("again", "sessions") == 4);

        cluster.restore(paused, "--only", "again.sessions");
        awaitTtlPass();

        assertThat(count("again", "sessions")).isEqualTo(10);
        assertThat(cli.json("resume-ttl", "--only", "again").getList("resumed", String.class))
                .containsExactly("again.sessions");
        Await.until("the due documents to expire again", () -> count("again", "sessions") == 4);
    }

    /** With {@code --from}, the store alone has to know of the pause, and of its end. */
    @Test
    void norDoesOneFromAStore() {
        Snapshot good = rememberAndLetExpire("from");
        cluster.restore(good, "--only", "from.sessions", "--keep-ttl-paused");
        Snapshot paused = cluster.remember();
        cli.run("resume-ttl", "--only", "from").succeeded();
        run("from", "{dropIndexes: 'sessions', index: 'at'}");
        run("from", "{createIndexes: 'sessions', indexes: [{key: {at: 1}, name: 'at'}]}");
        Snapshot plainOnPurpose = cluster.remember();
        String[] options = ObjectArrays.concat(cluster.asSource(), "--only=from.sessions");

        cluster.restore(plainOnPurpose, options);
        assertThat(cli.run("status").out()).doesNotContain("from.sessions");
        cluster.restore(paused, options);

        assertThat(cli.json("resume-ttl", "--only", "from").getList("resumed", String.class))
                .containsExactly("from.sessions");
        Await.until("the due documents to expire", () -> count("from", "sessions") == 4);
    }

    /** The first restore's pause is of the same collection, and must not reach back to the time for undoing it. */
    @Test
    void undoingARewindLeavesAnExpiryOffThatWasOff() {
        run("off", "{create: 'events', clusteredIndex: {key: {_id: 1}, unique: true}, expireAfterSeconds: 3600}");
        Snapshot good = cluster.remember();
        run("off", "{collMod: 'events', expireAfterSeconds: 'off'}");
        run("off", "{insert: 'events', documents: [{_id: {$date: 0}}]}");
        Document done = cli.json("restore", "--yes", "--time", time(good), "--only", "off", "--method", "rewind");

        Attempts.undo(cluster.sandbox(), done, "--only", "off");
        awaitTtlPass();

        assertThat(run("off", "{listCollections: 1}").toJson()).doesNotContain("expireAfterSeconds");
        assertThat(count("off", "events")).isOne();
    }

    /** A fenced command needs the server's global lock, and inside one a collMod must not meet an index build. */
    @Test
    void resumingWaitsForAClientsIndexBuildAndTransaction() {
        Snapshot good = rememberAndLetExpire("busy");
        cluster.restore(good, "--only", "busy.sessions", "--keep-ttl-paused");
        failPoint("alwaysOn");
        Thread build = Thread.startVirtualThread(
                () -> run("busy", "{createIndexes: 'sessions', indexes: [{key: {own: 1}, name: 'own'}]}"));
        Await.until(
                "the build",
                () -> run("busy", "{listIndexes: 'sessions'}").toJson().contains("own"));

        Cli.Running resume = cli.start("resume-ttl", "--only", "busy");
        for (int pass = 0; pass < 4; pass++) {
            awaitTtlPass();
        }
        assertThat(count("busy", "sessions")).isEqualTo(10);
        try (ClientSession session = cluster.client().startSession()) {
            session.startTransaction();
            Menagerie.collection(cluster.client(), "busy", "guests").insertOne(session, new BsonDocument());
            failPoint("off");
            Await.until("the build's end", () -> !build.isAlive());
            for (int pass = 0; pass < 4; pass++) {
                awaitTtlPass();
            }
            session.commitTransaction();
        }
        resume.await().succeeded();

        Await.until("the due documents to expire", () -> count("busy", "sessions") == 4);
        assertThat(run("busy", "{listIndexes: 'sessions'}").toJson()).contains("own");
    }

    private static Snapshot rememberAndLetExpire(String db) {
        long now = System.currentTimeMillis();
        long old = now - Duration.ofDays(1).toMillis();
        server.admin(new Document("setParameter", 1).append("ttlMonitorEnabled", false));
        for (String name : new String[] {"sessions", "guests"}) {
            Menagerie.insert(
                    cluster.client(),
                    db,
                    name,
                    10,
                    i -> "{_id: %d, guest: %b, at: {$date: %d}}".formatted(i, i % 2 == 0, i < 6 ? old : now));
        }
        run(db, "{createIndexes: 'sessions', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: 3600}]}");
        run(
                db,
                "{createIndexes: 'guests', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: 3600,"
                        + " partialFilterExpression: {guest: true}}]}");
        Snapshot good = cluster.remember();
        server.admin(new Document("setParameter", 1).append("ttlMonitorEnabled", true));
        Await.until("the due documents to expire", () -> count(db, "sessions") == 4);
        return good;
    }

    private static void awaitTtlPass() {
        long before = ttlPasses();
        Await.until("a whole pass of the TTL monitor", () -> ttlPasses() > before + 1);
    }

    private static long ttlPasses() {
        return server.admin(new Document("serverStatus", 1))
                .getEmbedded(List.of("metrics", "ttl", "passes"), Number.class)
                .longValue();
    }

    private static void failPoint(String mode) {
        server.admin(new Document("configureFailPoint", "hangAfterInitializingIndexBuild").append("mode", mode));
    }

    private static String time(Snapshot snapshot) {
        return ClusterTime.of(snapshot.time()).toString();
    }

    private static long count(String db, String name) {
        return Menagerie.collection(cluster.client(), db, name).countDocuments();
    }

    private static BsonDocument run(String db, String command) {
        return Menagerie.run(cluster.client(), db, command);
    }
}
