package cutline.rebuild;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.MemberStatus;
import cutline.mongo.ReplicaSetConfig;
import cutline.mongo.Server;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;

/**
 * Adds a rebuilt member to its replica set. It is hidden and has no vote until it has caught up. Each step goes by the configuration
 * that it finds, and the server refuses a change to any other, so a step can be repeated or come late.
 *
 * @param stillLeads throws if no change may be made any more
 */
record MemberAdmission(Server primary, String host, Runnable stillLeads) {
    private static final Duration CAUGHT_UP = Duration.ofSeconds(5);
    private static final Duration PROBE = Duration.ofSeconds(10);
    private static final int MOST_VOTERS = 7;

    /** True once it is an ordinary member. */
    boolean step() {
        // A reply cannot be changed.
        ReplicaSetConfig config = new ReplicaSetConfig(
                RawDocument.of(ReplicaSetConfig.of(primary, PROBE).document()).decode());
        Optional<BsonDocument> own = config.members()
                .filter(member -> Fields.text(member, "host").equals(host))
                .findAny();
        if (own.isEmpty()) {
            int id = config.members()
                            .mapToInt(member -> member.getNumber("_id").intValue())
                            .max()
                            .orElseThrow()
                    + 1;
            BsonDocument member = Fields.of("_id", id, "host", host, "hidden", true, "priority", 0, "votes", 0);
            config.document().getArray("members").add(member);
            reconfigure(config);
            return false;
        }
        if (!Fields.flag(own.get(), "hidden", false)) {
            return true;
        }
        if (lag().filter(lag -> lag.compareTo(CAUGHT_UP) <= 0).isPresent()) {
            int votes = config.hosts(member -> member.getNumber("votes").intValue() > 0)
                                    .size()
                            < MOST_VOTERS
                    ? 1
                    : 0;
            own.get().putAll(Fields.of("hidden", false, "priority", votes, "votes", votes));
            reconfigure(config);
        }
        return false;
    }

    /** Empty unless it is a secondary. */
    Optional<Duration> lag() {
        BsonDocument status = primary.run(Server.ADMIN, Server.command("replSetGetStatus"), PROBE);
        Instant newest = MemberStatus.parse(status).applied().instant();
        return status.getArray("members").stream()
                .map(BsonValue::asDocument)
                .filter(member -> Fields.text(member, "name").equals(host)
                        && Fields.text(member, "stateStr").equals("SECONDARY"))
                .map(member -> ClusterTime.of(member.getDocument("optime").getTimestamp("ts")))
                .map(applied -> Duration.between(applied.instant(), newest))
                .findAny();
    }

    private void reconfigure(ReplicaSetConfig config) {
        BsonDocument next = config.document();
        next.put("version", new BsonInt32(next.getNumber("version").intValue() + 1));
        next.remove("term");
        stillLeads.run();
        primary.run(Server.ADMIN, Fields.of("replSetReconfig", next, "maxTimeMS", PROBE.toMillis()));
    }
}
