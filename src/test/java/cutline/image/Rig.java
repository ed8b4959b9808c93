package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.control.Lease;
import cutline.control.Progress;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.lab.sandbox.Node;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import cutline.mongo.NoOp;
import cutline.store.ObjectStore;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** Plays the agents of one replica set: each call is one holder's turn at a backup. */
final class Rig implements AutoCloseable {
    static final long EPOCH = 1;
    private static final Clock CLOCK = new SystemClock();

    private final Connector connector;
    /** Every holder of one backup asks for the same earliest time. A later one would mean that the copy starts again. */
    private final Map<String, ClusterTime> starts = new ConcurrentHashMap<>();

    private long bytesRead;

    Rig(Node any) {
        connector = new Connector(new ConnectionString(any.uri()));
    }

    Base copy(Node node, ObjectStore store, String backup, long bytesPerSecond) {
        return copy(node, store, backup, EPOCH, bytesPerSecond);
    }

    Base copy(Node node, ObjectStore store, String backup, long epoch, long bytesPerSecond) {
        return copy(node, store, backup, epoch, bytesPerSecond, UnaryOperator.identity());
    }

    /** A turn that ends as in a crash: nothing that it counted reaches the lease. */
    Base copyWithoutSaving(Node node, ObjectStore store, String backup, long bytesPerSecond) {
        return copy(node, store, backup, EPOCH, bytesPerSecond, lease -> lease.with(new Progress(0, 0, 0, "")));
    }

    private Base copy(
            Node node,
            ObjectStore store,
            String backup,
            long epoch,
            long bytesPerSecond,
            UnaryOperator<Lease> lastChange) {
        Member member = new Member(connector, node.address(), node.address());
        Member.Place place = member.locate().orElseThrow();
        Archive archive = new Archive(store);
        AgentContext context = new AgentContext(member, place, _ -> archive, () -> null, CLOCK);
        String run = UUID.randomUUID().toString();
        HeldLease heldLease = new HeldLease(
                context.control(),
                CLOCK,
                context.control()
                        .leases()
                        .claim(backup, context.group(), node.address(), run)
                        .orElseThrow());
        try {
            ClusterTime now = NoOp.write(place.primary());
            ClusterTime notBefore = starts.computeIfAbsent(backup + "/" + epoch, _ -> now);
            Base base = ImageCopy.run(
                    context,
                    archive,
                    heldLease,
                    new ImageRequest(backup, epoch, notBefore, bytesPerSecond),
                    ClientWatch.none());
            assertThat(base.epoch()).isEqualTo(epoch);
            return base;
        } finally {
            bytesRead = heldLease.bytesRead();
            heldLease.release(lastChange);
        }
    }

    /** By all the holders of the last backup. */
    long bytesRead() {
        return bytesRead;
    }

    @Override
    public void close() {
        connector.close();
    }
}
