package cutline.checker.fault;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Lists;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import cutline.checker.record.ClockJump;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.bson.Document;

/** Makes a member primary for a few seconds while its clock is fast, as on a host that booted with the wrong time. */
final class FastClock {
    private static final Path LIBRARY = Checkout.root().resolve(".tools/libfaketime/lib/faketime/libfaketimeMT.so.1");
    private static final Duration AS_PRIMARY = Duration.ofSeconds(4);

    private FastClock() {}

    /** Gives the primary the cluster time that a peer with a fast clock would send. */
    static ClockJump gossip(ReplicaSet group, Duration ahead) {
        Instant at = Instant.now();
        BsonDocument time = BsonDocument.parse("""
            {clusterTime: Timestamp(%d, 1),
             signature: {hash: BinData(0, 'AAAAAAAAAAAAAAAAAAAAAAAAAAA='), keyId: NumberLong(0)}}""".formatted(at.plus(ahead).getEpochSecond()));
        MongoClient client = group.primary().client();
        try (ClientSession session = client.startSession()) {
            session.advanceClusterTime(time);
            client.getDatabase("admin").runCommand(session, Document.parse("{appendOplogNote: 1, data: {}}"));
        }
        sleepUninterruptibly(AS_PRIMARY);
        return new ClockJump(at, at.plus(ahead));
    }

    /** Only for MongoDB 7.0, as later servers hang at their start under libfaketime. */
    static ClockJump jump(ReplicaSet group, Duration ahead) {
        Node member = group.secondaries().getFirst();
        ProcessHandle.Info running = member.process().handle().info();
        List<String> command = Lists.asList(
                running.command().orElseThrow(), running.arguments().orElseThrow());
        Map<String, String> clock = Map.of("LD_PRELOAD", LIBRARY.toString(), "FAKETIME", "+" + ahead.toSeconds());
        Child fast = new Child(member.name(), command, clock, member.process().logFile());
        Instant at = Instant.now();
        member.stop();
        fast.start();
        try {
            Await.until(member + " to be primary with a fast clock", () -> {
                fast.requireAlive();
                return member.admin(new Document("hello", 1)).getBoolean("isWritablePrimary")
                        || !member.admin(new Document("replSetStepUp", 1)).containsKey("ok");
            });
            sleepUninterruptibly(AS_PRIMARY);
        } finally {
            fast.kill();
        }
        member.process().start();
        return new ClockJump(at, Instant.now().plus(ahead));
    }
}
