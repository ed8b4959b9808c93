package cutline.mongo;

import cutline.base.ClusterTime;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * A member's view of itself and its group.
 *
 * @param host the member's address in its group's configuration
 * @param applied its newest write
 * @param committed the newest write that it knows a majority to hold
 * @param newest the newest write on any member that it can reach
 * @param peers the other members that hold data
 */
public record MemberStatus(
        String host, String state, ClusterTime applied, ClusterTime committed, ClusterTime newest, List<String> peers) {
    static MemberStatus parse(BsonDocument status) {
        List<BsonDocument> members =
                status.getArray("members").stream().map(BsonValue::asDocument).toList();
        BsonDocument self = members.stream()
                .filter(member -> member.containsKey("self"))
                .findAny()
                .orElseThrow();
        BsonDocument optimes = status.getDocument("optimes");
        return new MemberStatus(
                self.getString("name").getValue(),
                self.getString("stateStr").getValue(),
                timeOf(optimes, "appliedOpTime"),
                timeOf(optimes, "lastCommittedOpTime"),
                members.stream()
                        .map(member -> timeOf(member, "optime"))
                        .max(Comparator.naturalOrder())
                        .orElseThrow(),
                members.stream()
                        .filter(member -> !member.containsKey("self")
                                && !member.getString("stateStr").getValue().equals("ARBITER"))
                        .map(member -> member.getString("name").getValue())
                        .toList());
    }

    public boolean isPrimary() {
        return state.equals("PRIMARY");
    }

    /** False while it is syncing, rolling back or recovering. */
    public boolean isReadable() {
        return isPrimary() || state.equals("SECONDARY");
    }

    public Duration lag() {
        return between(applied, newest);
    }

    /** How far the group's majority is behind its newest write. */
    public Duration majorityLag() {
        return between(committed, newest);
    }

    private static Duration between(ClusterTime earlier, ClusterTime later) {
        return Duration.ofSeconds(Math.max(0, later.seconds() - earlier.seconds()));
    }

    private static ClusterTime timeOf(BsonDocument parent, String field) {
        return parent.isDocument(field)
                ? ClusterTime.of(parent.getDocument(field).getTimestamp("ts"))
                : ClusterTime.MIN;
    }
}
