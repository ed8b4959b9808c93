package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.mongodb.client.model.Filters;
import cutline.filebuild.BuiltCollection;
import cutline.filebuild.BuiltFiles;
import cutline.kit.ChangedSource;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.wiredtiger.swap.MemberFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Agents and members die and freeze at each step of a restore by files. Each case ends with three whole members. */
class FilesFaultsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static FilesDrill drill;
    private static ReplicaSet set;
    private static Path diesInMidSwap;

    @BeforeAll
    static void backUp() throws IOException {
        drill = new FilesDrill(
                LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().electionTimeout(Duration.ofSeconds(3))));
        set = drill.set;
        diesInMidSwap = new ChangedSource(
                        "restore/files/member/LockedMemberDisk.java",
                        "beginSwap(freshness, work, replacements, tail);",
                        "beginSwap(freshness, work, replacements, tail); Runtime.getRuntime().halt(9);")
                .buildInto(LAB.newFolder());
    }

    @Test
    void agentsDieInTheBuildAndInMidSwapAndLaterWritesSurviveACrash() {
        Node builder = set.primary();
        Node swapper = set.secondaries().getFirst();
        makeDieInMidSwap(swapper);
        Cli.Running restore = drill.startRestore();

        ProcessHandle build = drill.awaitBuild(builder);
        drill.restartAgent(builder);
        awaitBarrier(swapper);
        swapper.process().start();
        assertThat(swapper.process().awaitExit())
                .as("a start behind the barrier")
                .isNotZero();
        drill.restartAgent(swapper);

        restore.await().succeeded();
        drill.assertRestored();
        assertThat(build.info().command()).as("the dead agent's build").isEmpty();

        for (int i = 0; i < 100; i++) {
            drill.orders().insertOne(BsonDocument.parse("{_id: 'later%d', tags: [%d]}".formatted(i, i)));
        }
        Snapshot later = drill.now();
        set.members().forEach(Node::kill);
        set.members().forEach(Node::start);
        drill.awaitServing();
        // Until a restarted server has read its signing keys, it refuses a client's cluster time.
        assertThat(Await.value(
                        "a comparison",
                        () -> Optional.of(new Restoring(drill.sandbox).judge().compare(later))))
                .isEmpty();
    }

    @Test
    void aBuildAStoppedMembersAgentAndAStartingMemberAreKilled() {
        drill.holdStarts();
        Cli.Running restore = drill.startRestore();
        drill.awaitBuild(set.primary()).destroyForcibly();
        Node first = drill.awaitStopped();
        List<ProcessHandle> waitingStart =
                drill.sandbox.agent(first).handle().children().toList();
        drill.sandbox.agent(first).kill();
        waitingStart.forEach(ProcessHandle::destroyForcibly);
        drill.releaseStarts();

        drill.restartAgent(first);
        Await.until("the next agent to start it", first.process()::isAlive);
        first.restart();

        restore.await().succeeded();
        drill.assertRestored();
    }

    @Test
    void filesThatRotBeforeTheirTurnAreBuiltAgain() throws IOException {
        drill.holdStarts();
        Cli.Running restore = drill.startRestore();
        Node next = othersThan(drill.awaitStopped()).getFirst();
        drill.awaitSwapPlan(next);
        long syncs = FilesDrill.initialSyncs(next);
        try (Stream<Path> files = Files.walk(FilesDrill.side(next))) {
            for (Path table :
                    files.filter(file -> file.toString().endsWith(".wt")).toList()) {
                byte[] bytes = Files.readAllBytes(table);
                bytes[bytes.length / 2] ^= 1;
                Files.write(table, bytes);
            }
        }
        drill.releaseStarts();

        restore.await().succeeded();
        drill.assertRestored();
        assertThat(drill.sandbox.agent(next).log()).contains("a built file has been damaged");
        assertThat(FilesDrill.initialSyncs(next)).isEqualTo(syncs);
    }

    @Test
    void rotThatNoFileTimeShowsCostsOnlyThatMember() throws IOException {
        drill.holdStarts();
        Cli.Running restore = drill.startRestore();
        Node next = othersThan(drill.awaitStopped()).getFirst();
        drill.awaitSwapPlan(next);
        long syncs = FilesDrill.initialSyncs(next);
        Path build = FilesDrill.sideFiles(next)
                .map(entry -> entry.resolve("build"))
                .filter(BuiltFiles::existIn)
                .findAny()
                .orElseThrow();
        drill.sandbox.agent(next).pause();
        for (BuiltCollection collection : BuiltFiles.read(build).orElseThrow().collections()) {
            if (collection.documents() == FilesDrill.ORDERS) {
                Path table = build.resolve(collection.records().file());
                byte[] bytes = Files.readAllBytes(table);
                bytes[bytes.length / 2] ^= 1;
                Files.write(table, bytes);
            }
        }
        // As if the build had ended after the change.
        Files.setLastModifiedTime(
                BuiltFiles.recordIn(build), FileTime.from(Instant.now().plusSeconds(1)));
        drill.sandbox.agent(next).resume();
        drill.releaseStarts();

        restore.await().succeeded();
        Await.until("it to be synced afresh", () -> FilesDrill.initialSyncs(next) > syncs);
        drill.assertRestored();
        assertThat(drill.sandbox.agent(next).log()).contains("its disk has damaged a restored file");
    }

    @Test
    void anAgentThatWakesAfterTheRestoreGivesItsMemberTheFilesLate() {
        drill.holdStarts();
        Cli.Running restore = drill.startRestore();
        Node late = othersThan(drill.awaitStopped()).stream()
                .filter(Node::isSecondary)
                .findAny()
                .orElseThrow();
        drill.awaitSwapPlan(late);
        late.admin(new Document("fsync", 1));
        long syncs = FilesDrill.initialSyncs(late);
        drill.sandbox.agent(late).pause();
        late.pause();
        drill.releaseStarts();
        restore.await().succeeded();

        late.resume();
        Await.until("the arm to stop it", () -> !late.process().isAlive());
        assertThat(late.process().log()).contains("this member missed a restore");
        drill.sandbox.agent(late).resume();

        drill.assertRestored();
        assertThat(FilesDrill.initialSyncs(late)).isEqualTo(syncs);
    }

    @Test
    void aMemberThatWasAwayIsSyncedAfreshOnlyOnceTheOthersCanCommit() {
        Node away = set.secondaries().getFirst();
        drill.sandbox.agent(away).kill();
        away.stop();
        long syncs = FilesDrill.initialSyncs(away);
        drill.startRestore().await().succeeded();

        // As once the oplog has passed it. Else it might take its files, by a checkpoint that happens to fall in the
        // brake.
        drill.sandbox
                .cluster()
                .client()
                .getDatabase("admin")
                .getCollection("cutline.state")
                .deleteMany(Filters.regex("_id", "^restore/(late|files)/"));
        Node other = set.secondaries().getFirst();
        away.process().start();
        Await.until("the arm to stop it", () -> !away.process().isAlive());
        other.stop();
        drill.restartAgent(away);
        // With no majority there are no control rows either, so the agent can only wait.
        drill.awaitAgentLog(away, "cannot see to its member's files");
        assertThat(away.dataFolder().resolve("WiredTiger.wt")).exists();
        assertThat(FilesDrill.sideFiles(away)).isEmpty();
        other.start();

        drill.assertRestored();
        assertThat(FilesDrill.initialSyncs(away)).isEqualTo(syncs + 1);
    }

    @Test
    void aTtlMonitorThatIsStoppedDuringTheRestartsLeadsToALoadAndStaysStopped() {
        drill.holdStarts();
        Cli.Running restore = drill.startRestore();
        drill.awaitStopped();
        Node primary = set.primary();
        primary.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: false}"));
        drill.releaseStarts();

        Cli.Result result = restore.await();

        assertThat(primary.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: true}")))
                .containsEntry("was", false);
        result.succeeded();
        drill.assertRestored();
    }

    @Test
    void aMemberWhoseSwapCannotBeFinishedIsSyncedAfresh() {
        Node swapper = set.secondaries().getFirst();
        long syncs = FilesDrill.initialSyncs(swapper);
        makeDieInMidSwap(swapper);
        Cli.Running restore = drill.startRestore();
        awaitBarrier(swapper);

        Folders.delete(FilesDrill.side(swapper));
        drill.restartAgent(swapper);

        restore.await().succeeded();
        drill.assertRestored();
        assertThat(FilesDrill.initialSyncs(swapper)).isGreaterThan(syncs);
    }

    @Test
    @Tag("soak")
    void aMemberThatReturnsWithADiskFromBeforeTheRestoreIsSyncedAfresh() throws IOException {
        Node member = set.secondaries().getFirst();
        Path oldDisk = LAB.newFolder().resolve("disk");
        member.stop();
        copy(member.dataFolder(), oldDisk);
        member.start();
        drill.awaitServing();
        drill.startRestore().await().succeeded();
        drill.assertRestored();
        long syncs = FilesDrill.initialSyncs(member);

        member.stop();
        Folders.delete(member.dataFolder());
        Files.move(oldDisk, member.dataFolder());
        member.process().start();

        Await.until("it to be synced afresh", () -> FilesDrill.initialSyncs(member) > syncs);
        drill.assertRestored();
    }

    @Test
    @Tag("soak")
    void cancelLeavesNothingInTheBuildInMidSwapAndBetweenRestarts() {
        drill.holdStarts();
        drill.damage();
        Snapshot damaged = drill.now();
        Cli.Running building = drill.startRestore();
        ProcessHandle build = drill.awaitBuild(set.primary());
        cancel(building);
        drill.releaseStarts();
        drill.assertHolds(damaged);
        assertThat(build.isAlive()).isFalse();

        drill.holdStarts();
        Cli.Running restarting = drill.startRestore();
        drill.awaitStopped();
        cancel(restarting);
        drill.releaseStarts();
        drill.assertHolds(damaged);

        Node swapper = set.secondaries().getFirst();
        makeDieInMidSwap(swapper);
        Cli.Running swapping = drill.startRestore();
        awaitBarrier(swapper);
        cancel(swapping);
        drill.restartAgent(swapper);
        drill.assertHolds(damaged);
    }

    private static void copy(Path from, Path to) throws IOException {
        for (Path file : MoreFiles.fileTraverser().depthFirstPreOrder(from)) {
            Files.copy(file, to.resolve(from.relativize(file)));
        }
    }

    private static void cancel(Cli.Running restore) {
        drill.sandbox.cli().run("cancel").succeeded();
        FilesDrill.assertCancelled(restore.await());
    }

    private static void makeDieInMidSwap(Node member) {
        drill.sandbox.startAgent(member, drill.agentSpec(member).launchedBy(diesInMidSwap));
    }

    private static void awaitBarrier(Node member) {
        drill.sandbox.agent(member).awaitExit();
        assertThat(new MemberFolder(member.dataFolder()).isBarrierUp()).isTrue();
    }

    private static List<Node> othersThan(Node member) {
        return set.members().stream().filter(other -> !other.equals(member)).toList();
    }
}
