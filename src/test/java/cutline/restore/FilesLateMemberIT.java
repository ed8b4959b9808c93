package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoException;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.archive.Archive;
import cutline.archive.Pin;
import cutline.control.LateMember;
import cutline.kit.ChangedSource;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.store.ObjectStore;
import cutline.store.server.LocalStore;
import java.io.IOException;
import java.nio.file.Path;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Members that a restore by files goes on without take their files afterwards, with no initial sync. */
class FilesLateMemberIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aSlowMemberAndThenOneThatWasDownFollowLater() throws IOException {
        FilesDrill drill = new FilesDrill(LAB.sandboxWithoutAgents(ClusterSpec.replicaSet()));
        Node late = drill.set.secondaries().getFirst();
        long syncs = FilesDrill.initialSyncs(late);

        goOnWithoutASlowBuild(drill, late);
        goOnWithoutAMemberThatIsDown(drill, late);

        assertThat(FilesDrill.initialSyncs(late)).isEqualTo(syncs);
        assertKeepsAWriteThroughACrash(drill, late);
    }

    @Test
    void aMemberThatIsDownGetsItsKeysFromThePrimary() {
        FilesDrill drill = new FilesDrill(LAB.sandboxWithoutAgents(ClusterSpec.replicaSet()));
        drill.orders().insertOne(BsonDocument.parse("{_id: 'noted', note: 'running cats'}"));
        drill.orders().createIndex(BsonDocument.parse("{note: 'text'}"));
        Restoring files = new Restoring(drill.sandbox, "files");
        Snapshot good = files.remember();
        Node away = drill.set.secondaries().getFirst();
        long syncs = FilesDrill.initialSyncs(away);
        drill.sandbox.agent(away).kill();
        away.stop();
        drill.damage();
        files.restore(good);

        drill.restartAgent(away);
        drill.awaitSwapPlan(away);
        away.process().start();

        Await.until("its pin to go", () -> !isPinned(drill));
        drill.assertHolds(good);
        assertThat(FilesDrill.initialSyncs(away)).isEqualTo(syncs);
        assertThat(drill.sandbox.cli().run("events").out()).doesNotContain("cannot write the index");
    }

    /** Its replication is held, so that it neither passes the arm nor exits. */
    @Test
    void aMemberWithNoAgentServesNoReadOnceTheRestoreIsDone() {
        FilesDrill drill =
                new FilesDrill(LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().testCommands()));
        Node late = drill.set.secondaries().getFirst();
        drill.sandbox.agent(late).kill();
        Document hold = new Document("configureFailPoint", "stopReplProducer");
        late.admin(new Document(hold).append("mode", "alwaysOn"));

        drill.startRestore().await().succeeded();

        Await.until("it to be out of service", () -> !late.isSecondary());
        assertThat(late.admin(new Document("replSetGetStatus", 1)).getInteger("myState"))
                .as("RECOVERING")
                .isEqualTo(3);
        assertThatThrownBy(() -> FilesDrill.countOn(late)).isInstanceOf(MongoException.class);

        drill.restartAgent(late);
        late.admin(new Document(hold).append("mode", "off"));
        drill.assertRestored();
    }

    private static void goOnWithoutASlowBuild(FilesDrill drill, Node slow) throws IOException {
        Path hold = LAB.newFolder().resolve("hold");
        Folders.write(hold, "");
        Path neverEnds = new ChangedSource(
                        "restore/files/member/MemberBuild.java",
                        "if (finished) {",
                        "if (new java.io.File(\"%s\").exists()) { clock.sleep(AWAIT); return false; } if (finished) {"
                                .formatted(hold))
                .buildInto(LAB.newFolder());
        drill.sandbox.startAgent(slow, drill.agentSpec(slow).launchedBy(neverEnds));

        String reason = drill.startRestore("--wait-for", "majority")
                .await()
                .succeeded()
                .json()
                .getString("reason");

        assertThat(reason).contains("It went on without " + slow.address());
        assertThat(drill.sandbox.cli().run("events").out()).contains("slower than the others");
        Await.until("the arm to stop it", () -> !slow.process().isAlive());
        Folders.delete(hold);
        drill.assertRestored();
        Await.until("its pin to go", () -> !isPinned(drill));
    }

    private static void goOnWithoutAMemberThatIsDown(FilesDrill drill, Node away) {
        drill.sandbox.agent(away).kill();
        away.stop();
        drill.startRestore().await().succeeded();

        drill.awaitStatus("A restore went on without");
        assertThat(isPinned(drill)).isTrue();
        drill.orders().deleteOne(Filters.eq(5));
        Await.until(
                "forget",
                () -> drill.sandbox
                                .cli()
                                .run("forget", "shop.orders", "--id", "5", "--yes")
                                .status()
                        == 0);
        Snapshot erased = drill.now();
        drill.restartAgent(away);
        drill.awaitSwapPlan(away);
        away.process().start();

        Await.until("its pin to go", () -> !isPinned(drill));
        drill.assertHolds(erased);
        assertThat(drill.sandbox.cli().run("status").out()).doesNotContain("A restore went on without");
    }

    /** The swap had the server cut its oplog, which it must do only once. */
    private static void assertKeepsAWriteThroughACrash(FilesDrill drill, Node member) {
        drill.orders()
                .withWriteConcern(WriteConcern.W3.withJournal(true))
                .insertOne(BsonDocument.parse("{_id: 'later'}"));
        MongoCollection<Document> own =
                member.client().getDatabase(FilesDrill.DB).getCollection("orders");
        drill.set.members().forEach(Node::kill);
        member.start();
        Await.until("it alone to have the write", () -> own.countDocuments(Filters.eq("later")) == 1);
    }

    private static boolean isPinned(FilesDrill drill) {
        try (ObjectStore store =
                LocalStore.connect(drill.sandbox.store().endpoint(), cutline.lab.sandbox.LocalStore.PREFIX)) {
            return new Archive(store)
                    .ledger().read().pins().stream().map(Pin::operation).anyMatch(LateMember::isPin);
        }
    }
}
