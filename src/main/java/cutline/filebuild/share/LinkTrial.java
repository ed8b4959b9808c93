package cutline.filebuild.share;

/**
 * Decides whether to pull at all. Pages are about a third larger than what the store holds, so where a member's own link is the
 * bound, pulling takes more from its builder than it brings. A store that is the bound starves the builder too, and only a trial
 * tells the two apart: the member stops pulling, and goes on so for as long as it is faster than it was. Thread-safe.
 */
public final class LinkTrial {
    private static final double LEAST_WINDOW_SECONDS = 2;
    /** A builder's progress comes in pieces of an eighth of this. */
    private static final long LEAST_WINDOW_WEIGHT = 256 << 20;

    private static final double STARVED_SHARE = 0.4;
    /** A builder that waits less than this leaves room on the link. */
    private static final double FED_SHARE = 0.15;

    private static final double BUSY_SHARE = 0.7;
    private static final int WINDOWS_BETWEEN_TRIALS = 30;

    private enum State {
        PULLING,
        /** The pulls that had begun are ending. */
        DRAINING,
        ALONE
    }

    /**
     * @param seconds since the last look
     * @param weight built and pulled in that time
     * @param starved the share of the builder's threads that wait for the store
     * @param areLinksBusy whether something is on its way from each peer in reach
     * @param isAnyOpen whether any pull has yet to end
     */
    public record Look(double seconds, long weight, double starved, boolean areLinksBusy, boolean isAnyOpen) {}

    private volatile State state = State.PULLING;
    private double seconds;
    private long weight;
    private double starvedSeconds;
    private double busySeconds;
    private double rateWithPulls;
    private double secondsAlone;
    private long weightAlone;
    private int windowsToWait;

    public boolean mayPull() {
        return state == State.PULLING;
    }

    public synchronized void add(Look look) {
        if (state == State.DRAINING) {
            state = look.isAnyOpen ? State.DRAINING : State.ALONE;
            return;
        }
        seconds += look.seconds;
        weight += look.weight;
        starvedSeconds += look.starved * look.seconds;
        busySeconds += look.areLinksBusy ? look.seconds : 0;
        if (state == State.ALONE && isStuck()) {
            resume();
        } else if (seconds >= LEAST_WINDOW_SECONDS && weight >= LEAST_WINDOW_WEIGHT) {
            endWindow();
        } else {
            return;
        }
        seconds = 0;
        weight = 0;
        starvedSeconds = 0;
        busySeconds = 0;
    }

    private boolean isStuck() {
        return seconds > 2 * Math.max(LEAST_WINDOW_SECONDS, LEAST_WINDOW_WEIGHT / rateWithPulls);
    }

    private void endWindow() {
        if (state == State.ALONE) {
            // Older windows count for less, so that it notices a store that has become slow.
            secondsAlone = secondsAlone * 3 / 4 + seconds;
            weightAlone = weightAlone * 3 / 4 + weight;
            if ((double) weightAlone / secondsAlone < rateWithPulls || starvedSeconds < FED_SHARE * seconds) {
                resume();
            }
        } else if (windowsToWait > 0) {
            windowsToWait--;
        } else if (starvedSeconds > STARVED_SHARE * seconds && busySeconds > BUSY_SHARE * seconds) {
            rateWithPulls = (double) weight / seconds;
            secondsAlone = 0;
            weightAlone = 0;
            state = State.DRAINING;
        }
    }

    private void resume() {
        state = State.PULLING;
        windowsToWait = WINDOWS_BETWEEN_TRIALS;
    }
}
