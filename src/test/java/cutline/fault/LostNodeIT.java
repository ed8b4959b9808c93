package cutline.fault;

import static cutline.fault.Drill.CONFIG;
import static cutline.fault.Drill.OTHER_SHARD;
import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoQueryException;
import cutline.control.Holder;
import cutline.kit.Lab;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.mongo.ErrorCodes;
import java.time.Instant;
import java.util.List;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A member and its agent die halfway through a backup. */
class LostNodeIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int SHIPMENTS = 120_000;
    private static final int FILLER_BYTES = 100_000;

    @ParameterizedTest
    @EnumSource
    void theReplacementKeepsWhatWasCommitted(Tollmere.Ids ids) throws Exception {
        Drill drill = Drill.start(
                LAB, ClusterSpec.sharded(1), Tollmere.of(5, SHIPMENTS).with(ids));
        String backup = drill.startBackup("--max-rate", "6MB");
        drill.awaitHalfCopied(backup, SHARD);
        Holder holder = drill.holder(backup, SHARD);
        long saved = drill.lease(backup, SHARD).orElseThrow().progress().bytesDone();

        drill.kill(drill.member(holder));
        assertThat(drill.successor(backup, SHARD, holder, Instant.now()).host()).isNotEqualTo(holder.host());

        long read = drill.requireExact(backup).get("bytesRead", Number.class).longValue();
        long once = drill.cli()
                .json("backup", "--full")
                .get("bytesRead", Number.class)
                .longValue();
        Drill.report("bytes read with " + ids + " ids", read + " against " + once + ", killed at " + saved);
        assertThat(read - once).as("bytes read again").isLessThan(saved / 2);
    }

    @Test
    void oneNodeIsLostInEveryGroupWhileTheOplogWraps() throws Exception {
        Drill drill = Drill.start(LAB, ClusterSpec.sharded(2).oplogMb(2).mongodArguments("--syncdelay=1"), Drill.DATA);
        String backup = drill.startBackup("--max-rate", "400KB");
        drill.awaitHalfCopied(backup, SHARD);

        List.of(CONFIG, SHARD, OTHER_SHARD).stream()
                .map(group -> drill.member(drill.holder(backup, group)))
                .toList()
                .forEach(drill::kill);

        int wraps = 0;
        Node watched = drill.cluster.group(SHARD).primary();
        BsonTimestamp mark = oplogEnd(watched, -1);
        while (!drill.hasEnded(backup)) {
            watched.admin(new Document("appendOplogNote", 1)
                    .append("data", new Document("filler", "x".repeat(FILLER_BYTES))));
            Drill.sleepUntil(Instant.now().plusMillis(100));
            if (oplogEnd(watched, 1).compareTo(mark) > 0) {
                wraps++;
                mark = oplogEnd(watched, -1);
            }
        }
        Drill.report("oplog wraps during the backup", wraps);
        assertThat(wraps).isGreaterThanOrEqualTo(2);
        drill.requireExact(backup);
    }

    static BsonTimestamp oplogEnd(Node member, int direction) {
        while (true) {
            try {
                return member.client()
                        .getDatabase("local")
                        .getCollection("oplog.rs")
                        .find()
                        .sort(new Document("$natural", direction))
                        .first()
                        .get("ts", BsonTimestamp.class);
            } catch (MongoQueryException e) {
                // The oldest entry can be dropped while it is read.
                if (e.getCode() != ErrorCodes.CAPPED_POSITION_LOST) {
                    throw e;
                }
            }
        }
    }
}
