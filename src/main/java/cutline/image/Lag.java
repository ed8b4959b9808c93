package cutline.image;

import com.mongodb.MongoException;
import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.job.AgentContext;
import cutline.mongo.MajorityPoint;
import cutline.mongo.MemberStatus;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.OptionalLong;

/** How far the holder's member is behind, and whether a peer would therefore do better. */
public record Lag(AgentContext context) {
    /** Slowing the copy down has not helped by now. */
    private static final Duration HOPELESS = Duration.ofSeconds(30);

    private static final Duration LEAST_TAKEOVER = Duration.ofSeconds(15);
    private static final long COMPARED_BYTES_PER_SECOND = 2_000_000_000;
    private static final long BEHIND_MAJORITY_SECONDS = 3;
    private static final Duration PROBE = Duration.ofSeconds(2);

    /**
     * The lag that the copy should give way to. That is the member's own, until it has cost more time than a takeover would.
     * Then the attempt ends if a peer can do better, and otherwise only the majority's lag counts, as clients wait for no more.
     */
    Duration measure(Duration heldBack, long copiedBytes) {
        MemberStatus status = context.member().status();
        boolean costly = heldBack.compareTo(takeoverCost(copiedBytes)) > 0;
        if (status.lag().compareTo(costly ? CopyRateLimit.TOLERATED_LAG : HOPELESS) > 0) {
            requireKeepingUp();
        }
        return costly ? status.lag().minus(status.behindMajority()) : status.lag();
    }

    /** A successor may have to compare every id that has been copied. */
    private static Duration takeoverCost(long copiedBytes) {
        return LEAST_TAKEOVER.plusSeconds(copiedBytes / COMPARED_BYTES_PER_SECOND);
    }

    /** Ends the attempt if the member is behind a majority. If the majority itself is slow, no peer could do better. */
    void requireKeepingUp() {
        long behind = secondsBehindMajority().orElse(0);
        if (behind > BEHIND_MAJORITY_SECONDS) {
            throw new IllegalStateException("this member is " + behind + " s behind a majority of its group");
        }
    }

    /** False if no primary answers, as this host may be the one that is cut off. */
    public boolean isKnownToKeepUp() {
        return secondsBehindMajority().orElse(Long.MAX_VALUE) <= BEHIND_MAJORITY_SECONDS;
    }

    /** Whether not even the primary has committed it, as after an election. A peer that has could go on copying. */
    boolean wouldEveryPeerAwait(LogPosition entry) {
        try {
            return isKnownToKeepUp() && majorityPoint(context.place().primary()).isBefore(entry.time());
        } catch (MongoException noPrimary) {
            return false;
        }
    }

    private OptionalLong secondsBehindMajority() {
        ClusterTime group;
        try {
            group = majorityPoint(context.place().primary());
        } catch (MongoException noPrimary) {
            return OptionalLong.empty();
        }
        // The member is asked last, so that a slow answer from the primary does not count against it.
        return OptionalLong.of(
                group.seconds() - majorityPoint(context.member().server()).seconds());
    }

    private static ClusterTime majorityPoint(Server server) {
        return MajorityPoint.of(server, PROBE).time();
    }
}
