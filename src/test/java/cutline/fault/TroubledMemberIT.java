package cutline.fault;

import static cutline.fault.Drill.CONFIG;
import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import cutline.control.Holder;
import cutline.control.Lease;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The agents are healthy, and the members are not. No case may break the log. */
class TroubledMemberIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Drill drill;

    @BeforeAll
    static void start() throws Exception {
        drill = Drill.start(LAB);
        drill.cli().json("backup");
    }

    @Test
    void aWriteThatIsRolledBackIsInNoBackup() {
        String backup = drill.startSlowBackup();
        ReplicaSet shard = drill.cluster.group(SHARD);
        Node primary = shard.primary();
        List<Node> secondaries = shard.secondaries();
        secondaries.forEach(Drill::stopReplication);
        Drill.sleepUntil(Instant.now().plusSeconds(1));
        scans(primary).withWriteConcern(WriteConcern.W1.withJournal(true)).insertOne(new Document("_id", "doomed"));
        Drill.sleepUntil(Instant.now().plusSeconds(3));

        primary.kill();
        secondaries.forEach(Drill::startReplication);
        shard.primary();
        primary.start();
        shard.awaitHealthy();

        Await.until("the rollback", () -> scans(primary).countDocuments(new Document("_id", "doomed")) == 0);
        assertThat(primary.dataFolder().resolve("rollback")).isNotEmptyDirectory();
        drill.requireExact(backup);
    }

    @Test
    void theConfigPrimaryDiesAndTheShardsKeepTheirHolders() {
        String backup = drill.startBackup("--full", "--max-rate", "500KB");
        Holder worker = drill.holder(backup, SHARD);
        Holder log = drill.holder(Lease.LOG, SHARD);
        ReplicaSet config = drill.cluster.group(CONFIG);
        Node primary = config.primary();

        drill.kill(primary);
        config.primary();
        assertThat(drill.holder(backup, SHARD)).isEqualTo(worker);
        Await.until("the backup's end", () -> drill.hasEnded(backup));

        assertThat(drill.holder(Lease.LOG, SHARD)).isEqualTo(log);
        drill.revive(primary);
        drill.requireExact(backup);
        config.awaitHealthy();
    }

    @Test
    void theHoldersMemberIsPaused() {
        String backup = drill.startSlowBackup();
        Holder holder = drill.holder(backup, SHARD);

        drill.member(holder).pause();
        assertThat(drill.successor(backup, SHARD, holder, Instant.now()).host()).isNotEqualTo(holder.host());
        Await.until("the backup's end", () -> drill.hasEnded(backup));
        drill.member(holder).resume();

        drill.requireExact(backup);
    }

    @Test
    void aMemberReturnsWithAnOldDiskAndThenWithAnEmptyOne() throws IOException {
        ReplicaSet shard = drill.cluster.group(SHARD);
        Node member = shard.secondaries().getFirst();
        member.stop();
        Path oldDisk = copy(member.dataFolder(), LAB.newFolder());
        member.start();
        shard.awaitHealthy();
        drill.cli().json("backup", "--full");

        member.wipe();
        copy(oldDisk, member.dataFolder());
        Snapshot whileAway = drill.judge.now();
        backUpThroughOnly(member);
        member.wipe();
        String backup = backUpThroughOnly(member);

        drill.requireExact(backup);
        drill.requireExact(whileAway);
    }

    /** With its peers' agents stopped, the member's own agent must wait until the member is fit, and then do it all. */
    private static String backUpThroughOnly(Node member) {
        List<Node> peers = drill.cluster.group(SHARD).members().stream()
                .filter(other -> other != member)
                .toList();
        peers.forEach(peer -> drill.sandbox.agent(peer).stop());
        String backup = drill.startBackup("--full");
        member.start();
        assertThat(drill.holder(backup, SHARD).host()).isEqualTo(member.address());
        assertThat(drill.await(backup).getString("state")).isEqualTo("done");
        peers.forEach(peer -> drill.sandbox.agent(peer).start());
        return backup;
    }

    private static MongoCollection<Document> scans(Node member) {
        return member.client().getDatabase(Tollmere.DATABASE).getCollection(Tollmere.SCANS);
    }

    private static Path copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path target = to.resolve(from.relativize(file));
                Files.createDirectories(target.getParent());
                Files.copy(file, target);
            }
        }
        return to;
    }
}
