package cutline.hardware;

/**
 * How fast a member receives from the other members of its group together, while they receive from it.
 *
 * @param machineSecondsPerByte see {@link TrafficMeter}. A byte counts once where it is sent, and once where it is received
 */
public record PeerRates(long bytesPerSecond, double machineSecondsPerByte) {}
