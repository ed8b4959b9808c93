package cutline.hardware;

/**
 * How fast a member reads one store.
 *
 * @param shareBytesPerSecond while all the other members read it too
 * @param bestBytesPerSecond at any time, so its link carries at least this
 * @param machineSecondsPerByte for how long a byte keeps the whole machine busy outside the agent, as in a tunnel or a proxy
 */
public record StoreRates(long shareBytesPerSecond, long bestBytesPerSecond, double machineSecondsPerByte) {}
