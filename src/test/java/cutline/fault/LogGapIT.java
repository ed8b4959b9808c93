package cutline.fault;

import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.util.List;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LogGapIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int REFUSED = 3;
    private static final Document FILLER =
            new Document("appendOplogNote", 1).append("data", new Document("filler", "x".repeat(200_000)));

    @Test
    void aGapIsShownAndRefusedAndTheGroupIsImagedAgainUnprompted() throws Exception {
        Drill drill = Drill.start(LAB, ClusterSpec.sharded(2).oplogMb(2).mongodArguments("--syncdelay=1"), Drill.DATA);
        long fullBytes =
                drill.cli().json("backup").get("bytesRead", Number.class).longValue();
        Snapshot before = drill.judge.now();
        drill.sandbox.awaitRestorable(ClusterTime.of(before.time()));
        ReplicaSet shard = drill.cluster.group(SHARD);

        shard.members().forEach(member -> drill.sandbox.agent(member).kill());
        BsonTimestamp inGap = drill.judge.time();
        Node primary = shard.primary();
        Await.until("every oplog to wrap", () -> {
            primary.admin(FILLER);
            return shard.members().stream()
                    .allMatch(member -> LostNodeIT.oplogEnd(member, 1).compareTo(inGap) > 0);
        });
        shard.members().forEach(member -> drill.sandbox.agent(member).start());

        Await.until(
                "a second span",
                () -> drill.cli()
                                .json("list")
                                .getList("restorable", Document.class)
                                .size()
                        == 2);
        List<Document> backups = drill.cli().json("list").getList("backups", Document.class);
        assertThat(backups)
                .as("only the shard with the gap was copied")
                .hasSize(2)
                .anyMatch(backup -> backup.get("bytesRead", Number.class).longValue() < fullBytes * 3 / 4);
        assertThat(drill.cli().run("status").out()).contains("gap");
        Cli.Result refusal = drill.cli()
                .run("restore", "--yes", "--time", ClusterTime.of(inGap).toString());
        assertThat(refusal.status()).isEqualTo(REFUSED);
        assertThat(refusal.err()).contains("gap", "nearest");
        String beforeGap = ClusterTime.of(before.time()).toString();
        String noRewind = "a rewind is not possible: the log of " + shard.name() + " has a gap";
        Cli.Result rewind = drill.cli().run("restore", "--yes", "--time", beforeGap, "--method", "rewind");
        assertThat(rewind.status()).isEqualTo(REFUSED);
        assertThat(rewind.err()).contains(noRewind);
        assertThat(drill.cli()
                        .run("restore", "--dry-run", "--time", beforeGap)
                        .succeeded()
                        .out())
                .contains("Route: load, because " + noRewind);

        drill.requireExact(drill.judge.now());
        drill.requireExact(before);
    }

    @Test
    void thereIsNoGapWhileAnyMemberHasTheEntries() throws Exception {
        Drill drill = Drill.start(LAB, ClusterSpec.sharded(1).oplogMb(2).mongodArguments("--syncdelay=1"), Drill.DATA);
        drill.cli().json("backup");
        ReplicaSet shard = drill.cluster.group(SHARD);
        Node primary = shard.primary();
        Node forgetful = shard.secondaries().getFirst();
        primary.admin(new Document("replSetResizeOplog", 1).append("size", 1000.0));

        shard.members().forEach(member -> drill.sandbox.agent(member).stop());
        Snapshot unattended = drill.judge.now();
        Await.until("its oplog to wrap", () -> {
            primary.admin(FILLER);
            return LostNodeIT.oplogEnd(forgetful, 1).compareTo(unattended.time()) > 0;
        });
        drill.sandbox.agent(forgetful).start();

        drill.requireExact(unattended);
        assertThat(drill.sandbox.agent(forgetful).log()).contains("reading the oplog from " + primary.address());
    }
}
