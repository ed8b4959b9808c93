package cutline.mongo;

import cutline.base.ClusterTime;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * A member's view of itself and its group.
 *
 * @param host the member's address in its group's configuration
 * @param applied its newest write
 * @param committed the newest write that it knows a majority to hold
 * @param newest the newest write on any member that it can reach
 * @param majorityApplied the newest write on a majority of the members that acknowledge writes; null if it cannot reach that many
 * @param peers the other members that hold data
 * @param settings of every member
 */
public record MemberStatus(
        String host,
        String state,
        ClusterTime applied,
        ClusterTime committed,
        ClusterTime newest,
        @Nullable ClusterTime majorityApplied,
        List<String> peers,
        List<MemberSettings> settings) {
    private static final Duration TWO_HEARTBEATS = Duration.ofSeconds(4);

    /** Asks {@code server}. Only the members that acknowledge writes count towards its majority. */
    public static MemberStatus of(Server server, Duration limit) {
        List<MemberSettings> settings = MemberSettings.of(server, limit);
        return parse(server.run(Server.ADMIN, Server.command("replSetGetStatus"), limit), settings);
    }

    /** From a reply to {@code replSetGetStatus} alone, which does not tell who makes a majority. */
    public static MemberStatus parse(BsonDocument status) {
        return parse(status, List.of());
    }

    static MemberStatus parse(BsonDocument status, List<MemberSettings> settings) {
        List<BsonDocument> members =
                status.getArray("members").stream().map(BsonValue::asDocument).toList();
        BsonDocument self = members.stream()
                .filter(member -> member.containsKey("self"))
                .findAny()
                .orElseThrow();
        BsonDocument optimes = status.getDocument("optimes");
        Map<String, ClusterTime> applied = members.stream()
                .filter(member -> member.getNumber("health").intValue() == 1)
                .collect(Collectors.toMap(
                        member -> member.getString("name").getValue(), member -> timeOf(member, "optime")));
        ClusterTime committed = timeOf(optimes, "lastCommittedOpTime");
        List<String> replicating = members.stream()
                .filter(member -> isReplicating(member, committed))
                .map(member -> member.getString("name").getValue())
                .toList();
        List<ClusterTime> reachable = settings.stream()
                .filter(member -> member.acknowledgesWrites() && replicating.contains(member.host()))
                .map(member -> applied.getOrDefault(member.host(), ClusterTime.MIN))
                .sorted(Comparator.reverseOrder())
                .toList();
        int majority = status.getNumber("writeMajorityCount").intValue();
        return new MemberStatus(
                self.getString("name").getValue(),
                self.getString("stateStr").getValue(),
                timeOf(optimes, "appliedOpTime"),
                committed,
                Collections.max(applied.values()),
                reachable.size() < majority ? null : reachable.get(majority - 1),
                members.stream()
                        .filter(member -> !member.containsKey("self")
                                && !member.getString("stateStr").getValue().equals("ARBITER"))
                        .map(member -> member.getString("name").getValue())
                        .toList(),
                settings);
    }

    /**
     * A member that has fallen off the oplog or is syncing answers heartbeats and votes, and acknowledges nothing. One in
     * maintenance is RECOVERING too, but it keeps up.
     */
    private static boolean isReplicating(BsonDocument member, ClusterTime committed) {
        return member.getNumber("health").intValue() == 1
                && switch (member.getString("stateStr").getValue()) {
                    case "PRIMARY", "SECONDARY" -> true;
                    case "RECOVERING" ->
                        between(timeOf(member, "optime"), committed).compareTo(TWO_HEARTBEATS) <= 0;
                    default -> false;
                };
    }

    /** See {@link MemberSettings#unlikeItsGroup}. {@code member} is this one or a peer. */
    public Optional<String> unlikeItsGroup(String member) {
        return settings.stream()
                .filter(one -> one.host().equals(member))
                .findAny()
                .flatMap(MemberSettings::unlikeItsGroup);
    }

    /** Whether this member lacks those tags, and a peer that can be copied has them. */
    public boolean yieldsTo(Map<String, String> tags) {
        List<String> preferred = settings.stream()
                .filter(member ->
                        member.hasTags(tags) && member.unlikeItsGroup().isEmpty())
                .map(MemberSettings::host)
                .toList();
        return !preferred.isEmpty() && !preferred.contains(host);
    }

    public Map<String, String> tags() {
        return settings.stream()
                .filter(member -> member.host().equals(host))
                .findAny()
                .map(MemberSettings::tags)
                .orElse(Map.of());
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

    /** How much better a peer could do. When the majority itself lags, no member is behind it. */
    public Duration behindMajority() {
        return between(applied, majorityApplied == null ? applied : majorityApplied);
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
