/**
 * The way between the builds of one group. {@link cutline.filebuild.peers.Peers} is what a build sees, and
 * {@link cutline.filebuild.peers.TlsPeers} provides it. See journal/between-members.md.
 */
@NullMarked
package cutline.filebuild.peers;

import org.jspecify.annotations.NullMarked;
