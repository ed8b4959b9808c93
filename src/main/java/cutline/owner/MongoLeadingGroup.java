package cutline.owner;

import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.mongo.NoOp;
import cutline.mongo.Server;
import java.time.Duration;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** The real database. {@code primary} is not a router. */
public record MongoLeadingGroup(Server primary) implements LeadingGroup {
    private static final Duration LIMIT = Duration.ofSeconds(5);

    @Override
    public Identity identity() {
        BsonDocument config = primary.run(Server.ADMIN, Server.command("replSetGetConfig"), LIMIT)
                .getDocument("config");
        return new Identity(
                config.getDocument("settings")
                        .getObjectId("replicaSetId")
                        .getValue()
                        .toHexString(),
                config.getArray("members").stream()
                        .map(BsonValue::asDocument)
                        .filter(member -> !member.getBoolean("arbiterOnly").getValue())
                        .map(member -> member.getString("host").getValue())
                        .sorted()
                        .toList());
    }

    @Override
    public Lineage lineageOf(LogPosition entry) {
        return Lineage.of(primary, entry);
    }

    @Override
    public ClusterTime advance() {
        return NoOp.commit(primary);
    }
}
