package cutline.image;

import cutline.base.ClusterTime;

/**
 * @param epoch the log's open epoch; chunks committed in another do not count
 * @param notBefore no snapshot may be earlier; it is within the epoch, and this process has gossiped it
 * @param bytesPerSecond the limit on reading, or 0 for none
 */
public record ImageRequest(String backup, long epoch, ClusterTime notBefore, long bytesPerSecond) {}
