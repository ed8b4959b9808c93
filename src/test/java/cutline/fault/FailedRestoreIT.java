package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.fault.FailPoints.Trap;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Node;
import java.time.Duration;
import java.time.Instant;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore is cancelled, refused by a server or crossed by an index build, while clients keep writing. */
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

    private static boolean isLeftAloneByClients(String namespace) {
        return namespace.contains("surplus") || namespace.endsWith(RestoreDrill.NOTES);
    }
}
