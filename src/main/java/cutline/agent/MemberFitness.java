package cutline.agent;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Whether the agent's member is one that the group's work should be read from, and how soon its agent should offer. */
public interface MemberFitness {
    /** What keeps new work from the member. */
    Optional<String> problem();

    /** What takes its running work away, since it has outlasted one bad reading. */
    Optional<String> lastingProblem();

    Duration waitBeforeClaiming(boolean primaryFirst, Duration forBeingBusy);

    /** How long it leaves a backup to the peers that have these replica set tags. */
    default Duration waitForTagged(Map<String, String> tags) {
        return Duration.ZERO;
    }
}
