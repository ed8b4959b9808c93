package cutline.control;

/**
 * A restore's seconds in four parts, or a factor for each. Overhead is the steps that take as long for little data, and
 * bulk is the rest. The live parts are those while live data changes.
 */
public record Effort(double overhead, double bulk, double liveOverhead, double liveBulk) {
    public static final Effort AS_MODELLED = new Effort(1, 1, 1, 1);

    public double live() {
        return liveOverhead + liveBulk;
    }

    public Effort times(Effort factors) {
        return new Effort(
                overhead * factors.overhead,
                bulk * factors.bulk,
                liveOverhead * factors.liveOverhead,
                liveBulk * factors.liveBulk);
    }
}
