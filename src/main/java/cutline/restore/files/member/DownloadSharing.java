package cutline.restore.files.member;

import cutline.archive.Group;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.filebuild.peers.PeerGroup;
import java.util.List;
import java.util.Optional;

/**
 * The operator's permission for this agent's builds to share their download with the others of its group.
 *
 * @param address where a build listens, as the agent's heartbeat tells the others
 * @param secret comes from a file. In the control tables, anyone who may read the status could use it to read the store
 */
public record DownloadSharing(String address, byte[] secret) {
    /** Empty if no other agent of the group shares. */
    public Optional<PeerGroup> peers(Control control, Group group, String operation) {
        List<String> others = LiveAgents.of(control).in(group::equals).all().stream()
                .map(AgentInfo::sharesDownloadAt)
                .flatMap(Optional::stream)
                .filter(other -> !other.equals(address))
                .distinct()
                .toList();
        return others.isEmpty()
                ? Optional.empty()
                : Optional.of(PeerGroup.of(address, others, secret, operation + "/" + group.id()));
    }
}
