package cutline.restore.files.member;

import static cutline.restore.files.member.MongoMemberServer.hello;
import static cutline.restore.files.member.MongoMemberServer.membersIn;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Member;
import cutline.mongo.ReplicaSetConfig;
import cutline.mongo.Server;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets another member to take writes before a primary stops, also while a machine of the group is lost. */
record HandOver(Member member) {
    private static final Logger LOG = LoggerFactory.getLogger(HandOver.class);
    private static final String STEP_DOWN = "{replSetStepDown: 30, secondaryCatchUpPeriodSecs: 10}";
    private static final RetryPolicy<Boolean> UNTIL_ELECTED = RetryPolicy.<Boolean>builder()
            .handleResult(false)
            .withDelay(Duration.ofMillis(10))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofSeconds(10))
            .build();

    void ifPossible() {
        if (hasSuccessor()) {
            member.server().run(Server.ADMIN, BsonDocument.parse(STEP_DOWN));
            // The successor may need this member's vote.
            Failsafe.with(UNTIL_ELECTED).get(() -> hello(member.server()).containsKey("primary"));
            endCatchUp();
        }
    }

    /** A new primary takes no write until it has heard from every member, or for 10 s. None can be ahead of the old one. */
    private void endCatchUp() {
        try {
            BsonDocument own = hello(member.server());
            if (own.containsKey("primary")) {
                Server successor = member.peer(Fields.text(own, "primary"));
                if (!lastWrite(hello(successor)).isBefore(lastWrite(own))) {
                    successor.run(Server.ADMIN, Server.command("replSetAbortPrimaryCatchUp"));
                }
            }
        } catch (MongoException e) {
            LOG.debug("the successor is not catching up, or does not answer", e);
        }
    }

    private static ClusterTime lastWrite(BsonDocument hello) {
        return ClusterTime.of(
                hello.getDocument("lastWrite").getDocument("opTime").getTimestamp("ts"));
    }

    /** Whether another member could be elected now. Each try to hand over to nobody stops writes for 10 s. */
    private boolean hasSuccessor() {
        ReplicaSetConfig config = ReplicaSetConfig.read(member.server()::run);
        List<String> electable =
                config.hosts(other -> other.getNumber("priority").doubleValue() > 0);
        // Its own view is up to a heartbeat old, and so may lack the peer that has just been restarted.
        return !Collections.disjoint(electable, membersIn(member.server(), "SECONDARY"))
                || Parallel.map(electable.size(), electable, this::isSecondary).contains(true);
    }

    private boolean isSecondary(String host) {
        try {
            return Fields.flag(hello(member.peer(host)), "secondary", false);
        } catch (MongoException down) {
            return false;
        }
    }
}
