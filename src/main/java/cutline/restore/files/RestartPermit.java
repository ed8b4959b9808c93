package cutline.restore.files;

import java.util.List;

/**
 * Which of a group's members may stop now. It only keeps pauses short: stopping at another time is safe.
 *
 * @param mayStop hosts, as the replica set names them
 * @param together nothing uses the cluster, so a primary need not wait for a successor, nor anyone for a majority
 * @param leavesSomeBehind the group will have a member fewer, so no other counts until it has read its files twice
 * @param round rises when the holder wants every adopted member checked afresh; see {@link MemberReport#round}
 */
public record RestartPermit(List<String> mayStop, boolean together, boolean leavesSomeBehind, long round) {
    public static final RestartPermit NONE = new RestartPermit(List.of(), false, 0);

    RestartPermit(List<String> mayStop, boolean together, long round) {
        this(mayStop, together, false, round);
    }
}
