package cutline.image;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.job.AgentContext;
import cutline.mongo.MajorityPoint;
import cutline.mongo.Server;
import java.time.Duration;

/** How far the holder's member is behind, and whether a peer would therefore do better. */
record Lag(AgentContext context) {
    /** Slowing the copy down has not helped by now. */
    private static final Duration HOPELESS = Duration.ofSeconds(30);

    private static final long BEHIND_MAJORITY_SECONDS = 3;
    private static final Duration PROBE = Duration.ofSeconds(2);

    /** Behind the group's newest write. Ends the attempt if that is far, and the rest of the group is keeping up. */
    Duration measure() {
        Duration lag = context.member().status().lag();
        if (lag.compareTo(HOPELESS) > 0) {
            requireKeepingUp();
        }
        return lag;
    }

    /** Ends the attempt if the member is behind a majority. If the majority itself is slow, no peer could do better. */
    void requireKeepingUp() {
        ClusterTime group;
        try {
            group = majorityPoint(context.place().primary());
        } catch (MongoException noPrimary) {
            return;
        }
        // The member is asked last, so that a slow answer from the primary does not count against it.
        long behind = group.seconds() - majorityPoint(context.member().server()).seconds();
        if (behind > BEHIND_MAJORITY_SECONDS) {
            throw new IllegalStateException("this member is " + behind + " s behind a majority of its group");
        }
    }

    private static ClusterTime majorityPoint(Server server) {
        return MajorityPoint.of(server, PROBE).time();
    }
}
