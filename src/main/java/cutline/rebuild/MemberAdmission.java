package cutline.rebuild;

import com.mongodb.MongoCommandException;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.ErrorCodes;
import cutline.mongo.MemberStatus;
import cutline.mongo.ReplicaSetConfig;
import cutline.mongo.Server;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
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
    private static final Set<Integer> REJECTIONS = Set.of(
            ErrorCodes.BAD_VALUE,
            ErrorCodes.INVALID_REPLICA_SET_CONFIG,
            ErrorCodes.NEW_REPLICA_SET_CONFIGURATION_INCOMPATIBLE);

    /**
     * True once it is an ordinary member.
     *
     * @throws Failure if the primary would never take the next change
     */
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
            config.document()
                    .getArray("members")
                    .add(Fields.of("_id", id, "host", host, "hidden", true, "priority", 0, "votes", 0));
            reconfigure(config);
            return false;
        }
        BsonDocument member = own.get();
        if (Fields.flag(member, "hidden", false)) {
            if (lag().filter(lag -> lag.compareTo(CAUGHT_UP) <= 0).isPresent()) {
                boolean hasRoom = config.hosts(MemberAdmission::votes).size() < MOST_VOTERS;
                member.putAll(Fields.of("hidden", false, "votes", hasRoom ? 1 : 0));
                reconfigure(config);
            }
            return false;
        }
        // Beside an arbiter, the server refuses a priority until the vote has been committed.
        if (votes(member) && member.getNumber("priority").doubleValue() == 0) {
            member.put("priority", new BsonInt32(1));
            reconfigure(config);
            return false;
        }
        return true;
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
        int found = versionOf(config);
        BsonDocument next = config.document();
        next.put("version", new BsonInt32(found + 1));
        next.remove("term");
        stillLeads.run();
        try {
            primary.run(Server.ADMIN, Fields.of("replSetReconfig", next, "maxTimeMS", PROBE.toMillis()));
        } catch (MongoCommandException e) {
            // A change that has lost a race gets the same code.
            if (REJECTIONS.contains(e.getCode()) && versionOf(ReplicaSetConfig.of(primary, PROBE)) == found) {
                throw new Failure(host + " has its files, but its primary will not admit it: " + e.getErrorMessage()
                        + ". Finish with rs.add() or rs.reconfig()");
            }
            throw e;
        }
    }

    private static int versionOf(ReplicaSetConfig config) {
        return config.document().getNumber("version").intValue();
    }

    private static boolean votes(BsonDocument member) {
        return member.getNumber("votes").intValue() > 0;
    }
}
