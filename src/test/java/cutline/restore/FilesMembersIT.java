package cutline.restore;

import static cutline.kit.Reconfiguration.rejoin;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoDatabase;
import cutline.base.Parallel;
import cutline.kit.Lab;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.bson.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores by files on members that are not like the others: syncing, supervised, busy, delayed or without indexes. */
class FilesMembersIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String NO_VOTE = "{priority: 0, votes: 0}";
    private static final String AFTER_CLONING = "initialSyncHangAfterDataCloning";
    private static final String WHILE_INDEXING = "hangAfterStartingIndexBuild";

    /** The guard rests on every release keeping its limit on a document's size while it syncs. */
    @Test
    void anInitialSyncThatClonedOnlyTheWitnessesCannotPassTheArm() {
        List<String> versions = List.of("7.0.34", "8.0.23", "8.3.7");
        Parallel.forEach(versions.size(), versions, FilesMembersIT::syncAcrossTheArm);
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // It ends with the executor.
    void aSupervisorRestartsMembersThatAreBuildingAnIndex() {
        FilesDrill drill = new FilesDrill(LAB.sandboxWithoutAgents(
                ClusterSpec.replicaSet().version("7.0.34").withoutLogins().testCommands()));
        Node first = drill.set.members().getFirst();
        drill.sandbox.startAgent(first, AgentSpec.beside(first).withoutRestarts());
        Await.until("the doctor to say so", () -> doctor(drill).contains("neither --supervised nor --start-command"));
        for (Node member : drill.set.members()) {
            drill.sandbox.startAgent(
                    member, AgentSpec.beside(member).withoutRestarts().withArguments("--supervised"));
        }
        Await.until("the doctor to be content", () -> doctor(drill).contains("each agent may restart its member"));
        MongoDatabase other = drill.sandbox.cluster().client().getDatabase("other");
        other.getCollection("busy").insertOne(new Document("n", 1));
        drill.set.members().forEach(member -> failPoint(member, WHILE_INDEXING, "alwaysOn"));
        Thread.startVirtualThread(() -> Await.until(
                "the index",
                () -> other.runCommand(Document.parse("{createIndexes: 'busy', indexes: [{key: {n: 1}, name: 'n'}]}"))
                        .containsKey("ok")));
        drill.set.members().forEach(member -> awaitFailPoint(member, WHILE_INDEXING));

        try (ScheduledExecutorService supervisor = Executors.newSingleThreadScheduledExecutor()) {
            supervisor.scheduleWithFixedDelay(
                    () -> drill.set.members().forEach(member -> member.process().start()),
                    0,
                    20,
                    TimeUnit.MILLISECONDS);
            drill.startRestore("--only", "shop.orders").await().succeeded();
        }

        Await.until(
                "the customer's index",
                () -> other.getCollection("busy").find().hintString("n").first() != null);
        other.drop();
        drill.assertRestored();
    }

    @Test
    @Tag("soak")
    void aDelayedMemberAndOneWithoutIndexesTakeTheirFilesWithoutASync() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(
                ClusterSpec.replicaSet().withoutLogins().members(5));
        ReplicaSet set = sandbox.cluster().config();
        Node indexless = set.members().get(3);
        Node delayed = set.members().get(4);
        rejoin(set, indexless, "{hidden: true, priority: 0, votes: 0, buildIndexes: false}");
        rejoin(set, delayed, "{hidden: true, priority: 0, votes: 0, secondaryDelaySecs: 30}");
        FilesDrill drill = new FilesDrill(sandbox);
        List<Long> syncs = set.members().stream().map(FilesDrill::initialSyncs).toList();

        drill.startRestore().await().succeeded();

        assertThat(FilesDrill.side(delayed)).as("its files outlive the restore").exists();
        drill.awaitAgentLog(delayed, "swapped in the files");
        drill.assertRestored();
        assertThat(set.members().stream().map(FilesDrill::initialSyncs)).isEqualTo(syncs);
    }

    @Test
    @Tag("soak")
    void aDelayedMemberThatMissedItsFilesIsLeftToTheOperator() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().withoutLogins());
        ReplicaSet set = sandbox.cluster().config();
        Node delayed = set.members().getLast();
        rejoin(set, delayed, "{hidden: true, priority: 0, votes: 0, secondaryDelaySecs: 5}");
        FilesDrill drill = new FilesDrill(sandbox);
        sandbox.agent(delayed).kill();
        drill.startRestore().await().succeeded();
        Await.until("the arm to stop it", () -> !delayed.process().isAlive());

        drill.restartAgent(delayed);

        drill.awaitStatus("would end its delayed copy");
        assertThat(delayed.dataFolder().resolve("WiredTiger.wt")).exists();
        delayed.wipe();
        delayed.start();
        drill.assertRestored();
    }

    @Test
    @Tag("soak")
    void membersBesideAnArbiterRestartInTurn() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().withoutLogins());
        ReplicaSet set = sandbox.cluster().config();
        set.primary().admin(Document.parse("{setDefaultRWConcern: 1, defaultWriteConcern: {w: 'majority'}}"));
        rejoin(set, set.members().getLast(), "{arbiterOnly: true}");
        FilesDrill drill = new FilesDrill(sandbox);

        drill.startRestore().await().succeeded();

        for (Node member : set.members().subList(0, 2)) {
            Await.until(member + " to have every order", () -> FilesDrill.countOn(member) == FilesDrill.ORDERS);
        }
    }

    private static void syncAcrossTheArm(String version) {
        Sandbox sandbox = LAB.sandboxWithoutAgents(
                ClusterSpec.replicaSet().members(4).version(version).testCommands());

        ReplicaSet set = sandbox.cluster().config();
        Node syncing = set.members().getLast();
        rejoin(set, syncing, NO_VOTE);
        FilesDrill drill = new FilesDrill(sandbox);
        sandbox.agent(syncing).kill();
        syncing.wipe();
        drill.holdStarts();
        Cli.Running restore = drill.startRestore();
        drill.awaitStopped();

        // It learns of its set from the others, so it cannot begin before the fail point is on.
        List<Node> others = set.members().subList(0, 3);
        others.forEach(Node::pause);
        syncing.start();
        failPoint(syncing, AFTER_CLONING, "alwaysOn");
        others.forEach(Node::resume);
        awaitFailPoint(syncing, AFTER_CLONING);
        syncing.pause();
        drill.releaseStarts();
        restore.await().succeeded();
        syncing.resume();
        failPoint(syncing, AFTER_CLONING, "off");

        Await.until(syncing + " to serve", () -> {
            syncing.process().start();
            return syncing.isSecondary();
        });
        assertThat(FilesDrill.countOn(syncing)).as(version).isEqualTo(FilesDrill.ORDERS);
        assertThat(syncing.process().log()).as(version).contains("BSONObjectTooLarge: error applying batch");
        drill.assertRestored();
    }

    private static String doctor(FilesDrill drill) {
        return drill.sandbox.cli().run("doctor").out().replaceAll("\\s+", " ");
    }

    private static void failPoint(Node member, String name, String mode) {
        Await.until(
                name + " to be " + mode,
                () -> member.admin(new Document("configureFailPoint", name).append("mode", mode))
                        .containsKey("ok"));
    }

    private static void awaitFailPoint(Node member, String name) {
        member.admin(new Document("waitForFailPoint", name)
                .append("timesEntered", 1)
                .append("maxTimeMS", Await.PATIENCE.toMillis()));
    }
}
