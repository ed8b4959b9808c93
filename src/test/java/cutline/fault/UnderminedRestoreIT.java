package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.Holder;
import cutline.control.Result;
import cutline.fault.FailPoints.Trap;
import cutline.kit.Lab;
import cutline.kit.StoredObjects;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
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
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore is given damaged objects, or has a change rolled back, while clients keep writing. */
class UnderminedRestoreIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration MOMENT = Duration.ofSeconds(3);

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
        try (Rule _ = drill.store.inject(UnderminedRestoreIT::isAnAgentsReadOfData, Fault.HOLD)) {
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

    private static List<String> namesOn(Node member) {
        return member.client()
                .getDatabase(Tollmere.DATABASE)
                .listCollectionNames()
                .into(new ArrayList<>());
    }
}
