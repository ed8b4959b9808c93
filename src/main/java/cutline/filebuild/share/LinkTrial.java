package cutline.filebuild.share;

import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether to pull at all. Pulling takes from the builder: its share of a full link, or of the processors and the disk. A
 * store that is the bound, or a busy machine, slows the builder too, and only a trial tells them apart. So a member whose pulls lag,
 * and which gets less done than its builder could, stops pulling. It goes on so for as long as that is clearly faster. See
 * journal/build-once.md. Thread-safe.
 *
 * <p>It also tries the opposite. A slow member whose pulls are worth their cost, and yet fall behind, stops building while they are
 * as fast by themselves. Its peers then take over more of its share, and all end together.
 *
 * <p>It compares <i>yields</i>: all that was built and pulled, as a share of what the builder would make if its threads ran all the
 * time. Rates would favour the trial, as that comes later and a JVM gets faster.
 */
public final class LinkTrial {
    private static final double LEAST_WINDOW_SECONDS = 2;

    /** A builder's progress comes in pieces of an eighth of this. */
    private static final long LEAST_WINDOW_WEIGHT = 256 << 20;

    private static final double STARVED_SHARE = 0.4;

    /** A builder that waits less than this leaves room on the link. */
    private static final double FED_SHARE = 0.15;

    /** Stands for it until a trial has measured it. Fetching, writing and collecting garbage need the same processors. */
    private static final double GUESSED_YIELD_ALONE = 0.65;

    /** Single windows vary widely, and a needless trial leaves peers behind for a long time. */
    private static final int WINDOWS_OF_EVIDENCE = 3;

    /** Sharing spares the store, which other groups need, so a tie goes to it. */
    private static final double CLEARLY = 1.05;

    /** A builder whose threads run less than this, and are fed, competes with the pulls. */
    private static final double CROWDED_SHARE = 0.6;

    /** In stretches. A member that keeps up lacks one of each peer for a moment. */
    private static final int LARGE_BACKLOG = 4;

    private static final int SMALL_BACKLOG = 1;
    private static final double BUSY_SHARE = 0.7;
    private static final int WINDOWS_BETWEEN_TRIALS = 30;

    private enum State {
        PULLING,
        /** The pulls that had begun are ending. */
        DRAINING,
        ALONE,
        /** It pulls, and begins to build nothing. */
        RESTING
    }

    /**
     * @param seconds since the last look
     * @param built the weight that was built in that time
     * @param secondsRun for how long the builder's threads have had a processor, in the mean
     * @param starved the share of the builder's threads that wait for the store
     * @param areLinksBusy whether something is on its way from each peer in reach
     * @param isAnyOpen whether any pull has yet to end
     * @param isBuilding whether the builder has a stretch open
     * @param backlog how many stretches it lacks that peers have finished
     */
    public record Look(
            double seconds,
            long built,
            long pulled,
            double secondsRun,
            double starved,
            boolean areLinksBusy,
            boolean isAnyOpen,
            boolean isBuilding,
            int backlog) {}

    private record Window(
            double seconds, long built, long pulled, double secondsRun, double starvedSeconds, double busySeconds) {
        static final Window EMPTY = new Window(0, 0, 0, 0, 0, 0);

        Window plus(Look look) {
            return plus(new Window(
                    look.seconds,
                    look.built,
                    look.pulled,
                    look.secondsRun,
                    look.starved * look.seconds,
                    look.areLinksBusy ? look.seconds : 0));
        }

        boolean isStarved() {
            return starvedSeconds > STARVED_SHARE * seconds;
        }

        double rate() {
            return (double) weight() / seconds;
        }

        Window plus(Window later) {
            return new Window(
                    seconds + later.seconds,
                    built + later.built,
                    pulled + later.pulled,
                    secondsRun + later.secondsRun,
                    starvedSeconds + later.starvedSeconds,
                    busySeconds + later.busySeconds);
        }

        long weight() {
            return built + pulled;
        }

        /** A builder that has made nothing gives no reason to rely on it. */
        double yieldShare() {
            return built == 0 ? Double.POSITIVE_INFINITY : secondsRun / seconds * (double) weight() / (double) built;
        }
    }

    private volatile State state = State.PULLING;

    /** Whether the builder lacked bytes when the trial began. If it lacked anything else, serving peers takes from it too. */
    private volatile boolean wasStarved;

    private Window window = Window.EMPTY;
    private Window withPulls = Window.EMPTY;

    /** The latest windows in a row in which pulls lagged, brought less than the builder, and seemed to cost more. */
    private final List<Window> losing = new ArrayList<>();

    private double yieldAlone = GUESSED_YIELD_ALONE;
    private double secondsAlone;
    private double secondsRunAlone;
    private int windowsAlone;
    private int windowsToWait;
    private int trials;
    private int starvedTrials;
    private int lostTrials;
    private double secondsWithoutPulls;
    private int windowsBeforeRest;
    private int lostRests;
    private double secondsRested;

    public boolean mayPull() {
        State now = state;
        return now == State.PULLING || now == State.RESTING;
    }

    public boolean mayBuild() {
        return state != State.RESTING;
    }

    public boolean mayServe() {
        return mayPull() || wasStarved;
    }

    /** The end of a sentence, or nothing. */
    public synchronized String describe() {
        return (trials == 0
                        ? ""
                        : "; in " + trials + " trials, " + starvedTrials
                                + " of them for want of bytes, it began no pull for " + Math.round(secondsWithoutPulls)
                                + " s")
                + (secondsRested == 0
                        ? ""
                        : "; it left its processors to the pulls for " + Math.round(secondsRested) + " s");
    }

    public synchronized void add(Look look) {
        secondsWithoutPulls += mayPull() ? 0 : look.seconds;
        if (state == State.DRAINING) {
            state = look.isAnyOpen ? State.DRAINING : State.ALONE;
            return;
        }
        if (state == State.RESTING) {
            judgeRest(look);
            return;
        }
        window = window.plus(look);
        if (state == State.ALONE && isStuck()) {
            resumeAfterLoss();
        } else if (window.seconds < LEAST_WINDOW_SECONDS || window.weight() < LEAST_WINDOW_WEIGHT) {
            return;
        } else if (state == State.ALONE) {
            judgeTrial();
        } else {
            judgePulling(look);
        }
        window = Window.EMPTY;
    }

    private void judgePulling(Look last) {
        boolean mayTry = windowsToWait == 0;
        boolean mayRest = windowsBeforeRest == 0;
        windowsToWait = Math.max(0, windowsToWait - 1);
        windowsBeforeRest = Math.max(0, windowsBeforeRest - 1);
        boolean lags = window.busySeconds > BUSY_SHARE * window.seconds;
        if (mayTry && lags && window.pulled < window.built && CLEARLY * window.yieldShare() < yieldAlone) {
            losing.add(window);
        } else {
            losing.clear();
        }
        if (mayTry && lags && window.isStarved() && window.built > 0) {
            beginTrial(window);
        } else if (losing.size() == WINDOWS_OF_EVIDENCE) {
            beginTrial(losing.stream().reduce(Window.EMPTY, Window::plus));
        } else if (mayRest
                && lags
                && last.backlog >= LARGE_BACKLOG
                && last.isBuilding
                && window.pulled >= window.built
                && window.secondsRun < CROWDED_SHARE * window.seconds
                && !window.isStarved()) {
            withPulls = window;
            state = State.RESTING;
        }
    }

    private void judgeRest(Look look) {
        if (!look.isBuilding) {
            window = window.plus(look);
            secondsRested += look.seconds;
        }
        boolean isFull = window.seconds >= LEAST_WINDOW_SECONDS && window.weight() >= LEAST_WINDOW_WEIGHT;
        if (look.backlog <= SMALL_BACKLOG) {
            state = State.PULLING;
        } else if (isStuck() || (isFull && CLEARLY * window.rate() < withPulls.rate())) {
            state = State.PULLING;
            windowsBeforeRest = WINDOWS_BETWEEN_TRIALS / 3 * ++lostRests;
        } else if (!isFull) {
            return;
        }
        window = Window.EMPTY;
    }

    private boolean isStuck() {
        return window.seconds > 2 * Math.max(LEAST_WINDOW_SECONDS, LEAST_WINDOW_WEIGHT / withPulls.rate());
    }

    private void beginTrial(Window before) {
        losing.clear();
        withPulls = before;
        wasStarved = before.isStarved();
        starvedTrials += wasStarved ? 1 : 0;
        secondsAlone = 0;
        secondsRunAlone = 0;
        windowsAlone = 0;
        trials++;
        state = State.DRAINING;
    }

    private void judgeTrial() {
        // Older windows count for less, so that it notices a store that has become slow.
        secondsAlone = secondsAlone * 3 / 4 + window.seconds;
        secondsRunAlone = secondsRunAlone * 3 / 4 + window.secondsRun;
        yieldAlone = wasStarved ? yieldAlone : secondsRunAlone / secondsAlone;
        if (secondsRunAlone / secondsAlone < CLEARLY * withPulls.yieldShare()
                || (wasStarved && window.starvedSeconds < FED_SHARE * window.seconds)) {
            resumeAfterLoss();
        } else if (!wasStarved && ++windowsAlone >= WINDOWS_BETWEEN_TRIALS) {
            // Only pulling shows whether it still costs as much.
            state = State.PULLING;
        }
    }

    private void resumeAfterLoss() {
        state = State.PULLING;
        windowsToWait = WINDOWS_BETWEEN_TRIALS * ++lostTrials;
    }
}
