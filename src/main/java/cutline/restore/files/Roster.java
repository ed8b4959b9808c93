package cutline.restore.files;

import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.mongo.Server;
import cutline.restore.target.Endpoint;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;

/** A shard's members that hold data, as its configuration has them. */
record Roster(List<BsonDocument> members) {
    static Roster of(Endpoint primary) {
        return new Roster(
                primary
                        .run(Server.ADMIN, Server.command("replSetGetConfig"))
                        .getDocument("config")
                        .getArray("members")
                        .stream()
                        .map(BsonValue::asDocument)
                        .filter(member -> !Fields.flag(member, "arbiterOnly", false))
                        .toList());
    }

    List<String> hosts() {
        return members.stream().map(member -> Fields.text(member, "host")).toList();
    }

    /** {@code able} are the members whose agents are running, and can restart them. */
    void requireAllAble(Set<String> able) {
        for (BsonDocument member : members) {
            String host = Fields.text(member, "host");
            if (member.getNumber("secondaryDelaySecs", new BsonInt32(0)).longValue() > 0
                    || !Fields.flag(member, "buildIndexes", true)) {
                throw new Refused(
                        host + " is delayed or builds no indexes, so it cannot build files; use --method load");
            }
            if (!able.contains(host)) {
                throw new Refused("every member must build its own files, and " + host + " is down, or has no running"
                        + " agent with --stop-member and --start-member; mend that, or use --method load");
            }
        }
    }
}
