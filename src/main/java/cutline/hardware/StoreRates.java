package cutline.hardware;

/**
 * How fast a member reads one store.
 *
 * @param shareBytesPerSecond while the other members read it too
 * @param readers how many of its group did, itself included
 * @param bestBytesPerSecond at any time, so its link carries at least this
 * @param machineSecondsPerByte see {@link TrafficMeter}
 */
public record StoreRates(
        long shareBytesPerSecond, int readers, long bestBytesPerSecond, double machineSecondsPerByte) {}
