package cutline.hardware;

/**
 * How fast a member's data folder takes large writes.
 *
 * @param checkedBytesPerSecond written, if each is also read back. That is half on a volume that counts both against one cap
 */
public record DiskRates(long bytesPerSecond, long checkedBytesPerSecond) {}
