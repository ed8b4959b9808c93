package cutline.owner;

import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.mongo.NoOp;
import cutline.mongo.ReplicaSetConfig;
import cutline.mongo.Server;
import java.time.Duration;

/** The real database. {@code primary} is not a router. */
public record MongoLeadingGroup(Server primary) implements LeadingGroup {
    private static final Duration LIMIT = Duration.ofSeconds(5);

    @Override
    public Identity identity() {
        ReplicaSetConfig config = ReplicaSetConfig.of(primary, LIMIT);
        return new Identity(
                config.id(),
                config.hosts(ReplicaSetConfig::holdsData).stream().sorted().toList());
    }

    @Override
    public Lineage lineageOf(LogPosition entry) {
        return Lineage.of(primary, entry);
    }

    @Override
    public long term() {
        return primary.run(Server.ADMIN, Server.command("replSetGetStatus"), LIMIT)
                .getNumber("term")
                .longValue();
    }

    @Override
    public ClusterTime advance() {
        return NoOp.commit(primary);
    }
}
