package cutline.restore.files;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of a group's members may stop now. It only keeps pauses short: stopping at another time is safe.
 *
 * @param mayStop hosts, as the replica set names them
 * @param together nothing uses the cluster, so a primary need not wait for a successor, nor anyone for a majority
 * @param leavesSomeBehind the group will have a member fewer, so no other counts until it has read its files twice
 * @param awaitsBuild the holder waits for a member that is still building. An earlier release leaves it out
 * @param round rises when the holder wants every adopted member checked afresh; see {@link MemberReport#round}
 */
public record RestartPermit(
        List<String> mayStop,
        boolean together,
        boolean leavesSomeBehind,
        @Nullable Boolean awaitsBuild,
        long round) {
    public static final RestartPermit NONE = new RestartPermit(List.of(), false, 0);

    RestartPermit(List<String> mayStop, boolean together, long round) {
        this(mayStop, together, false, false, round);
    }

    /** Whether a member should put off its stop while a peer lacks its stretches. Otherwise that peer may be one that is left behind. */
    public boolean favoursServing() {
        return !leavesSomeBehind || Boolean.TRUE.equals(awaitsBuild);
    }

    RestartPermit inRound(long newRound) {
        return new RestartPermit(mayStop, together, leavesSomeBehind, awaitsBuild, newRound);
    }
}
