package cutline.filebuild.share;

import java.util.List;

/**
 * The request of one call to a peer.
 *
 * @param build as in {@link Bulletin}
 * @param stretches those to send, in this order
 */
public record Ask(String build, List<Integer> stretches) {
    /** The reply is one {@link Bulletin} after another, for as long as the peer runs. */
    public static final Ask FOR_BULLETINS = new Ask("", List.of());
}
