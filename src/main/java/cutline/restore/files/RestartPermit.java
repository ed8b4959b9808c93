package cutline.restore.files;

import java.util.List;

/**
 * Which of a group's members may stop now. It only keeps pauses short: stopping at another time is safe.
 *
 * @param mayStop hosts, as the replica set names them
 * @param together nothing uses the cluster, so a primary need not wait for a successor, nor anyone for a majority
 * @param round rises when the holder wants every adopted member checked afresh; see {@link MemberReport#round}
 */
public record RestartPermit(List<String> mayStop, boolean together, long round) {
    public static final RestartPermit NONE = new RestartPermit(List.of(), false, 0);
}
