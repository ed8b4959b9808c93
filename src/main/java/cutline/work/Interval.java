package cutline.work;

/**
 * What a {@link Meter} saw of one step, for a fraction of a second. See journal/record-of-work.md for the rule that
 * divides it.
 *
 * @param seconds all of it
 * @param paused for which even the meter's thread got no turn
 * @param stoodStill the part of {@code paused} that came in stretches of a second or more
 * @param ran thread-seconds on a processor
 * @param queued thread-seconds that were ready to run, and waited for a processor
 * @param waited thread-seconds in calls that wait, outside {@code paused}
 * @param anyWaited seconds in which at least one such call was open
 */
record Interval(
        double seconds, double paused, double stoodStill, double ran, double queued, Spent waited, double anyWaited) {

    private static final double NEARLY_ALL = 0.9;

    Spent divide(WorkKind step, int cores) {
        if (step == WorkKind.WAITING) {
            double busy = Math.min(seconds, stoodStill + ran / cores);
            // A host that waits keeps asking its servers. Only one that takes all the time to answer holds it up.
            Cause rest = waited.server() >= NEARLY_ALL * seconds ? Cause.SERVER : Cause.OTHERS;
            return Spent.allOn(Cause.COMPUTING, busy).plus(Spent.allOn(rest, seconds - busy));
        }
        double live = seconds - paused;
        double runnable = ran + queued;
        double active = Math.min(live, anyWaited + runnable);
        double byThreads = runnable > 0 ? active * runnable / (runnable + waited.total()) : 0;
        // Calls that are open while every core is busy hold nothing up.
        double byCores = Math.min(live, runnable / cores);
        double computing = Math.max(byCores, Math.max(byThreads, active - anyWaited));
        return Spent.allOn(Cause.COMPUTING, paused + computing)
                .plus(waited.scaledTo(Math.max(0, active - computing)))
                .plus(Spent.allOn(step.atRest(), Math.max(0, live - active)));
    }
}
