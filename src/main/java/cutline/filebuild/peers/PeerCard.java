package cutline.filebuild.peers;

import org.jspecify.annotations.Nullable;

/**
 * How one build is reached and known. It holds no secret, but whoever can publish one can read and forge that restore's data.
 *
 * @param host its member's name in the group
 * @param address {@code HOST:PORT}; null if it could not listen, and so only calls
 * @param certificate in Base64. Its key lives and dies with the build's process
 * @param terms as in {@link PeerSettings}
 */
public record PeerCard(String host, @Nullable String address, String certificate, String terms) {}
