package cutline.restore.protocol;

import com.google.common.collect.Comparators;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.LiveAgents;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.restore.plan.Request;
import cutline.store.StoreUnavailable;
import cutline.store.ThrottledCalls;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Lets writes in again when a restore has blocked them for too long without changing anything. It goes back to {@link
 * Phase#PREPARING}, and has twice as long the next time, so that one which is only slow still ends. A rewind on a store
 * that throttles gets no long block, as its proof would take as long again with no way to lift it. Every agent of the
 * leading group applies this, as the leader may be the one that is stuck.
 */
public record BlockBudget(Target target, TargetArchive history) {
    static final Duration FIRST = Duration.ofSeconds(15);

    private static final Duration LIFTED_WITHIN = Duration.ofSeconds(10);
    private static final int MOST_DOUBLINGS = 10;

    private static final Duration LONGEST_IF_THROTTLED = Duration.ofSeconds(22);
    static final int TRIES_IF_THROTTLED = 6;
    private static final Duration PROBE_PATIENCE = Duration.ofSeconds(1);

    /** How often the latest restore to overrun its budget has done so. */
    public record Overruns(String operation, int count) {}

    void enforce(Row<State> row) {
        State state = row.value();
        if (state.phase() == Phase.PREPARING
                && state.mayLiftBlock()
                && row.age().compareTo(LIFTED_WITHIN) > 0
                && target.writesBlocked()) {
            // Whoever sent it back has died, and no agent leads while the store is away.
            new WriteBlock(history.control(), target).apply();
        }
        ClusterTime blockedAt = state.block().at();
        if (state.phase() != Phase.BLOCKING || blockedAt == null || !state.mayLiftBlock()) {
            return;
        }
        Control control = history.control();
        Rows<Overruns> overruns = new Rows<>(control.table(), "restore/block-overruns", Overruns.class);
        int earlier = overruns.value(Rows.ONLY)
                .filter(last -> last.operation().equals(state.operation()))
                .map(Overruns::count)
                .orElse(0);
        Duration budget = FIRST.multipliedBy(1L << Math.min(earlier, MOST_DOUBLINGS));
        // After a clock has been ahead, the cluster's time stands still.
        Duration lasted = Comparators.max(
                row.age(), Duration.ofSeconds(target.leadingTime().seconds() - blockedAt.seconds()));
        boolean throttled = state.request().method() == Request.Method.REWIND
                && lasted.compareTo(LONGEST_IF_THROTTLED) > 0
                && isStoreThrottling();
        if (throttled) {
            budget = Comparators.min(budget, LONGEST_IF_THROTTLED);
        }
        if (lasted.compareTo(budget) <= 0) {
            return;
        }
        String overrun = "writes have been blocked for over " + Units.span(budget);
        if (new DirtySpans(control).has(state.operation())) {
            failWithoutStore(row, overrun);
        } else if (throttled && earlier + 1 >= TRIES_IF_THROTTLED) {
            fail(row, "the store serves too few requests for a rewind to block writes only briefly; use --method load");
        } else if (canGoBack(state)
                && State.rows(control).replace(row, state.in(Phase.PREPARING)).isPresent()) {
            overruns.put(Rows.ONLY, new Overruns(state.operation(), earlier + 1));
            control.cappedTables()
                    .post(state.operation(), "agent", overrun + ", so they are let in until the next try");
            new WriteBlock(control, target).apply();
        }
    }

    /** This agent may have sent the store nothing lately, so it tries a request too. */
    private boolean isStoreThrottling() {
        AtomicBoolean throttled = new AtomicBoolean();
        Optional<?> _ = history.askBriefly(PROBE_PATIENCE, own -> {
            throttled.set(own.store().isThrottling());
            ThrottledCalls.listen(() -> throttled.set(true));
            try {
                return Optional.of(own.revision());
            } catch (StoreUnavailable e) {
                throttled.compareAndSet(false, e.kind() == StoreUnavailable.Kind.THROTTLED);
                return Optional.empty();
            }
        });
        return throttled.get();
    }

    /** A command of 0.3.0 lets its own agents lead, which would plan a rewind from the survey of the earlier block. */
    private boolean canGoBack(State state) {
        return state.request().method() != Request.Method.REWIND
                || LiveAgents.of(history.control()).areUpgraded();
    }

    /** What clients wrote after the dirty span had begun could not be restored, so the block can go only with the restore. */
    private void failWithoutStore(Row<State> row, String overrun) {
        if (row.value().request().from() == null && !history.takesDirtySpans()) {
            fail(row, overrun + ", and the store takes no write");
        }
    }

    private void fail(Row<State> row, String reason) {
        State state = row.value();
        if (State.rows(history.control())
                .replace(row, state.failed(reason, null))
                .isPresent()) {
            new RestoreFinisher(target, history).complete(state.operation());
        }
    }
}
