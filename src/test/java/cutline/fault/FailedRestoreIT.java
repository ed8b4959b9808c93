package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.control.Holder;
import cutline.control.Result;
import cutline.fault.FailPoints.Trap;
import cutline.kit.Lab;
import cutline.kit.StoredObjects;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore is cancelled, refused by a server, given damaged objects or rolled back, while clients keep writing. */
class FailedRestoreIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration LONGER_THAN_A_COMMAND = Duration.ofSeconds(10);
    private static final Duration MOMENT = Duration.ofSeconds(3);
    private static final int FAILED = 1;
    private static final int REFUSED = 3;

    private static RestoreDrill restores;
    private static Drill drill;

    @BeforeAll
    static void start() throws Exception {
        restores = new RestoreDrill(LAB);
        drill = restores.drill;
    }

    @BeforeEach
    void wreck() {
        restores.wreck();
    }

    @ParameterizedTest
    @ValueSource(strings = {RestoreDrill.LOAD, RestoreDrill.REWIND})
    void cancelWorksUntilTheFirstLiveChangeAndNotAfter(String method) {
        Snapshot wrecked = drill.judge.now().only(FailedRestoreIT::isLeftAloneByClients);
        Trap block = FailPoints.delayNext(restores.router(), "setUserWriteBlockMode", LONGER_THAN_A_COMMAND);
        String cancelled = restores.start(method);
        block.awaitHit();
        drill.cli().json("cancel");

        assertThat(restores.awaitEnd(cancelled).reason()).contains("cancelled", "No live data was changed");
        FailPoints.clear(restores.router());
        Drill.sleepUntil(Instant.now().plus(MOMENT));
        restores.awaitWritable();
        assertThat(wrecked.differencesTo(drill.judge.now().only(FailedRestoreIT::isLeftAloneByClients)))
                .isEmpty();

        Trap rename = FailPoints.delayNext(restores.router(), "renameCollection", LONGER_THAN_A_COMMAND);
        String restore = restores.start(method);
        rename.awaitHit();
        Cli.Result tooLate = drill.cli().run("cancel");

        assertThat(tooLate.status()).as(tooLate.toString()).isEqualTo(REFUSED);
        assertThat(tooLate.err()).contains("cutline wait " + restore).doesNotContain("restore to");
        restores.requireExact(restore);
    }

    @ParameterizedTest
    @ValueSource(strings = {RestoreDrill.LOAD, RestoreDrill.REWIND})
    void aFailureHalfwaySaysSoAndRunningItAgainRepairsIt(String method) {
        Node server = restores.router();
        FailPoints.refuseAll(server, "renameCollection");
        String failed = restores.start(method);

        Cli.Result told = drill.cli().run("wait", failed, "--json");
        FailPoints.clear(server);
        assertThat(told.status()).as(told.toString()).isEqualTo(FAILED);
        assertThat(told.json().getString("reason"))
                .contains("mixed state", "writes stay blocked", "Run the restore again");
        assertThatThrownBy(restores::write).hasMessageContaining("User writes blocked");
        assertThat(drill.cli().run("backup").status()).isEqualTo(REFUSED);
        String mixed = ClusterTime.of(drill.judge.time()).toString();

        restores.requireExact(restores.start(method));
        assertThat(drill.cli().run("restore", "--yes", "--time", mixed).status())
                .isEqualTo(REFUSED);
    }

    @ParameterizedTest
    @ValueSource(strings = {RestoreDrill.LOAD, RestoreDrill.REWIND})
    void aDamagedObjectFailsItBeforeAnyLiveChange(String method) throws IOException {
        if (method.equals(RestoreDrill.REWIND)) {
            // A primary that has led since the time would give the documents itself, and the damage need not be met.
            for (String shard : List.of(Drill.SHARD, Drill.OTHER_SHARD)) {
                ReplicaSet group = drill.cluster.group(shard);
                group.stepUp(group.secondaries().getFirst());
            }
        }
        List<Path> objects;
        String restore;
        // An agent that met the damage before the order would withdraw the time, and the command would refuse it.
        try (Rule _ = drill.store.inject(FailedRestoreIT::isAnAgentsReadOfData, Fault.HOLD)) {
            restore = restores.start(method);
            objects = StoredObjects.large(drill.sandbox);
            StoredObjects.flipABitInEach(objects);
        }
        Result result;
        try {
            result = restores.awaitEnd(restore);
        } finally {
            StoredObjects.flipABitInEach(objects);
        }

        assertThat(result.done()).isFalse();
        assertThat(result.reason())
                .contains("cannot read stored object", "/slots/", "checksum", "No live data was changed");
        restores.awaitWritable();
        // The agents may have met the damage too, withdrawn its times and begun a new image.
        awaitIdle();
        drill.cli().run("verify").succeeded();
        awaitIdle();
        restores.requireExact(restores.start(method));
    }

    @ParameterizedTest
    @ValueSource(strings = {RestoreDrill.LOAD, RestoreDrill.REWIND})
    void anIndexThatAClientBuildsPastTheBlockFailsIt(String method) {
        Trap rename = FailPoints.delayNext(restores.router(), "renameCollection", LONGER_THAN_A_COMMAND);
        String failed = restores.start(method);
        rename.awaitHit();
        MongoDatabase onShard = restores.home().primary().client().getDatabase(Tollmere.DATABASE);
        Await.until(
                "the notes to be restored",
                () -> onShard.getCollection(RestoreDrill.NOTES).countDocuments() == 1);
        onShard.runCommand(Document.parse(
                "{createIndexes: '%s', indexes: [{key: {a: 1}, name: 'a'}], mayBypassWriteBlocking: true}"
                        .formatted(RestoreDrill.NOTES)));

        assertThat(restores.awaitEnd(failed).reason()).contains("past the write block", "mixed state");
        restores.requireExact(restores.start(method));
    }

    /** The successor finds the view gone, but only on a primary whose last writes are about to be rolled back. */
    @ParameterizedTest
    @ValueSource(strings = {RestoreDrill.LOAD, RestoreDrill.REWIND})
    void aChangeThatIsRolledBackAfterATakeoverIsMadeAgain(String method) {
        ReplicaSet home = restores.home();
        Node primary = home.primary();
        List<Node> secondaries = home.secondaries();
        Trap removal = FailPoints.delayNext(primary, "applyOps", MOMENT);
        String restore = restores.start(method);
        removal.awaitHit();
        secondaries.forEach(Drill::stopReplication);
        Await.until("the view to go", () -> !namesOn(primary).contains(RestoreDrill.SURPLUS_VIEW));
        Holder leader = drill.holder(restore, Drill.CONFIG);
        drill.agent(leader).stop();
        drill.holderAfter(restore, Drill.CONFIG, leader.token());
        Drill.sleepUntil(Instant.now().plus(MOMENT.multipliedBy(2)));

        primary.kill();
        secondaries.forEach(Drill::startReplication);
        home.primary();
        primary.start();
        drill.agent(leader).start();
        home.awaitHealthy();

        restores.requireExact(restore);
    }

    private static boolean isAnAgentsReadOfData(StoreCall call) {
        return call.isGet()
                && call.target().contains("/slots/")
                && drill.sandbox.agents().stream()
                        .anyMatch(agent -> agent.handle().pid() == call.pid());
    }

    private static void awaitIdle() {
        Await.until("the lock", () -> drill.cli().json("status").get("operation") == null);
    }

    private static boolean isLeftAloneByClients(String namespace) {
        return namespace.contains("surplus") || namespace.endsWith(RestoreDrill.NOTES);
    }

    private static List<String> namesOn(Node member) {
        return member.client()
                .getDatabase(Tollmere.DATABASE)
                .listCollectionNames()
                .into(new ArrayList<>());
    }
}
