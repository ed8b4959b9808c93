package cutline.filebuild.peers;

import java.util.List;

/**
 * One build's place in its group.
 *
 * @param hosts the members that build together, in an order that all of them share
 * @param self one of them
 * @param terms all that must be equal for one build's pages to suit another, such as the release and the compressor
 */
public record PeerSettings(List<String> hosts, String self, PeerPort port, String terms) {}
