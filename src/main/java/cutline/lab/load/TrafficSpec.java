package cutline.lab.load;

/**
 * How hard to write.
 *
 * @param writesPerSecond over all threads, or {@link #FLAT_OUT}
 * @param batch writes to a request; above 1 it fills a log quickly, and a latency is a whole batch's
 * @param transferShare of the requests, from 0 to 1, that are transactions
 */
public record TrafficSpec(long seed, int threads, int writesPerSecond, int batch, double transferShare) {
    public static final int FLAT_OUT = 0;
    private static final int THREADS = 4;
    private static final double TRANSFER_SHARE = 0.1;

    public static TrafficSpec atRate(long seed, int writesPerSecond) {
        return new TrafficSpec(seed, THREADS, writesPerSecond, 1, TRANSFER_SHARE);
    }

    public TrafficSpec withThreads(int count) {
        return new TrafficSpec(seed, count, writesPerSecond, batch, transferShare);
    }

    public TrafficSpec withBatch(int writes) {
        return new TrafficSpec(seed, threads, writesPerSecond, writes, transferShare);
    }

    public TrafficSpec withTransferShare(double share) {
        return new TrafficSpec(seed, threads, writesPerSecond, batch, share);
    }
}
