package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.SystemClock;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.restore.files.member.MemberDisk.RunningCheck;
import cutline.wiredtiger.BlockCheck;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.TableDisk;
import cutline.wiredtiger.swap.MemberFolder;
import cutline.wiredtiger.swap.SwappedTable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wrong verdict would cost every member an initial sync, so this runs on each release. */
class SwappedFilesCheckIT {
    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void blocksThatTheServerHasReusedAreNoDamageAndChangedOnesAre(String version, @TempDir Path folder)
            throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.start(ClusterSpec.replicaSet().members(1).version(version), folder);
                TableDisk buffers = new TableDisk(1)) {
            Node member = cluster.members().getFirst();
            MongoCollection<Document> orders =
                    member.client().getDatabase("shop").getCollection("orders");
            orders.insertMany(IntStream.range(0, 20_000)
                    .mapToObj(id -> new Document("_id", id)
                            .append("note", UUID.randomUUID().toString()))
                    .toList());
            takeCheckpoint(member);
            SwappedTable table = tableOfOrders(member);
            Path file = member.dataFolder().resolve(table.file());
            Await.until("the server to reuse a block", () -> {
                orders.updateMany(Filters.mod("_id", 100, 0), Updates.inc("n", 1));
                takeCheckpoint(member);
                return new BlockCheck(file, table.compressor(), buffers, 1, _ -> {})
                        .findDamage(table.checkpoint())
                        .isPresent();
            });

            try (RunningCheck check = check(member, table)) {
                assertThat(check.await(Await.PATIENCE)).isTrue();
                assertThat(check.damage()).isEmpty();
            }

            member.stop();
            try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
                for (long at = 4096 + 100; at < bytes.length(); at += 4096) {
                    bytes.seek(at);
                    bytes.writeLong(at);
                }
            }
            try (RunningCheck check = check(member, table)) {
                assertThat(Await.value("the damage", check::damage)).contains("fails its checksum");
            }
        }
    }

    private static SwappedTable tableOfOrders(Node member) {
        String uri = member.client()
                .getDatabase("shop")
                .runCommand(new Document("collStats", "orders"))
                .get("wiredTiger", Document.class)
                .getString("uri");
        String file = uri.replace("statistics:table:", "") + ".wt";
        return new SwappedTable(
                file,
                Compressor.named("snappy"),
                new MemberFolder(member.dataFolder()).checkpointOf(file).orElseThrow());
    }

    private static RunningCheck check(Node member, SwappedTable table) throws IOException {
        Path side = Files.createDirectories(member.dataFolder().resolve(LocalMemberDisk.SIDE_FOLDER));
        SwappedFilesCheck.noteDue(side, List.of(table));
        return new SwappedFilesCheck(
                        member.dataFolder(), MoreFiles.listFiles(side), () -> takeCheckpoint(member), new SystemClock())
                .start();
    }

    private static void takeCheckpoint(Node member) {
        if (member.process().isAlive()) {
            member.admin(new Document("fsync", 1));
        }
    }
}
