package cutline.standby.mirror;

import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.job.HeldLease;
import cutline.mongo.Endpoint;
import cutline.restore.fence.Hosts;
import cutline.standby.protocol.ShardReport;
import java.util.List;
import java.util.function.Consumer;
import org.bson.BsonDocument;

/**
 * What one holder of one shard works with.
 *
 * @param primary of its own group
 * @param source the store that it follows
 * @param meanwhile is told where the mirror stands during long work, and may throw to stop that
 */
public record MirrorContext(
        Hosts hosts,
        Endpoint primary,

        Archive source,
        HeldLease heldLease,
        Clock clock,
        Consumer<ShardReport.Stand> meanwhile) {
    public String shard() {
        return heldLease.lease().group().shard();
    }

    /** Applies {@link FencedEdit#command}s. */
    public void command(List<BsonDocument> commands) {
        hosts.fence().command(primary, commands);
    }
}
