package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.restore.Wiretap.Held;
import cutline.restore.Wiretap.Sent;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An agent or a router freezes with one command on its way. Others finish the restore, clients move on, and it arrives. */
class FrozenSenderIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    /** Longer than the agents take to look at the write block. */
    private static final Duration TIME_TO_DO_HARM = Duration.ofSeconds(7);

    private static final String DB = "shop";

    private static Restoring cluster;
    private static Wiretap wiretap;

    @BeforeAll
    static void start() throws IOException {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.sharded(0)
                .configShard()
                .routers(2)
                .testCommands()
                .mongodArguments("--setParameter", "ttlMonitorSleepSecs=1"));
        wiretap = new Wiretap(LAB, sandbox);
        cluster = new Restoring(sandbox);
        sandbox.init();
        sandbox.cli().json("backup");
    }

    @AfterEach
    void tidy() {
        block(false);
        run("{dropDatabase: 1}");
    }

    @Test
    void aLeadersLateTtlDeletesNothing() {
        Snapshot good = sessionsWithTtl();
        Held ttl = wiretap.freezeSenderOf(mentions("collMod", "3600"));
        restore(good, "--method load").await().succeeded();
        cluster.assertHolds(good);

        assertLongerTtlOutlasts(ttl);
    }

    @Test
    void expiryResumesThoughTheLeaderStopsJustThen() {
        Snapshot good = sessionsWithTtl();
        Held ttl = wiretap.freezeSenderOf(mentions("collMod", "3600"));
        restore(good, "--method load --only shop").await().succeeded();
        cluster.assertHolds(good);

        assertLongerTtlOutlasts(ttl);
    }

    @Test
    void aLateIndexBuildBringsNothingBack() {
        Snapshot good = sessionsWithTtl();
        run("{dropIndexes: 'sessions', index: 'at'}");
        Held build = wiretap.freezeSenderOf(mentions("\"createIndexes\": \"sessions\""));
        restore(good, "--method rewind").await().succeeded();
        cluster.assertHolds(good);
        run("{dropIndexes: 'sessions', index: 'at'}");

        assertChangesNothing(build);
    }

    @Test
    void aLateDropTakesNothingFromAnAcceptedMixture() {
        Snapshot good = sessionsWithTtl();
        Menagerie.insert(cluster.client(), DB, "later", 1, _ -> "{_id: 'before'}");
        Held drop = wiretap.freezeSenderOf(mentions("\"drop\": \"later\""));
        Menagerie.run(
                cluster.sandbox().cluster().config().primary().client(),
                "admin",
                "{configureFailPoint: 'failCommand', mode: {times: 1}, data: {failCommands: ['drop'], errorCode: 8,"
                        + " namespace: 'shop.later', appName: 'cutline'}}");
        assertThat(restore(good, "--method load").await().toString()).contains("mixed state");

        Cli.Result accepted = cluster.sandbox().cli().run("accept-dirty", "--yes");
        Menagerie.insert(cluster.client(), DB, "later", 1, _ -> "{_id: 'after'}");

        assertChangesNothing(drop);
        assertThat(accepted.succeeded().err()).contains("shop.later may still arrive");
    }

    @Test
    void aLateBlockLeavesTheOperatorsInPlace() {
        Snapshot good = sessionsWithTtl();
        Held request = wiretap.freezeSenderOf(mentions("setUserWriteBlockMode", "\"global\": true"));
        restore(good, "--method load").await().succeeded();
        block(true);
        Uninterruptibles.sleepUninterruptibly(TIME_TO_DO_HARM);
        boolean keptWhileFrozen = isBlocked();
        wake(request);

        assertThat(keptWhileFrozen).isTrue();
        assertThat(cluster.sandbox().cli().run("status").out()).contains("User writes are blocked");
        assertThat(isBlocked()).isTrue();
    }

    @Test
    void anOperatorsBlockOutlastsALateLift() {
        Snapshot good = sessionsWithTtl();
        Held request = wiretap.freezeSenderOf(mentions("setUserWriteBlockMode", "\"global\": false"));
        Cli.Result result = restore(good, "--method load").await().succeeded();
        block(true);
        wake(request);

        assertThat(result.out()).contains("lift the write block was never answered");
        assertThat(isBlocked()).isTrue();
    }

    @Test
    void aFrozenRoutersLateRenameLeavesTheClientsOwn() {
        Menagerie.run(cluster.client(), "admin", "{shardCollection: 'shop.sessions', key: {_id: 1}}");
        Snapshot good = sessionsWithTtl();
        String rename = "{renameCollection: 'shop.sessions', to: 'shop.visits'}";
        Menagerie.run(cluster.client(), "admin", rename);
        Held late = wiretap.freezeReceiverOf(mentions("\"renameCollection\": \"shop.visits\""));
        restore(good, "--method rewind").await().succeeded();
        Menagerie.run(cluster.client(), "admin", rename);

        assertChangesNothing(late);
    }

    @Test
    void aFrozenRoutersLateBlockIsLifted() {
        Snapshot good = sessionsWithTtl();
        Held request = wiretap.freezeReceiverOf(mentions("setUserWriteBlockMode", "\"global\": true"));
        restore(good, "--method load").await().succeeded();
        wake(request);

        Await.until("writes to be let through", Duration.ofSeconds(30), () -> !isBlocked());
        cluster.assertHolds(good);
    }

    private static Snapshot sessionsWithTtl() {
        Menagerie.insert(cluster.client(), DB, "sessions", 10, i -> "{_id: %d}".formatted(i));
        run("{createIndexes: 'sessions', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: 3600}]}");
        return cluster.remember();
    }

    private static void assertLongerTtlOutlasts(Held ttl) {
        run("{collMod: 'sessions', index: {name: 'at', expireAfterSeconds: 31536000}}");
        long yesterday = System.currentTimeMillis() - Duration.ofDays(1).toMillis();
        Menagerie.insert(cluster.client(), DB, "sessions", 10, _ -> "{at: {$date: %d}}".formatted(yesterday));
        assertChangesNothing(ttl);
    }

    private static void assertChangesNothing(Held command) {
        Snapshot later = cluster.judge().now();
        wake(command);
        assertThat(cluster.judge().compare(later)).isEmpty();
    }

    private static void wake(Held command) {
        Sent sent = command.await();
        command.deliver();
        sent.server().resume();
        sent.agent().resume();
        Uninterruptibles.sleepUninterruptibly(TIME_TO_DO_HARM);
    }

    /** The agents try the command's router first, which is not the test's own. */
    private static Cli.Running restore(Snapshot to, String options) {
        Sandbox sandbox = cluster.sandbox();
        String command = "restore --yes --no-wait --time " + ClusterTime.of(to.time()) + " " + options;
        String id = sandbox.cli()
                .with("CUTLINE_CLUSTER", sandbox.cluster().routers().getLast().uri())
                .json(command.split(" "))
                .getString("id");
        return sandbox.cli().start("wait", id);
    }

    private static Predicate<BsonDocument> mentions(String... texts) {
        return command ->
                !command.containsKey("aggregate") && Arrays.stream(texts).allMatch(command.toJson()::contains);
    }

    private static void block(boolean blocked) {
        Menagerie.run(cluster.client(), "admin", "{setUserWriteBlockMode: 1, global: %b}".formatted(blocked));
    }

    private static boolean isBlocked() {
        return !cluster.config("user_writes_critical_sections").isEmpty();
    }

    private static void run(String command) {
        Menagerie.run(cluster.client(), DB, command);
    }
}
