package cutline.checker;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import cutline.checker.act.Backups;
import cutline.checker.act.Restores;
import cutline.checker.fault.Nemesis;
import cutline.checker.record.History;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deals the steps of a run: a fixed opening, which every run finishes, then shuffled decks until time is up. */
record Operator(
        Backups backups, Restores restores, @Nullable Nemesis nemesis, History history) {
    private static final List<Step> OPENING = List.of(Step.FULL, Step.CONTEST, Step.LOAD, Step.REWIND);
    private static final int LONGEST_REST_S = 8;

    enum Step {
        FULL,
        HOURLY,
        CONTEST,
        CANCEL_BACKUP,
        IN_A_ROW,
        CUT_OFF_BACKUP,
        TIDY,
        LOAD,
        REWIND,
        AUTO,
        PART,
        DOCUMENTS,
        CANCEL_RESTORE,
        MOVE_IN_REWIND,
        WRITE_TO_STAGING,
        LOSE_MAJORITY,
        BLACK_OUT_BACKUP,
        BLACK_OUT_RESTORE
    }

    /** With {@code only}, every step is one of those. */
    void work(Instant deadline, List<Step> only, Dice dice) {
        if (only.isEmpty()) {
            OPENING.forEach(step -> take(step, dice.split()));
        }
        Deque<Step> deck = new ArrayDeque<>();
        while (Instant.now().isBefore(deadline)) {
            if (deck.isEmpty()) {
                deck.addAll(dice.shuffled(only.isEmpty() ? List.of(Step.values()) : only));
            }
            take(deck.remove(), dice.split());
        }
    }

    private void take(Step step, Dice dice) {
        sleepUninterruptibly(dice.seconds(2, LONGEST_REST_S));
        history.note("step " + step);
        switch (step) {
            case FULL -> backups.full();
            case HOURLY -> backups.hourly();
            case CONTEST -> backups.contest();
            case CANCEL_BACKUP -> backups.cancelled(dice);
            case IN_A_ROW -> backups.inARow(dice);
            case TIDY -> backups.tidy();
            case LOAD -> restores.whole("load", dice);
            case REWIND -> restores.whole("rewind", dice);
            case AUTO -> restores.whole("auto", dice);
            case PART -> restores.part(dice);
            case DOCUMENTS -> restores.documents(dice);
            case CANCEL_RESTORE -> restores.cancelled(dice);
            case MOVE_IN_REWIND -> restores.amidChunkMoves(dice);
            case WRITE_TO_STAGING -> restores.withIntruder(dice);
            case CUT_OFF_BACKUP, LOSE_MAJORITY, BLACK_OUT_BACKUP, BLACK_OUT_RESTORE -> {
                if (nemesis != null) {
                    takeWithOwnFault(step, nemesis, dice);
                }
            }
        }
    }

    private void takeWithOwnFault(Step step, Nemesis faults, Dice dice) {
        switch (step) {
            case CUT_OFF_BACKUP -> backups.cutOff(faults, dice);
            case LOSE_MAJORITY -> backups.withoutMajority(faults, dice);
            case BLACK_OUT_BACKUP -> backups.throughBlackout(faults, dice);
            default -> restores.throughBlackout(faults::blackOutAfter, dice);
        }
    }
}
