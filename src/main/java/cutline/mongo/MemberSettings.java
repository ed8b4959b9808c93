package cutline.mongo;

import com.google.common.collect.Maps;
import cutline.control.ConfiguredMember;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** One member's entry in its group's configuration. Being hidden, or of low priority, makes no difference to any job. */
public record MemberSettings(
        String host,
        boolean arbiter,
        long delaySeconds,
        boolean buildsIndexes,
        boolean votes,
        boolean electable,
        Map<String, String> tags) {
    /** Of every member of the group of {@code server}. */
    public static List<MemberSettings> of(Server server, Duration limit) {
        return ReplicaSetConfig.of(server, limit)
                .members()
                .map(MemberSettings::parse)
                .toList();
    }

    /** For a heartbeat, which leaves out the arbiters. */
    public static List<ConfiguredMember> dataMembers(List<MemberSettings> all) {
        return all.stream()
                .filter(member -> !member.arbiter)
                .map(member -> new ConfiguredMember(
                        member.host, member.votes, member.unlikeItsGroup().orElse(null)))
                .toList();
    }

    private static MemberSettings parse(BsonDocument member) {
        return new MemberSettings(
                member.getString("host").getValue(),
                member.getBoolean("arbiterOnly").getValue(),
                member.getNumber("secondaryDelaySecs", new BsonInt32(0)).longValue(),
                member.getBoolean("buildIndexes").getValue(),
                member.getNumber("votes").intValue() > 0,
                member.getNumber("priority", new BsonInt32(1)).doubleValue() > 0,
                Maps.transformValues(
                        member.getDocument("tags", new BsonDocument()),
                        tag -> tag.asString().getValue()));
    }

    /** Why what this member holds is not what its group holds, so that it gets no job and is never copied or compared. */
    public Optional<String> unlikeItsGroup() {
        if (arbiter) {
            return Optional.of("is an arbiter");
        }
        if (!buildsIndexes) {
            return Optional.of("builds no indexes");
        }
        return delaySeconds > 0 ? Optional.of("is delayed by " + delaySeconds + " s") : Optional.empty();
    }

    /** Whether it counts towards the majority that a write waits for. */
    public boolean acknowledgesWrites() {
        return votes && !arbiter;
    }

    public boolean hasTags(Map<String, String> wanted) {
        return tags.entrySet().containsAll(wanted.entrySet());
    }
}
